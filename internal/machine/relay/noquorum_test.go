package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

// restartedInAShard has relay 0 start again after another shard had a long-lived item included, which it returns.
func restartedInAShard(t *testing.T) (*saga, item.Body) {
	n := fixture.NewChain(3, 4, time.Second).With(fixture.Dated)
	n.Genesis.Shards, n.AcceptsBehind = 2, true
	s := sagaOf(t, n)
	s.blocks(4)
	earlier := lasting(s.Stage, item.MaxLifetime-time.Second)
	accept(t, s.Stage, 1, earlier)
	s.blocks(8)
	restart(s.Stage, 0)
	s.blocks(12)
	return s, earlier
}

func (s *saga) wantReplicatedButUndecided(body item.Body) {
	s.t.Helper()
	if a, _ := send(s.t, s.Stage, core.Submitted{Bodies: []item.Body{body}}); a.Refusal != nil || !a.Story().Replicated || a.Story().State != core.StateUndecided {
		s.t.Fatalf("the answer is %+v, %v", a.Story(), a.Refusal)
	}
}

func TestARestartedRelayNeedsNoQuorumForReplicatedAndCallsNoIncludedItemPending(t *testing.T) {
	s, earlier := restartedInAShard(t)
	s.Kill(sagaBuilder + 2)
	s.Kill(sagaBuilder + 3)
	s.Records.Stale = true // as at any builder that reaches no quorum
	s.Ticks(20)
	for range 80 {
		s.wantReplicatedButUndecided(lasting(s.Stage, 10*time.Second))
	}
	if a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{earlier}}); a.Refusal == nil && a.Story().State != core.StateIncluded {
		t.Errorf("to an included item the answer is %+v", a.Story())
	}
}

func TestBesideEmptyBuildersARestartedRelayGoesByItsOwnTagsIfItHasThemAll(t *testing.T) {
	for shards, hasAll := range map[int]bool{1: true, 2: false} {
		n := fixture.NewChain(3, 4, time.Second).With(fixture.Dated)
		n.Genesis.Shards = shards
		s := sagaOf(t, n)
		s.blocks(4)
		earlier := lasting(s.Stage, item.MaxLifetime-time.Second)
		accept(t, s.Stage, 1, earlier)
		s.blocks(8)
		s.Records.Batches, s.Records.Stale = nil, true
		restart(s.Stage, 0)
		s.Ticks(20)
		if a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{lasting(s.Stage, time.Minute)}}); (a.Refusal == nil && a.Story().Replicated) != hasAll {
			t.Errorf("with %d shards the answer is %+v", shards, a)
		}
		if a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{earlier}}); a.Refusal == nil && a.Story().State != core.StateIncluded {
			t.Errorf("with %d shards, to an included item the answer is %+v", shards, a.Story())
		}
	}
}

func TestAtALaunchReplicatedWaitsForNoBatch(t *testing.T) {
	s := &saga{Stage: stage.New(fixture.NewChain(3, 4, time.Second).With(fixture.Dated)), t: t}
	s.Records.Stale = true // the builders have yet to hear from every relay
	restart(s.Stage, 0)
	s.Ticks(20)
	s.wantReplicatedButUndecided(lasting(s.Stage, time.Minute))
}

func TestAQuorumThatHasNotCaughtUpClearsNoItem(t *testing.T) {
	s, _ := restartedInAShard(t)
	s.Records.Stale = true
	var ids []item.ID
	for i := range 80 {
		body := lasting(s.Stage, time.Minute+time.Duration(i)*time.Millisecond)
		accept(t, s.Stage, 0, body)
		ids = append(ids, body.ID())
	}
	s.Ticks(10)
	for _, id := range ids {
		if story, _, refusal := s.Relay(0).Tell(id); story.State != core.StateUndecided {
			t.Fatalf("it says %+v, %v", story, refusal)
		}
	}
}

func TestACopyOfAnItemWhoseBatchIsNotYetWitnessedIsReplicated(t *testing.T) {
	s, _ := restartedInAShard(t)
	s.unsaved = true
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 1, body)
	if s.blocks(4); s.included[body.ID()] == 0 {
		t.Fatal("the item was not included")
	}
	s.wantReplicatedButUndecided(body)
}

func TestWithNoQuorumARelayStillTellsAnIncludedItemByEvidence(t *testing.T) {
	s := inTwoShards(t)
	body := s.includedElsewhere()
	s.Kill(sagaBuilder)
	s.Kill(sagaBuilder + 1)
	s.Records.Stale = true
	s.Ticks(20)
	_, _, _ = s.Relay(0).Tell(body.ID())
	s.Ticks(2)
	if story, _, refusal := s.Relay(0).Tell(body.ID()); !story.Final || story.Height != s.included[body.ID()] {
		t.Errorf("of an item in batch %d it says %+v, %v", s.included[body.ID()], story, refusal)
	}
}
