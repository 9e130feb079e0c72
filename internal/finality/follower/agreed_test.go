package follower

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// Of four builders, one is hostile and one has left. They ask an honest one too, so that a quorum has spoken.
func TestLiarsShortOfAQuorumChooseNoFate(t *testing.T) {
	h := New(core.Config{Genesis: fixture.NewChain(3, 4, time.Second).Genesis}, nil)
	unseen, pending := chain.Fate{Outcome: chain.Unseen}, chain.Fate{Outcome: chain.Pending, Expiry: 1}
	fates := []chain.Fate{
		{}, unseen, pending, {Outcome: chain.Pending, Expiry: 2}, {Outcome: chain.Pruned, Expiry: 1},
		{Outcome: chain.Never, Expiry: 1}, {Outcome: chain.Final, Expiry: 1, Height: 9}, {Outcome: chain.Final, Expiry: 2, Height: 9},
	}
	for _, truth := range fates {
		for _, lie := range fates {
			var want chain.Fate
			if lie == truth || lie == unseen && truth.Outcome == chain.Pending { // as honest builders say of an item on its way
				want = lie
			}
			denials := []wire.Denial{{Fates: []chain.Fate{lie}}, {Fates: []chain.Fate{lie}}, {Fates: []chain.Fate{truth}}}
			if got := h.agreed(denials, 0); got != want {
				t.Errorf("the liars say %+v, the honest builder %+v, and the relay %+v", lie, truth, got)
			}
		}
	}
}

func TestBuildersThatKeepDifferentAmountsOfHistoryHaveAnOldItemToldAsPruned(t *testing.T) {
	h := New(core.Config{Genesis: fixture.NewChain(3, 4, time.Second).Genesis}, nil)
	const owedFrom = 100
	final, never := chain.Fate{Outcome: chain.Final, Expiry: 1, Height: 9}, chain.Fate{Outcome: chain.Never, Expiry: 1}
	pruned, unseen := chain.Fate{Outcome: chain.Pruned, Expiry: 1}, chain.Fate{Outcome: chain.Unseen}
	recent, lie := chain.Fate{Outcome: chain.Final, Expiry: owedFrom, Height: 9}, chain.Fate{Outcome: chain.Pruned, Expiry: owedFrom}
	for _, c := range []struct {
		words  []chain.Fate
		pruned bool
	}{
		{[]chain.Fate{final, final, pruned, pruned}, true},
		{[]chain.Fate{never, never, pruned, pruned}, true},
		{[]chain.Fate{final, final, unseen, unseen}, true}, // the question had no expiry
		{[]chain.Fate{final, pruned, pruned}, true},
		{[]chain.Fate{final, final, pruned}, false}, // a liar may have held the fourth back
		{[]chain.Fate{pruned, pruned, {}}, false},
		{[]chain.Fate{recent, lie, lie}, false},
		{[]chain.Fate{recent, pruned, pruned}, false},
		{[]chain.Fate{unseen, pruned, pruned}, false},
	} {
		var denials []wire.Denial
		for _, word := range c.words {
			denials = append(denials, wire.Denial{Fates: []chain.Fate{word}})
		}
		stated := item.Time(1)
		if c.words[0] == recent || c.words[0] == unseen {
			stated = owedFrom
		} else if c.words[len(c.words)-1] == unseen {
			stated = 0
		}
		if got := h.splitByPruning(denials, 0, stated, owedFrom); got != c.pruned {
			t.Errorf("builders say %+v, and pruned is %v", c.words, got)
		}
	}
}
