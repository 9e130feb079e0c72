package deposit

import (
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
