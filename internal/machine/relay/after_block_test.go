package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

func TestAnUndecidedItemIsStillFollowedOnceABlockTakesIt(t *testing.T) {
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
	s.unsaved = true // so no further batch is witnessed
	s.Ticks(6)
	if s.blocks(3); s.included[body.ID()] == 0 {
		t.Fatal("the item was not included")
	}
	if story, _, refusal := s.Relay(0).Tell(body.ID()); !story.Followed || story.Final {
		t.Errorf("the story is then %+v, %v", story, refusal)
	}
}
