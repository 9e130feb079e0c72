package deposit

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A rival deals twice at the height of a witnessed batch, and once above it.
func TestReplacedPiecesStayUntilTheRelaysOwnChainGoesOn(t *testing.T) {
	const own, rival = 1000, 3000 // their sizes
	for witnessed, want := range map[uint64]int{1: own, 2: rival} {
		inBank(t, func(b *bank) {
			witness := func(height uint64) {
				for _, v := range b.vaults {
					v.Witnessed(height)
				}
			}
			d := b.dealer(dealerNode)
			b.deal(d, 1, own)
			witness(1)
			b.deal(d, 1, rival-1)
			b.deal(d, 1, rival)
			witness(witnessed)
			b.deal(d, 2, rival)
			for relay, disk := range b.disks {
				b.stop(relay)
				if err := Reinstate(disk, "/"); err != nil {
					t.Error(err)
				}
				b.start(relay, disk)
			}
			if !b.returns(1, want) {
				t.Errorf("with batch %d witnessed, the batch of %d bytes is gone", witnessed, want)
			}
		})
	}
}

// No batch is witnessed, as in a halt, and a hostile dealer deals twice at one new height after another.
func TestReplacedPiecesFillNoDisk(t *testing.T) {
	const most = 100e6 // twice the room of TestAHostileDealerGetsNoMoreDiskThanTheRatingNeeds
	for _, size := range []int{logBytes + vaultBytes + 2*partBytes, 1 << 40} {
		disk, piece := &smallDisk{vfs.NewMem(), size}, make([]byte, partBytes)
		honest, hostile := twoShelves(t, disk, 100)
		for i := range uint64(60) {
			if height := i/2 + 1; hostile.answer(frame{height: height, piece: piece}).height != height {
				t.Errorf("a disk of %d bytes takes no piece at height %d", size, height)
				break
			}
		}
		used := disk.used("/")
		flood(honest, 0, vaultBytes)
		if free := disk.free(); used > most || free < logBytes {
			t.Errorf("of %d bytes, the hostile dealer has %d, and %d are free", size, used, free)
		}
	}
}
