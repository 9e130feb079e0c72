package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// Whenever the next checkpoint is due, final follows the witnesses within a tick, and never comes before the disk has the ending.
func TestFinalWaitsForTheDiskAndForNoCheckpoint(t *testing.T) {
	for wait := range 6 {
		s := newSaga(t)
		s.blocks(wait)
		body := lasting(s.Stage, time.Minute)
		accept(t, s.Stage, 0, body)
		s.untilWitnessed(body.ID())
		s.Ticks(1)
		story, _, _ := s.Relay(0).Tell(body.ID())
		saved := slices.ContainsFunc(s.Nodes[0].Disk.Stories, func(w core.Story) bool { return w.ID == story.ID && w.Final })
		if !story.Final || !saved {
			t.Errorf("after %d blocks: a tick after its batch is witnessed, the story is %+v; on disk: %v", wait, story, saved)
		}
	}
}

func TestAnEndingThatCannotBeWrittenIsNotFinalUntilItIs(t *testing.T) {
	s := newSaga(t)
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	s.Nodes[0].DiskError = errors.New("full")
	s.untilWitnessed(body.ID())
	s.blocks(3)
	if story, _, _ := s.Relay(0).Tell(body.ID()); story.Final {
		t.Fatalf("with a full disk the story is %+v", story)
	}
	s.Nodes[0].DiskError = nil
	s.blocks(7)
	if story, _, _ := s.Relay(0).Tell(body.ID()); !story.Final {
		t.Errorf("with room again the story is %+v", story)
	}
}

func (s *saga) untilWitnessed(id item.ID) {
	for range 20 {
		if s.blocks(1); s.included[id] != 0 && s.Relay(0).Tally().Witnessed().Height() >= s.included[id] {
			return
		}
	}
	s.t.Fatal("the item's batch was never witnessed")
}
