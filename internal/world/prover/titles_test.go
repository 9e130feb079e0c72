package prover

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet/comettest"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// The ceiling goes from 64 items to 96.
func TestAProverLearnsOfARaiseAndHoldsEachSegmentToItsOwnTicksCeiling(t *testing.T) {
	const from = fixture.Tick + 20
	n := fixture.NewChain(1, 1, time.Second).With(func(g *genesis.Genesis) { g.RatedItemsPerS = 100 })
	first := roster.New(n.Genesis)
	d := fixture.Must(new(chain.Ledger).Draft(n.ID, chain.LimitsOf(n.Genesis), 0, proof.Aggregate{Cutoff: fixture.Now}))
	if err := d.Grant(first, n.ID, roster.AppendRequests(nil, n.Raise(150, from, fixture.Key(1)))); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		committer genesis.Node
		tick      set.Tick
		items     int
		proven    bool
	}{{1, from, 96, true}, {1, from, 97, false}, {1, from - 1, 65, false}, {0, from, 65, false}} {
		raised := comettest.Builders{Network: n.ID, Keys: []genesis.Key{fixture.Key(c.committer)}}.Sign(&d.Block).Amend(first)
		client := connect(t, n.ID, Titled(n.Genesis, n.Prover), n.Genesis)
		client.Entitle(func() *roster.Roster { return raised })
		nonces := make([]int, c.items)
		for i := range nonces {
			nonces[i] = i
		}
		s := n.Segment(c.tick, 0, nonces...)
		a := proof.Aggregate{Set: fixture.Must(set.Of(s)), Cutoff: fixture.Now}
		p, err := client.Fold(proof.Fold{Own: n.Own(s), Output: a.Set, Cutoff: a.Cutoff})
		if err == nil {
			err = n.Prover.Verify(a.Statement(), p) // which has only genesis
		}
		if (err == nil) != c.proven || proof.Failed(err) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
