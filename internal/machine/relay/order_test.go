package relay_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// segmentOf lets a tick pass, and returns the segment in which relay 0 has an item.
func (s *saga) segmentOf(body item.Body) *set.Segment {
	s.Ticks(1)
	story, _ := s.Relay(0).Story(body.ID())
	return s.Relay(0).Segment(story.Segment)
}

// vote is what an honest builder says of a block of some segments, at a date.
func (s *saga) vote(date item.Time, segments ...*set.Segment) error {
	_, err := s.ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Cutoff: date})
	return err
}

// The chain halts. At any later date, a hostile proposer leaves out one segment that is alive.
func TestNoBlockMayOvertakeAPendingSegment(t *testing.T) {
	t.Parallel()
	wantNoOvertaking(t, false)
}

// Order is not promised from one of a relay's lives to the next, but it is within each.
func TestNoBlockMayOvertakeAPendingSegmentOfTheSameLife(t *testing.T) {
	t.Parallel()
	wantNoOvertaking(t, true)
}

func wantNoOvertaking(t *testing.T, restarts bool) {
	s, random := newSaga(t), rand.New(rand.NewPCG(1, 2))
	var column []*set.Segment
	var restarted set.Tick
	for i := range 24 {
		if restarts && i == 12 {
			s.Ticks(14) // for a checkpoint
			restarted = s.Genesis.Tick().At(s.Time())
			restart(s.Stage, 0)
			s.Ticks(12)
		}
		body := lasting(s.Stage, 4*time.Second+time.Duration(random.IntN(100_000))*time.Millisecond)
		confirm(t, s.Stage, 0, body)
		column = append(column, s.segmentOf(body))
	}
	for date := s.Time(); len(column) > 1; date = date.Add(time.Second) {
		column = slices.DeleteFunc(column, func(segment *set.Segment) bool { return segment.Expiry() <= date })
		if err := s.vote(date, column...); err != nil {
			t.Fatalf("a block of all that is alive fails: %v", err)
		}
		for i := range len(column) - 1 {
			for _, later := range column[i+1:] {
				if column[i].Name().Tick < restarted && restarted <= later.Name().Tick {
					break
				}
				if err := s.vote(date, append(slices.Clone(column[:i]), later)...); !errors.Is(err, chain.ErrUnfit) {
					t.Fatalf("%v may overtake %v", later.Name(), column[i].Name())
				}
			}
		}
	}
}

// The first item could be lost with its relay.
func TestNoItemWaitsForOneThatIsOnlyLogged(t *testing.T) {
	s := newSaga(t)
	s.Kill(sagaBuilder)
	first, second := lasting(s.Stage, 100*time.Second), lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, first)
	s.Ticks(1)
	accept(t, s.Stage, 0, second)
	if later := s.segmentOf(second); s.vote(s.Time(), later) != nil || s.followed(first) {
		t.Errorf("a block of the second alone gives %v; the first may be followed: %v", s.vote(s.Time(), later), s.followed(first))
	}
}

// followed reports whether relay 0 would take a submission that names an item as `after`.
func (s *saga) followed(body item.Body) bool {
	story, _, _ := s.Relay(0).Tell(body.ID())
	return story.Followed
}

// The restart takes the second item from the log, and puts it in a new segment before any voucher has come again.
func TestARestartKeepsALoggedItemBehindAReplicatedOne(t *testing.T) {
	s := newSaga(t)
	first, second := lasting(s.Stage, 100*time.Second), lasting(s.Stage, time.Minute)
	confirm(t, s.Stage, 0, first)
	earlier := s.segmentOf(first)
	if s.Ticks(14); !s.followed(first) { // for a checkpoint
		t.Fatal("nothing may come after a replicated item")
	}
	accept(t, s.Stage, 0, second)
	s.Kill(sagaBuilder)
	restart(s.Stage, 0)
	s.Ticks(12)
	later := s.segmentOf(second)
	for _, date := range []item.Time{s.Time(), second.Expiry() - 1} {
		if alone, both := s.vote(date, later), s.vote(date, earlier, later); !errors.Is(alone, chain.ErrUnfit) || both != nil {
			t.Errorf("a block of the second alone gives %v, and a block of both %v", alone, both)
		}
	}
}

// A backlog has more segments than a new one has room to link to.
func TestNoItemOfABacklogIsFollowedWithoutALink(t *testing.T) {
	s := newSaga(t)
	s.Kill(sagaBuilder)
	var bodies []item.Body
	var backlog []*set.Segment
	for range 2 * set.MaxLinks {
		body := lasting(s.Stage, 100*time.Second)
		accept(t, s.Stage, 0, body)
		bodies, backlog = append(bodies, body), append(backlog, s.segmentOf(body))
	}
	s.Start(sagaBuilder)
	s.Ticks(30)
	last := lasting(s.Stage, time.Minute)
	confirm(t, s.Stage, 0, last)
	later := s.segmentOf(last)
	for i, body := range bodies {
		story, _, _ := s.Relay(0).Tell(body.ID())
		overtaken := s.vote(s.Time(), slices.Concat(backlog[:i], backlog[i+1:], []*set.Segment{later})...) == nil
		if !story.Replicated || story.Followed == overtaken {
			t.Errorf("item %d may be overtaken: %v; its story is %+v", i, overtaken, story)
		}
	}
}

func TestAnItemIsFollowedOnceItsRepeatIsToldAsReplicated(t *testing.T) {
	s := newSaga(t)
	s.Kill(sagaBuilder)
	body := lasting(s.Stage, 100*time.Second)
	accept(t, s.Stage, 0, body)
	s.Ticks(10)
	s.Start(sagaBuilder)
	s.Ticks(20)
	confirm(t, s.Stage, 0, body)
	story, _, _ := s.Relay(0).Tell(body.ID())
	knownbug.Expect(t, 2273, !story.Followed, "nothing can be sent after it: %+v", story)
}

// The relay's disk has a segment that links to one which a crash has lost, and no notice can show that.
func TestNewItemsWaitForNoSegmentThatACrashHasLost(t *testing.T) {
	s := newSaga(t)
	name := set.Name{Tick: s.Genesis.Tick().At(s.Time())}
	lost := set.NewLink(name.Tick, name.Tick-60, s.Time().Add(80*time.Second), s.Genesis.Tick())
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{Checkpoint: core.Checkpoint{Column: s.Aggregate(fixture.Must(set.NewSegment(name, 0, lasting(s.Stage, 100*time.Second), lost)))}}
	s.Start(0)
	s.Ticks(12)
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	if err := s.vote(s.Time().Add(time.Second), s.segmentOf(body)); err != nil {
		t.Error(err)
	}
}

// The first item's segment was in no checkpoint, so only the relay's log is left of it.
func TestARestartLinksToNoSegmentThatTheRelayLacks(t *testing.T) {
	s := newSaga(t)
	s.Intercept = withoutCheckpoints
	first, second := lasting(s.Stage, time.Minute), lasting(s.Stage, 50*time.Second)
	confirm(t, s.Stage, 0, first)
	accept(t, s.Stage, 0, second)
	s.restartOnlyTheRelays()
	if err := s.vote(s.Time().Add(time.Second), s.segmentOf(first)); err != nil {
		t.Error(err)
	}
}

// The third item would link only to the second item's segment, which the crash takes. The first item's is in a checkpoint.
func TestARestartKeepsALinkThatALostSegmentImplied(t *testing.T) {
	s := newSaga(t)
	first := lasting(s.Stage, time.Minute)
	confirm(t, s.Stage, 0, first)
	earlier := s.segmentOf(first)
	s.Ticks(14)
	s.Intercept = withoutCheckpoints
	second := lasting(s.Stage, time.Minute)
	confirm(t, s.Stage, 0, second)
	accept(t, s.Stage, 0, lasting(s.Stage, 70*time.Second))
	s.restartOnlyTheRelays()
	later := s.segmentOf(second)
	if alone, both := s.vote(s.Time(), later), s.vote(s.Time(), earlier, later); !errors.Is(alone, chain.ErrUnfit) || both != nil {
		t.Errorf("a block of the second alone gives %v, and a block of both %v", alone, both)
	}
}

func withoutCheckpoints(from int, e core.Effect) core.Effect {
	if _, ok := e.(core.Checkpoint); ok && from == 0 {
		return nil
	}
	return e
}

func (s *saga) restartOnlyTheRelays() {
	for n := range s.Nodes {
		s.Kill(n)
	}
	s.Intercept = nil
	for relay := range sagaBuilder {
		s.Start(relay)
	}
	s.Ticks(12)
}

// Only the chain that a fork's cure has discarded had the segment that the checkpoint's links to. A record of the log follows the checkpoint's.
func TestNewItemsWaitForNoSegmentThatOnlyADiscardedChainHad(t *testing.T) {
	s := newSaga(t)
	name := set.Name{Tick: s.Genesis.Tick().At(s.Time())}
	discarded := set.NewLink(name.Tick, name.Tick-60, s.Time().Add(80*time.Second), s.Genesis.Tick())
	accept(t, s.Stage, 0, lasting(s.Stage, 100*time.Second))
	s.Kill(0)
	disk := &s.Nodes[0].Disk
	disk.Column = s.Aggregate(fixture.Must(set.NewSegment(name, 0, lasting(s.Stage, 90*time.Second), discarded)))
	disk.Items[0].Follows = []set.Tick{name.Tick}
	s.Start(0)
	s.Ticks(12)
	body := lasting(s.Stage, 20*time.Second)
	accept(t, s.Stage, 0, body)
	if err := s.vote(s.Time().Add(time.Second), s.segmentOf(body)); err != nil {
		t.Error(err)
	}
}
