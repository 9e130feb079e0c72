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
func TestABuilderThatSaysIncludedMakesUpNoQuorumForUnseen(t *testing.T) {
	h := New(core.Config{Genesis: fixture.NewChain(3, 4, time.Second).Genesis}, nil)
	unseen := chain.Fate{Outcome: chain.Unseen}
	for third, want := range map[chain.Fate]chain.Fate{
		{Outcome: chain.Final, Expiry: 1, Height: 9}: {},
		{Outcome: chain.Pending, Expiry: 1}:          unseen,
	} {
		denials := []wire.Denial{{Fates: []chain.Fate{unseen}}, {Fates: []chain.Fate{unseen}}, {Fates: []chain.Fate{third}}}
		if got := h.agreed(denials, 0); got != want {
			t.Errorf("the third says %+v, and the relay %+v, want %+v", third, got, want)
		}
	}
}
