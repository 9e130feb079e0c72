package prover

import (
	"io/fs"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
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

// rekeyed returns the roster of a chain on which relay 0 has been given some keys in turn.
func rekeyed(n *fixture.Network, keys ...genesis.Node) *roster.Roster {
	builders := comettest.Builders{Network: n.ID, Keys: []genesis.Key{fixture.Key(1)}}
	h := chaintest.NewHistory(n.Genesis, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return builders.Sign(b) })
	for _, key := range keys {
		h.Add(roster.Change{Node: 0, Member: fixture.Key(key).Relay("new:1")})
	}
	return h.Roster
}

// foldAs asks for the fold of a segment by relay 0's last key in a roster.
func foldAs(n *fixture.Network, client *Client, r *roster.Roster, key genesis.Node) error {
	term := r.Latest(0).Term
	s := fixture.Must(set.NewTitledSegment(set.Name{Tick: fixture.Tick}, set.TitleOf(term, r.Title(0, term)), 0, n.Body(0)))
	own := n.Own(s)
	own.Signature = proof.NewSigner(n.ID, fixture.Key(key))(s)
	client.Entitle(func() *roster.Roster { return r })
	_, err := client.Fold(proof.Fold{Own: own, Output: fixture.Must(set.Of(s)), Cutoff: fixture.Now})
	return err
}

func TestAProverThatOutlivesABranchTakesTheAmendmentsThatReplacedIts(t *testing.T) {
	n := fixture.NewChain(1, 1, time.Second)
	client := connect(t, n.ID, Titled(n.Genesis, n.Prover), n.Genesis)
	for _, keys := range [][]genesis.Node{{100}, {101}, {102, 103}, {104}} {
		if err := foldAs(n, client, rekeyed(n, keys...), keys[len(keys)-1]); err != nil {
			t.Errorf("on the branch with the keys %v: %v", keys, err)
		}
	}
	if err := foldAs(n, client, rekeyed(n, 104), 100); !proof.Invalid(err) {
		t.Errorf("a key of a replaced branch gets %v", err)
	}
}

// A verdict would end the relay.
func TestAnAmendmentThatCannotBeReadIsAFailureAndNoVerdict(t *testing.T) {
	n := fixture.NewChain(1, 1, time.Second)
	client, r := connect(t, n.ID, Titled(n.Genesis, n.Prover), n.Genesis), rekeyed(n, 100, 101)
	second := r.Amendments()[1].Certificate
	encoded := second.Held()
	second.Release(func() ([]byte, error) { return nil, fs.ErrPermission })
	if err := foldAs(n, client, r, 101); !proof.Failed(err) {
		t.Errorf("while it can't be read: %v", err)
	}
	second.Release(func() ([]byte, error) { return encoded, nil })
	if err := foldAs(n, client, r, 101); err != nil {
		t.Errorf("once it can: %v", err)
	}
}
