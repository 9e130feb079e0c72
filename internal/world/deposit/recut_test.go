package deposit

import (
	"slices"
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
