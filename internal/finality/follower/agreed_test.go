package follower

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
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
