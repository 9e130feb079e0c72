package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

// twoSites restarts some nodes with clocks that are ten minutes fast, and cut off from the others. Only one node, which is down, has lines to both sites.
func twoSites(s *stage.Stage, between genesis.Node, way *time.Duration, fast ...genesis.Node) {
	s.Kill(between)
	for _, n := range fast {
		s.Kill(n)
	}
	delay(s, func(from, to genesis.Node) time.Duration {
		if from == between || to == between {
			return *way
		}
		return 0
	})
	slow := s.Intercept
	s.Intercept = func(from genesis.Node, e core.Effect) core.Effect {
		if dial, ok := e.(core.Dial); ok && from != between && dial.Peer != between && slices.Contains(fast, from) != slices.Contains(fast, dial.Peer) {
			return nil
		}
		return slow(from, e)
	}
	for _, n := range fast {
		s.Nodes[n].Skew = 10 * time.Minute
		s.Start(n)
	}
	s.Ticks(24)
}

// Its line is slow at first. Once that is quick, either builder would confirm its own time.
func TestARelayKeepsARightClockThatOneBuilderOfTwoAllows(t *testing.T) {
	s, way := stage.New(fixture.NewChain(5, 2, 0)), time.Second/2
	body := lasting(s, time.Minute)
	accept(t, s, 0, body)
	twoSites(s, 0, &way, 2, 3, 4, 5)
	s.Start(0)
	s.Ticks(24)
	way = 0
	s.Ticks(30)
	if wrong := s.Relay(0).Status().Time.Sub(s.Time()); wrong.Abs() > time.Second || !s.Covered(body) {
		t.Errorf("its clock is %v wrong, and covered is %v", wrong, s.Covered(body))
	}
}

func TestNobodyGuessesOneBuildersTimeThatMostPeersDeny(t *testing.T) {
	for _, n := range []genesis.Node{0, 6} { // a relay and a builder
		s, way := stage.New(fixture.NewChain(5, 2, 0)), time.Duration(0)
		s.Ticks(12)
		twoSites(s, n, &way, 4, 5)
		s.Nodes[n].Skew = -time.Hour
		s.Start(n)
		s.Ticks(40)
		if status := s.Nodes[n].Status(); status.Time.Sub(s.Time()) > time.Second {
			t.Errorf("node %d's clock is %v fast, and %s", n, status.Time.Sub(s.Time()), status.Clock)
		}
	}
}
