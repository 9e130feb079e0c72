package deposit

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
)

func TestRelaysThatHaveJoinedAndNotStartedCostNoOldBatch(t *testing.T) {
	inBank(t, func(b *bank) {
		founders := NewDealer(network.Genesis, dealerNode, plug{b, dealerNode}, func(r genesis.Node) bool { return r < 4 })
		b.deal(founders, 1, 1000)
		founders.Close()
		for relay := 4; relay < relays; relay++ {
			b.stop(relay)
		}
		notice, file := contents(1, 1000)
		if b.dealer(dealerNode).Mending()(b.t.Context(), 1, notice, file); !b.returns(1, 1000) {
			b.t.Error("no relay has lost anything, and the batch is gone")
		}
	})
}

func TestABatchThatWasCutBeforeRelaysJoinedIsFound(t *testing.T) {
	inBank(t, func(b *bank) {
		g := *network.Genesis
		g.Relays = slices.Concat(g.Relays[:4], make([]genesis.Member, len(g.Relays)-4))
		founders, grown := NewDealer(&g, dealerNode, plug{b, dealerNode}, func(r genesis.Node) bool { return r < 4 }), NewDealer(&g, dealerNode, plug{b, dealerNode}, seated)
		defer grown.Close()
		b.deal(founders, 1, 1000)
		founders.Close()
		if below := grown.Below(b.t.Context(), 9); below != 1 {
			b.t.Errorf("it finds height %d", below)
		}
	})
}

// No new stream tells of a leave, and those that stay have the newest batch in its new cut.
func TestOldBatchesAreCutAgainWhenRelaysLeave(t *testing.T) {
	inBank(t, func(b *bank) {
		var left atomic.Bool
		seated := func(r genesis.Node) bool { return r < 4 || r < relays && !left.Load() }
		d := NewDealer(network.Genesis, dealerNode, plug{b, dealerNode}, seated)
		defer d.Close()
		b.deal(d, 1, 1000)
		b.mend(d, 2, 1000)
		left.Store(true)
		for relay := 4; relay < relays; relay++ {
			b.stop(relay)
		}
		b.mend(d, 3, 1000)
		for height := range uint64(3) {
			if !b.returns(height+1, 1000) {
				b.t.Errorf("every relay of the group is up, and they can't rebuild batch %d", height+1)
			}
		}
	})
}
