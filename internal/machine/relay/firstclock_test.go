package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// quorumIsMisled starts some of four relays and four builders with fast clocks, and later others with right ones.
func quorumIsMisled(fast, right []genesis.Node) bool {
	s := stage.New(fixture.NewChain(4, 4, time.Second))
	for n := range s.Nodes {
		s.Kill(n)
	}
	for _, n := range fast {
		s.Nodes[n].Skew = 100 * time.Second
		s.Start(n)
	}
	s.Ticks(16)
	for _, n := range right {
		s.Start(n)
	}
	for range 60 {
		s.Ticks(1)
		misled := slices.DeleteFunc(slices.Clone(s.Nodes[4:]), func(n *stage.Node) bool {
			return n.Machine == nil || n.Status().Time.Sub(s.Time()) < time.Minute
		})
		if len(misled) >= 3 {
			return true
		}
	}
	return false
}

func TestAWrongClockDoesNotSpreadForHavingStartedFirst(t *testing.T) {
	if quorumIsMisled([]genesis.Node{4, 5}, []genesis.Node{0, 1, 2, 3, 6, 7}) {
		t.Error("two builders have misled a third")
	}
	if quorumIsMisled([]genesis.Node{0, 4}, []genesis.Node{1, 2, 3, 5, 6}) {
		t.Error("one machine has misled two builders")
	}
	knownbug.Expect(t, 870, quorumIsMisled([]genesis.Node{0, 1, 2, 3, 4, 5}, []genesis.Node{6}), "two builders and all the relays have misled a third")
}
