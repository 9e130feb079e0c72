package deposit

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func (b *bank) silence(relays ...genesis.Node) {
	for _, relay := range relays {
		b.stop(relay)
		b.handlers[relay] = func(_ genesis.Node, c net.Conn) { _, _ = io.Copy(io.Discard, c) }
	}
}

func TestABatchComesBackFromTheCoversOfAnEarlierRelease(t *testing.T) {
	const size = 10_001
	inBank(t, func(b *bank) {
		b.deal(b.dealer(dealerNode), 1, size)
		b.silence(0, 2, 4, 6, 10)
		notice, file := contents(2, size)
		pieces := fixture.Must(cut(2, notice, file, relays/2, false))
		for absent, relay := range []genesis.Node{8, 12} {
			b.shelf(relay).answer(frame{height: 2, piece: pieces[relay/2]})
			b.shelf(relay).answerFromParts(frame{height: 2, part: uint16(firstCover + absent), piece: pieces[absent]})
			b.start(relay, b.disks[relay])
		}
		below := b.dealer(dealerNode).Below(b.t.Context(), 9)
		synctest.Wait() // or that life's last question would take its stream back from the next life
		if below != 2 || !b.returns(2, size) {
			b.t.Errorf("a builder with an empty disk finds height %d, or can't rebuild the batch", below)
		}
	})
}

func TestNoRelayTakesACoverFromABuilderOfAnEarlierRelease(t *testing.T) {
	inBank(t, func(b *bank) {
		d := b.dealer(dealerNode)
		b.deal(d, 1, 10)
		if answer := d.exchange(b.t.Context(), d.holders()[0], frame{height: 1, part: firstCover + 1, piece: []byte{1}}); !answer.came || answer.height != 0 {
			b.t.Errorf("it answers %+v", answer)
		}
	})
}

func TestAQuarterOfAGroupCannotMakeUpACoveredBatch(t *testing.T) {
	inBank(t, func(b *bank) {
		b.deal(b.dealer(dealerNode), 1, 10)
		madeUp := fixture.Must(cut(5, []byte{1}, []byte{2}, 1, false))[0]
		for _, relay := range []genesis.Node{0, 2, 4} {
			b.stop(relay)
			b.handlers[relay] = func(_ genesis.Node, c net.Conn) {
				for f, err := readFrame(c, maxPiece); err == nil; f, err = readFrame(c, maxPiece) {
					_ = frame{height: 5, piece: map[bool][]byte{true: madeUp}[f.wanted]}.write(c)
				}
			}
		}
		if below := b.dealer(dealerNode).Below(b.t.Context(), 9); below != 1 {
			b.t.Errorf("it finds height %d", below)
		}
	})
}
