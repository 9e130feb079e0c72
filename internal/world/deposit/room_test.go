package deposit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestASmallNetworkKeepsPiecesForEightMinutesAtItsRating(t *testing.T) {
	const few, interval, rating = 4, 2 * time.Second, 1000
	const promised, kept = uint64(8 * time.Minute / interval), uint64(10 * time.Minute / interval)
	g := fixture.NewChain(few, few, interval).With(func(g *genesis.Genesis) { g.RatedItemsPerS = rating }).Genesis
	piece := fixture.Must(cut(1, make([]byte, 30<<10), make([]byte, 2*rating*item.MaxSize+proof.Size), few, true))[0]
	synctest.Test(t, func(t *testing.T) {
		v := fixture.Must(OpenVault(g, 0, plug{new(bank), 0}, seated, noHeads, vfs.NewMem(), "/", quiet))
		defer v.Close()
		s := v.shelves[few]
		for height := uint64(1); height <= kept+10; height++ {
			if time.Sleep(interval); height == promised {
				time.Sleep(time.Hour) // a halt
			}
			s.answer(frame{height: height, piece: piece})
			if have := uint64(len(s.held)); have < min(height, kept) || have > kept+1 {
				t.Fatalf("at height %d it has %d pieces; eight minutes are %d, and ten are %d", height, have, promised, kept)
			}
		}
	})
}

func TestPiecesThatGoInPartsLastAsLong(t *testing.T) {
	inBank(t, func(b *bank) {
		s, part := b.shelf(0), make([]byte, partBytes)
		for height := range uint64(2*s.mostParts(dealerNode) + 2) {
			time.Sleep(time.Second)
			s.answerPart(frame{height: height + 1, part: 1, piece: part})
		}
		if s.answerPart(frame{height: 1, part: 1}).height != 1 {
			b.t.Error("a part is gone within a minute")
		}
	})
}

func TestAPieceThatIsDamagedLaterLosesItsSeal(t *testing.T) {
	inBank(t, func(b *bank) {
		b.deal(b.dealer(dealerNode), 1, 10)
		before := b.shelf(0).answer(frame{height: 1}).piece
		fixture.Must(0, fixture.Must(b.disks[0].Create("/0/00000000000000000001.batch", vfs.WriteCategoryUnspecified)).Close())
		if after := b.shelf(0).answer(frame{height: 1}).piece; len(before) == 0 || len(after) > 0 {
			b.t.Errorf("its seal was %x, and is %x", before, after)
		}
	})
}

func TestAtFullSizeAHostileDealerGetsLittleRoom(t *testing.T) {
	target := fixture.NewChain(4000, 40, 10*time.Second).With(func(g *genesis.Genesis) { g.RatedItemsPerS = 20_000 }).Genesis
	if room := ratedRoom(target, 100); room > 140e6 {
		t.Errorf("it gets %d bytes", room)
	}
}
