package chain_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

var fullSize = chain.Limits{Items: 400_000}

// Each block is as large as the last one's cost allows.
func TestBlocksSettleAtWhatATurnHasTimeFor(t *testing.T) {
	const turn, fixed = 3 * time.Second, 20 * time.Millisecond
	var s chain.Sizer
	for _, perItem := range []time.Duration{20 * time.Microsecond, 5 * time.Microsecond, time.Microsecond} {
		for range 6 {
			items := s.Room(fullSize, 0, turn)
			s.Drafted(items, fixed+time.Duration(items)*perItem)
			s.Decided(fullSize)
		}
		items := s.Room(fullSize, 0, turn)
		if took := time.Duration(items) * perItem; took > turn/3 || took < turn/4 && items < fullSize.Items {
			t.Errorf("at %v an item, a block has %d and its draft takes %v", perItem, items, took)
		}
	}
}

func TestEmptyBlocksHardlyChangeTheSizeOfTheNext(t *testing.T) {
	var s chain.Sizer
	s.Drafted(400_000, 2*time.Second)
	before := s.Room(fullSize, 0, time.Second)
	for range 13 {
		s.Drafted(0, time.Millisecond)
		s.Decided(fullSize)
	}
	if after := s.Room(fullSize, 0, time.Second); after < before || after > 2*before {
		t.Errorf("a block had room for %d items, and has for %d", before, after)
	}
}

func TestLateRoundsShrinkBlocksOnlySoFarAndGoodOnesRestoreThem(t *testing.T) {
	var s chain.Sizer
	want := func(when string, items int) {
		t.Helper()
		if got := s.Room(fullSize, 0, time.Minute); got != items {
			t.Errorf("%s a block has room for %d items, want %d", when, got, items)
		}
	}
	s.Failed(fullSize, 20_000)
	want("after a small block has failed,", 400_000)
	for _, items := range []int{200_000, 100_000, 100_000} {
		for range 13 {
			s.Failed(fullSize, 400_000)
		}
		s.Decided(fullSize)
		want("after a height of failed rounds,", items)
	}
	s.Overran(fullSize, 1)
	s.Decided(fullSize)
	for _, items := range []int{50_000, 100_000, 200_000, 400_000, 400_000} {
		want("as heights succeed,", items)
		s.Decided(fullSize)
	}
}

func TestOnlyItsOwnSlownessKeepsAProposerUnderTheRatedLoad(t *testing.T) {
	least := chain.LeastBlock(fixture.NewChain(2, 4, time.Second).Genesis.Raised(25_000))
	var s chain.Sizer
	s.Drafted(400_000, 4*time.Second)
	s.Overran(fullSize, 1000)
	if room := s.Room(fullSize, least, time.Second); room != least || least < 50_000 {
		t.Errorf("a block has room for %d items, and the load needs %d", room, least)
	}
	if room := s.Room(fullSize, least, 300*time.Millisecond); time.Duration(room)*s.PerItem() > 200*time.Millisecond {
		t.Errorf("with 300 ms left it takes %d items, at %v each", room, s.PerItem())
	}
}

// These are the times of a real builder of eight cores, for a block of 380,000 items.
func TestABlockFitsARoundOfTheLeastLength(t *testing.T) {
	const items, drafting, rest, turn = 380_000, 200 * time.Millisecond, 900 * time.Millisecond, 1200 * time.Millisecond
	s := chain.Sizer{Cores: 8}
	s.Drafted(items, drafting)
	if takes := (drafting + rest) * time.Duration(s.Room(fullSize, 0, turn)) / items; takes > turn*3/4 || takes < turn/2 {
		t.Errorf("its block takes %v of a turn of %v", takes, turn)
	}
}

// Bug 2320.
func TestAPauseInADraftChangesNoEstimate(t *testing.T) {
	for _, items := range []int{0, 3000, 400_000} {
		var s chain.Sizer
		for range 3 {
			before := s
			s.Drafted(items, 98*time.Second)
			if s.PerItem() != before.PerItem() || s.Room(fullSize, 0, time.Second) != before.Room(fullSize, 0, time.Second) {
				t.Errorf("after a pause in a draft of %d items each costs %v, and it cost %v", items, s.PerItem(), before.PerItem())
			}
			s.Drafted(items, time.Duration(items)*time.Microsecond)
		}
	}
}

func TestTwoPausesInARowLeaveARoundTimeForItsBlock(t *testing.T) {
	var s chain.Sizer
	s.Drafted(400_000, time.Hour)
	s.Drafted(400_000, time.Hour)
	if room := s.Room(fullSize, 0, time.Second); room < 20_000 {
		t.Errorf("a turn of a second has room for %d items", room)
	}
}
