package deposit

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func (b *bank) silence(relays ...genesis.Node) {
	for _, relay := range relays {
		b.stop(relay)
		b.handlers[relay] = func(_ genesis.Node, c net.Conn) { _, _ = io.Copy(io.Discard, c) }
	}
}

func TestAQuarterOfAGroupCoverForTheRest(t *testing.T) {
	const size = 10_001
	inBank(t, func(b *bank) {
		d := b.dealer(dealerNode)
		b.deal(d, 1, size)
		b.silence(0, 2, 4, 6, 10)
		b.deal(d, 2, size)
		began := time.Now()
		if b.deal(d, 3, size); time.Since(began) > time.Second {
			b.t.Errorf("it has waited %v for relays that it knew to be silent", time.Since(began))
		}
		b.start(8, b.disks[8])
		if below := b.dealer(dealerNode).Below(b.t.Context(), 9); below != 3 || !b.returns(2, size) || !b.returns(3, size) {
			b.t.Errorf("a builder with an empty disk finds height %d, or can't rebuild a batch", below)
		}
	})
}

func TestADealThatIsRepeatedWithOthersAwayTakesNoCoverBack(t *testing.T) {
	const size = 10_001
	inBank(t, func(b *bank) {
		b.silence(0, 2, 4, 6, 10)
		b.deal(b.dealer(dealerNode), 1, size)
		b.silence(8)
		b.start(0, b.disks[0])
		notice, file := contents(1, size)
		if _, err := b.dealer(dealerNode).Restore(b.t.Context(), 1, notice, file); err != nil {
			b.t.Fatal(err)
		}
		b.silence(0)
		if b.start(8, b.disks[8]); !b.returns(1, size) {
			b.t.Error("the two relays that took the first deal no longer rebuild it")
		}
	})
}

func TestRelaysThatTakeNoCoversMakeUpNoDeal(t *testing.T) {
	inBank(t, func(b *bank) {
		b.silence(0, 2, 4, 6, 8, 10, 12)
		for _, relay := range []genesis.Node{8, 10, 12} {
			b.handlers[relay] = func(_ genesis.Node, c net.Conn) {
				for f, err := readFrame(c, maxPiece); err == nil; f, err = readFrame(c, maxPiece) {
					_ = map[uint16]frame{0: {height: f.height}}[f.part].write(c)
				}
			}
		}
		if b.dealer(dealerNode).Deal(b.t.Context(), 1, []byte{1}, []byte{2}) == nil {
			b.t.Error("it is content with three pieces of seven")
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

func TestCoversTakeABoundedDiskAndPushOutNoPiece(t *testing.T) {
	inBank(t, func(b *bank) {
		d := b.dealer(dealerNode)
		b.deal(d, 1, 10)
		s := b.shelf(0)
		s.room = 1 << 20
		s.answerCover(frame{height: 1, part: firstCover, piece: []byte{1}})
		for i := range s.parts.room/maxPiece + 2 {
			s.answerCover(frame{height: uint64(2 + i), part: firstCover, piece: make([]byte, maxPiece)})
		}
		if s.parts.bytes > max(s.parts.room, maxPiece+leastBytes) || !s.files.Has(1) {
			b.t.Errorf("covers take %d bytes of %d, and it has the pieces %v", s.parts.bytes, s.parts.room, s.files.Heights())
		}
	})
}

func TestASmallDiskConfirmsNoCoverThatTheNextWouldPushOut(t *testing.T) {
	for size, takes := range map[int]bool{logBytes + vaultBytes: false, logBytes + 3*vaultBytes: true} {
		s, _ := twoShelves(t, &smallDisk{vfs.NewMem(), size}, 1)
		confirmed := s.answerCover(frame{height: 1, part: firstCover, piece: []byte{1}}).height == 1
		s.answerCover(frame{height: 2, part: firstCover, piece: []byte{2}})
		if kept := s.parts.files.Has(1<<16 | firstCover); confirmed != takes || kept != takes {
			t.Errorf("on a disk of %d bytes, the first cover is confirmed: %v, and kept: %v", size, confirmed, kept)
		}
	}
}
