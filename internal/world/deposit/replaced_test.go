package deposit

import "testing"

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
