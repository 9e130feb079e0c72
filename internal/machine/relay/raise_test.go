package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/proof"
)

// raised returns a network in which a raise has begun, though its batch has no witness; and a bundle above the first ceiling.
func raised() (*stage.Stage, core.Submitted) {
	const builder = 3
	network := fixture.NewChain(builder, 1, time.Second).With(func(g *genesis.Genesis) { g.RatedItemsPerS, g.SegmentItems = 100, 64 })
	first := roster.New(network.Genesis)
	d := fixture.Must(new(chain.Ledger).Draft(network.ID, chain.LimitsOf(network.Genesis), 0, proof.Aggregate{Cutoff: fixture.Now}))
	fixture.Must(0, d.Grant(first, network.ID, roster.AppendRequests(nil, network.Raise(2000, 0, fixture.Key(builder)))))
	notice := chaintest.Commits{}.Sign(&d.Block)
	s := stage.New(network)
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if reseated, ok := e.(core.Reseated); ok { // as a node tells its prover
			s.Nodes[from].Roster = reseated.Roster
		}
		return e
	}
	s.Post(builder, core.Finalized{Notice: notice})
	s.Ticks(40)
	bundle := bundleOf(s, bodiesFrom(s, 1, 100)...)
	bundle.Ack = core.AckLogged
	return s, bundle
}

// If that batch were replaced, no segment could ever have the bundle.
func TestNoBundleAboveTheFirstCeilingIsTakenBeforeTheRaiseIsWitnessed(t *testing.T) {
	s, bundle := raised()
	if code := sendBundle(t, s, bundle); code != core.CodeNotReady {
		t.Errorf("it answers %q", code)
	}
}

// The relay's log has the bundle, but its disk has yet to get the amendment.
func TestABundleAboveTheFirstCeilingOutlivesARestartThatForgetsTheRaise(t *testing.T) {
	s, bundle := raised()
	for relay := range s.Genesis.Relays {
		s.Relay(relay).Tally().NoteSaved(s.Relay(relay).Follower().Tip())
	}
	s.Ticks(20)
	if code := sendBundle(t, s, bundle); code != "" || s.Covered(bundle.Bodies[0]) {
		t.Fatalf("it answers %q, or has already passed the bundle on", code)
	}
	s.Kill(0)
	s.Nodes[0].Roster = roster.New(s.Genesis)
	s.Start(0)
	if s.Ticks(20); !s.Covered(bundle.Bodies[0]) || !s.Covered(bundle.Bodies[99]) {
		t.Error("the builder lacks the bundle")
	}
}
