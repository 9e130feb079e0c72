package deposit

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestABatchThatIsTooLargeForItsGroupIsNotFinalUndealt(t *testing.T) {
	inBank(t, func(b *bank) {
		const size = 2*maxPiece + 1000
		few := func(r genesis.Node) bool { return r < 6 }
		start := func(relay genesis.Node, disk vfs.FS) {
			b.stop(relay)
			b.vaults[relay] = fixture.Must(OpenVault(network.Genesis, relay, plug{b, relay}, few, noHeads, disk, "/", quiet))
		}
		d := NewDealer(network.Genesis, dealerNode, plug{b, dealerNode}, few)
		defer d.Close()
		start(0, b.disks[0])
		start(2, b.disks[2])
		b.stop(4)
		b.deal(d, 1, size)

		start(4, b.disks[4])
		time.Sleep(redialPause)
		b.deal(d, 2, 10)
		notice, want := contents(1, size)
		d.Mending()(b.t.Context(), 1, notice, want)
		start(0, vfs.NewMem())
		start(2, b.disks[2])
		if _, file := d.Withdraw(b.t.Context(), 1, anything); !bytes.Equal(file, want) || d.Below(b.t.Context(), 2) != 1 {
			b.t.Error("two relays of three have their pieces, and the batch is lost")
		}
	})
}

func TestAHostileDealersPartsTakeABoundedDisk(t *testing.T) {
	inBank(t, func(b *bank) {
		s, part := b.shelf(0), make([]byte, partBytes)
		s.room = 0 // which leaves that for two of the largest batches
		most := s.mostParts(dealerNode)
		if s.answerPart(frame{height: 1, part: uint16(most + 1), piece: part}).height != 0 {
			b.t.Error("it takes a part that no batch could need")
		}
		for height := range uint64(2*most + 2) {
			s.answerPart(frame{height: height + 1, part: 1, piece: part})
		}
		if kept := len(s.parts.files.Heights()); most == 0 || kept != 2*most {
			b.t.Errorf("it has %d parts, and the largest piece has %d", kept, most)
		}
	})
	target := fixture.NewChain(4000, 40, 10*time.Second).Genesis
	if most := (grouping{target, func(genesis.Node) bool { return true }}).mostParts(4000); most != 0 {
		t.Errorf("at full size a relay would take %d parts", most)
	}
}
