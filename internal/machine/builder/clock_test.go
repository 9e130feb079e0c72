package builder_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

func TestAProofThatAFastClockDatedIsMadeAgain(t *testing.T) {
	const last = 11
	s := stage.New(fixture.NewChain(8, 4, 0))
	s.Submit(0, s.Body(0))
	s.Ticks(20)
	for builder := last - 2; builder <= last; builder++ { // so that it folds before it has learnt the time
		s.Kill(builder)
	}
	s.Nodes[last].Skew = 50 * time.Second
	s.Start(last)
	s.Ticks(30)
	story, _ := s.Builder().Story(s.Body(0).ID())
	if status := s.Builder().Status(); !status.Ready || story.State != core.StateCovered || !s.Covered(s.Body(0)) {
		t.Errorf("ready: %v; the item is %q; it has a proof: %v", status.Ready, story.State, s.Covered(s.Body(0)))
	}
}
