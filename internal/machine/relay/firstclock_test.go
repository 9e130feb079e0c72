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

// startInTurn starts some of four relays and four builders, and later others.
func startInTurn(first, later, fast []genesis.Node) *stage.Stage {
	s := stage.New(fixture.NewChain(4, 4, time.Second))
	for n := range s.Nodes {
		s.Kill(n)
	}
	for _, n := range fast {
		s.Nodes[n].Skew = 100 * time.Second
	}
	for _, n := range first {
		s.Start(n)
	}
	s.Ticks(16)
	for _, n := range later {
		s.Start(n)
	}
	return s
}

func quorumIsMisled(fast, right []genesis.Node) bool {
	s := startInTurn(fast, right, fast)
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

func TestAQuorumComesToTheRightTime(t *testing.T) {
	fast := []genesis.Node{4, 5}
	s := startInTurn([]genesis.Node{0, 1, 2, 3, 6}, fast, fast)
	s.Ticks(60)
	wrong := slices.ContainsFunc(s.Nodes[4:7], func(n *stage.Node) bool { return n.Status().Time.Sub(s.Time()) > time.Minute })
	knownbug.Expect(t, 898, wrong, "two builders keep their clocks against all others, and the fourth is down")
}
