package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
)

func TestABundleIsNotRejectedForTheAgeOfAnItemThatWasAcceptedBefore(t *testing.T) {
	const life = 10
	for _, age := range []int{life - 2, life + 2} {
		s := newSaga(t)
		old := lasting(s.Stage, life*time.Second)
		accept(t, s.Stage, 0, old)
		s.blocks(age)
		height, fresh := s.included[old.ID()], lasting(s.Stage, time.Minute)
		if a := sendAtOnce(t, s.Stage, bundleOf(s.Stage, old, fresh))[0]; a.Refusal != nil {
			t.Fatalf("after %d s: %v", age, a.Refusal)
		}
		s.blocks(6)
		if story, _, _ := s.Relay(0).Tell(old.ID()); s.included[fresh.ID()] == 0 || s.included[old.ID()] != height || story.State != core.StateIncluded || story.Height != height {
			t.Errorf("the new item is in batch %d; the old one was in batch %d, and its story is %+v", s.included[fresh.ID()], height, story)
		}
	}
}

// Or in a halt, a client could have the relay keep each of its bundles' proofs.
func TestAnExpiredRepeatKeepsNoBundleInTheLog(t *testing.T) {
	s := newSaga(t)
	old := lasting(s.Stage, 5*time.Second)
	accept(t, s.Stage, 0, old)
	s.blocks(8)
	if a := sendAtOnce(t, s.Stage, bundleOf(s.Stage, old, lasting(s.Stage, time.Minute)))[0]; a.Refusal != nil {
		t.Fatal(a.Refusal)
	}
	if s.Ticks(26); len(s.Nodes[0].Disk.Items) > 0 {
		t.Error("the bundle is still in the log")
	}
}
