package relay_test

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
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

// The chain halts, and the relay restarts meanwhile. At any later date, a hostile proposer leaves out one segment that is alive.
func TestNoBlockMayOvertakeAPendingSegment(t *testing.T) {
	t.Parallel()
	s, random := newSaga(t), rand.New(rand.NewPCG(1, 2))
	var column []*set.Segment
	for i := range 24 {
		if i == 12 {
			s.Ticks(14) // for a checkpoint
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
				if err := s.vote(date, append(slices.Clone(column[:i]), later)...); !errors.Is(err, chain.ErrUnfit) {
					t.Fatalf("%v may overtake %v", later.Name(), column[i].Name())
				}
			}
		}
	}
}

func TestALoggedItemIsNotOvertakenUntilTheNextWouldExpire(t *testing.T) {
	s := newSaga(t)
	s.Kill(sagaBuilder)
	first, second := lasting(s.Stage, 100*time.Second), lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, first)
	s.Ticks(1)
	accept(t, s.Stage, 0, second)
	later, pressed := s.segmentOf(second), second.Expiry().Add(-chain.LastCall(s.Genesis))
	if early, late := s.vote(pressed-1, later), s.vote(pressed, later); !errors.Is(early, chain.ErrUnfit) || late != nil {
		t.Errorf("a block of the second alone gives %v, and at its last call %v", early, late)
	}
}

// A pending segment links to one that a batch had before the relay restarted.
func TestARestartKeepsOrderBehindAnIncludedSegment(t *testing.T) {
	for _, alone := range []bool{false, true} {
		s := newSaga(t)
		s.blocks(4)
		first, second, third := lasting(s.Stage, 100*time.Second), lasting(s.Stage, 101*time.Second), lasting(s.Stage, 102*time.Second)
		confirm(t, s.Stage, 0, first)
		s.Ticks(4)
		accept(t, s.Stage, 0, second)
		pending := s.segmentOf(second)
		if s.blocks(1); s.included[first.ID()] == 0 || s.included[second.ID()] != 0 || pending.Links() == nil {
			t.Fatal("the block should have only the first of two linked segments")
		}
		if s.Ticks(14); alone { // for a checkpoint
			s.Kill(sagaBuilder)
			for relay := 1; relay < sagaBuilder; relay++ {
				restart(s.Stage, relay)
			}
		}
		restart(s.Stage, 0)
		s.Ticks(12)
		accept(t, s.Stage, 0, third)
		s.Ticks(1)
		var later *set.Segment
		for name := pending.Name(); name.Tick <= s.Genesis.Tick().At(s.Time()); name.Tick++ {
			later = cmp.Or(s.Relay(0).Segment(name), later)
		}
		if later.Name() == pending.Name() {
			t.Fatal("the third item is in no segment")
		}
		if err := s.vote(s.Time(), later); !errors.Is(err, chain.ErrUnfit) {
			t.Errorf("the third item may overtake the second; all restarted: %v", alone)
		}
	}
}
