package deposit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// Five relays of seven are retired and keep running. The builder loses its disk when mending has reached only batch 2.
func TestABatchComesBackFromRelaysThatWereJustRetired(t *testing.T) {
	const size = 1000
	inBank(t, func(b *bank) {
		d := b.dealerAmong(7)
		b.deal(d, 1, size)
		b.deal(d, 2, size)
		notice, file := contents(2, size)
		b.dealerAmong(2).Mending()(b.t.Context(), 2, notice, file)
		synctest.Wait()
		if !b.returnsAmong(2, 2, size) {
			b.t.Fatal("the batch that was cut anew is gone")
		}
		if !b.returnsAmong(7, 1, size) {
			b.t.Fatal("the seven relays can't rebuild the older batch")
		}
		knownbug.Expect(b.t, 2360, !b.returnsAmong(2, 1, size), "all seven relays are up with their pieces, and the batch is gone")
	})
}

// A builder deals nothing new, so nothing becomes final, while it tries the heights that a survey offers.
func TestASurveyOfAGrownGroupOffersNoHeightWithTooFewPieces(t *testing.T) {
	const top, size = 3, 1000
	grown := fixture.NewChain(dealerNode, 2, time.Second).Genesis
	clear(grown.Relays[4:]) // two of the builder's seven relays are founders
	inBank(t, func(b *bank) {
		d := NewDealer(grown, dealerNode, plug{b, dealerNode}, seated)
		defer d.Close()
		for height := range uint64(top) {
			b.deal(d, height+1, size)
		}
		for relay := 4; relay < relays; relay += 2 {
			b.start(relay, vfs.NewMem())
		}
		for height := range uint64(top) {
			if b.returns(height+1, size) {
				b.t.Fatalf("two pieces of seven have rebuilt batch %d", height+1)
			}
		}
		if below := b.dealer(dealerNode).Below(b.t.Context(), top+1); below != 0 {
			b.t.Fatalf("a group of seven founders offers height %d", below)
		}
		wiped := NewDealer(grown, dealerNode, plug{b, dealerNode}, seated)
		defer wiped.Close()
		below, err := wiped.Survey(b.t.Context(), top+1)
		if err != nil {
			b.t.Fatal(err)
		}
		knownbug.Expect(b.t, 2361, below != 0, "every relay has answered, no batch can be rebuilt, and it offers height %d", below)
	})
}
