package relay_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

// withOnlyFates leaves relay 0's other inquiries unanswered, as if they stood in an endless queue at each builder's disk.
func (s *saga) withOnlyFates() {
	before := s.Intercept
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if before != nil {
			e = before(from, e)
		}
		send, _ := e.(core.Send)
		if m, ok := send.Message.(*wire.Inquiry); ok && from == 0 && !m.ForFates() {
			return nil
		}
		return e
	}
}

func TestAStoryEndsInTimeHoweverLongItsRecountWaits(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	body := lasting(s.Stage, 4*time.Second)
	accept(t, s.Stage, 0, body)
	s.withOnlyFates()
	s.Ticks(20) // the chain stands still
	s.blocks(20)
	if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateExpired || !story.Final {
		t.Errorf("the story is %+v", story)
	}
}

func TestAStoryEndsOnAFateThatAClientAskedForButNotOnAWrongExpiry(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	s.Kill(0)
	past, late, alive := s.Time(), item.ID{1}, item.ID{2}
	s.Nodes[0].Disk.Stories = []core.Story{{ID: late, State: core.StateUndecided, Expiry: past}, {ID: alive, State: core.StateLost, Expiry: past.Add(time.Minute)}}
	s.blocks(4)
	s.withOnlyFates()
	s.Start(0)
	s.blocks(4)
	for _, id := range []item.ID{late, alive} {
		s.wantFate(0, chain.Question{ID: id, Expiry: past}, chain.Never, past)
		s.Ticks(1)
		if story, _ := s.Relay(0).Story(id); story.Final != (id == late) {
			t.Errorf("its fate for expiry %d is never, and its story is %+v", past, story)
		}
	}
}

func TestAWrongExpiryEndsNoStoryOfAnItemWhoseBatchIsPruned(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	s.Kill(0)
	body := lasting(s.Stage, 8*time.Second)
	accept(t, s.Stage, 1, body)
	s.Nodes[0].Disk.Stories = []core.Story{{ID: body.ID(), State: core.StateUndecided, Expiry: body.Expiry()}}
	s.blocks(140)
	s.Records.Batches = s.Records.Batches[s.included[body.ID()]:]
	later := s.Time()
	s.withOnlyFates()
	s.Start(0)
	s.blocks(8)
	s.wantFate(0, chain.Question{ID: body.ID(), Expiry: later}, chain.Never, later)
	s.Ticks(2)
	if story, _ := s.Relay(0).Story(body.ID()); story.State == core.StateExpired {
		t.Errorf("of an item in batch %d the story is %+v", s.included[body.ID()], story)
	}
}

func TestAWipedRelayTellsTheStoriesOfManyBatchesAtOnce(t *testing.T) {
	s := withFourBuilders(t)
	var ids []item.ID
	for range 100 {
		body := lasting(s.Stage, time.Minute)
		accept(t, s.Stage, 0, body)
		ids = append(ids, body.ID())
		s.blocks(1)
	}
	s.forgetting(lasting(s.Stage, time.Minute), true)
	s.blocks(10)
	for _, id := range ids {
		_, _, _ = s.Relay(0).Tell(id)
	}
	s.Ticks(1)
	for _, id := range ids {
		if story, _, refusal := s.Relay(0).Tell(id); !story.Final || story.Height != s.included[id] {
			t.Fatalf("of an item in batch %d it says %+v, %v", s.included[id], story, refusal)
		}
	}
}

// haltWith starts relay 0 again with so many stories, which expire in a halt of 25 s.
func (s *saga) haltWith(stories int) {
	s.Kill(0)
	disk := &s.Nodes[0].Disk
	for i := range stories {
		disk.Stories = append(disk.Stories, core.Story{ID: sha256.Sum256(fmt.Append(nil, i)), State: core.StateUndecided, Expiry: s.Time().Add(time.Second)})
	}
	s.Start(0)
	s.Ticks(50)
}

// By their fates alone, at 6,000 a second, these would take 10 s.
func TestTheCensusEndsTheStoriesOfAHaltFasterThanFatesCould(t *testing.T) {
	t.Parallel()
	const stories = 60_000
	s := newSaga(t)
	s.haltWith(stories)
	if s.blocks(4); s.Relay(0).Status().Expired != stories {
		t.Errorf("4 s after the halt, %d have ended", s.Relay(0).Status().Expired)
	}
}

// endsAfterAHalt gives relay 0 one link, no verdicts, and so many stories that expire in a halt. It counts those that have ended 25 s after the halt.
func (s *saga) endsAfterAHalt(stories int) int {
	s.cut(func(low, high int) bool { return low == 0 && high != sagaBuilder })
	s.haltWith(stories)
	s.withOnlyFates()
	s.blocks(25)
	return int(s.Relay(0).Status().Expired)
}

// A halt of a minute leaves so many at a relay that takes 150 items a second.
func TestARelayWithOneLinkEndsTheStoriesOfAHaltInTimeHoweverLargeTheirCensus(t *testing.T) {
	t.Parallel()
	if ended := newSaga(t).endsAfterAHalt(10_000); ended != 10_000 {
		t.Errorf("%d have ended", ended)
	}
}

func TestAGatewayWithOneLinkEndsTheStoriesOfAHaltInTime(t *testing.T) {
	t.Parallel()
	const stories = 160_000
	ended := newSaga(t).endsAfterAHalt(stories)
	if budget := 25 * 6000; ended < budget*3/4 {
		t.Errorf("%d have ended, though builders would tell %d fates", ended, budget)
	}
	knownbug.Expect(t, 147, ended < stories, "%d have ended", ended)
}

func TestARelayDeniesThousandsOfUnknownItemsWithinTenSeconds(t *testing.T) {
	t.Parallel()
	s := withFourBuilders(t)
	included := s.includedElsewhere().ID()
	ids := make([]item.ID, 3000)
	for i := range ids {
		ids[i] = sha256.Sum256(fmt.Append(nil, i))
	}
	ids[len(ids)/2] = included
	for range 20 {
		ids = slices.DeleteFunc(ids, func(id item.ID) bool {
			story, known, refusal := s.Relay(0).Tell(id)
			if refusal == nil && (known != (id == included) || story.Height != s.included[id]) {
				t.Fatalf("of an item in batch %d it says %+v", s.included[id], story)
			}
			return refusal == nil
		})
		s.Ticks(1)
	}
	if len(ids) > 0 {
		t.Errorf("it still says 503 of %d", len(ids))
	}
}
