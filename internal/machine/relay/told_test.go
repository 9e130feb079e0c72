package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

func TestAnItemThatComesAgainInABundleIsStillFollowed(t *testing.T) {
	s := newSaga(t)
	first, second := lasting(s.Stage, 100*time.Second), lasting(s.Stage, time.Minute)
	confirm(t, s.Stage, 0, first)
	earlier := s.segmentOf(first)
	s.Kill(sagaBuilder)
	again := bundleOf(s.Stage, first, second)
	again.Ack = core.AckLogged
	if code := sendBundle(t, s.Stage, again); code != "" || s.segmentOf(first) == earlier {
		t.Fatalf("the bundle put the item in no new segment: %q", code)
	}
	if !s.followed(first) {
		t.Error("nothing may come after an item that was told as replicated")
	}
}

func TestAnUndecidedItemThatWasToldAsReplicatedStaysSoAndIsFollowed(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	s.Records.Stale = true // so that no builder is sure of any item
	restart(s.Stage, 0)
	s.Ticks(30)
	body := lasting(s.Stage, time.Minute)
	a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{body}})
	if a.Refusal != nil || a.Story().State != core.StateUndecided || !a.Story().Replicated {
		t.Fatalf("the answer is %+v, %v", a.Story(), a.Refusal)
	}
	if story, _, _ := s.Relay(0).Tell(body.ID()); !story.Replicated || !story.Followed {
		t.Errorf("the story is then %+v", story)
	}
}

func TestAClientThatKeepsAskingStopsNoRelayFromHearingWhatIsWitnessed(t *testing.T) {
	s := withFourBuilders(t)
	s.Kill(0)
	s.cut(func(low, high int) bool { return low == 0 && high >= sagaBuilder })
	s.Start(0)
	s.blocks(12)
	own, others := lasting(s.Stage, time.Minute), lasting(s.Stage, 61*time.Second)
	accept(t, s.Stage, 0, own)
	accept(t, s.Stage, 1, others)
	cut := s.Intercept
	s.Intercept = func(from int, e core.Effect) core.Effect {
		_, _, _ = s.Relay(0).Tell(others.ID())
		return cut(from, e)
	}
	s.blocks(16)
	for _, body := range []item.Body{own, others} {
		if story, _, refusal := s.Relay(0).Tell(body.ID()); !story.Final || story.Height != s.included[body.ID()] {
			t.Errorf("of an item in batch %d it says %+v, %v", s.included[body.ID()], story, refusal)
		}
	}
}

func TestARelayWhoseProverIsDownEndsItsStories(t *testing.T) {
	s := newSaga(t)
	body := lasting(s.Stage, time.Minute)
	confirm(t, s.Stage, 0, body)
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if task, ok := e.(core.Task); ok && from == 0 && task.Lane == core.LaneSpare { // a checkpoint's proof
			s.Intercept = nil
			return nil
		}
		return e
	}
	accept(t, s.Stage, 0, lasting(s.Stage, time.Minute))
	if s.Ticks(20); s.Intercept != nil {
		t.Fatal("no checkpoint is waiting for the prover")
	}
	s.blocks(8)
	if story, _, refusal := s.Relay(0).Tell(body.ID()); !story.Final || story.Height != s.included[body.ID()] {
		t.Errorf("it says %+v, %v", story, refusal)
	}
}

func TestARelayThatCannotSaveAnEndingDoesNotCallTheItemPending(t *testing.T) {
	s := newSaga(t)
	body := lasting(s.Stage, time.Minute)
	confirm(t, s.Stage, 0, body)
	s.Intercept = withoutCheckpoints
	s.blocks(10)
	story, _, refusal := s.Relay(0).Tell(body.ID())
	if refusal == nil {
		t.Errorf("of an item in batch %d it says %+v", s.included[body.ID()], story)
	}
	s.wantReplicatedButUndecided(body)
	s.blocks(10)
	_, _, refusal = s.Relay(0).Tell(body.ID())
	knownbug.Expect(t, 950, refusal != nil, "10 s later it still says %v", refusal)
}

func TestARelayCallsNoItemPendingWhoseBatchBuildersServedJustBeforeAHalt(t *testing.T) {
	for _, away := range []int{1, 2} {
		s := withFourBuilders(t)
		s.blocks(4)
		body := lasting(s.Stage, time.Minute)
		confirm(t, s.Stage, 0, body)
		gone := sagaBuilder + 4 - away
		cutPledges(s.Stage, func(_, to int, p wire.Pledge) bool { return to == 0 && p.From >= gone }) // they stop before their last pledges are out
		s.blocks(5)
		for builder := gone; builder < sagaBuilder+4; builder++ {
			s.Kill(builder)
		}
		s.Ticks(10)
		if story, _, refusal := s.Relay(0).Tell(body.ID()); story.Final != (away == 1) || story.Final != (refusal == nil) || !story.Followed {
			t.Errorf("with %d away, of an item in batch %d it says %+v, %v", away, s.included[body.ID()], story, refusal)
		}
		if away == 2 {
			s.wantReplicatedButUndecided(body)
		}
	}
}
