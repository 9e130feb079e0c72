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
			items := s.Room(fullSize, turn)
			s.Drafted(items, fixed+time.Duration(items)*perItem)
			s.Decided(fullSize)
		}
		items := s.Room(fullSize, turn)
		if took := time.Duration(items) * perItem; took > turn/3 || took < turn/4 && items < fullSize.Items {
			t.Errorf("at %v an item, a block has %d and its draft takes %v", perItem, items, took)
		}
	}
}

func TestEmptyBlocksHardlyChangeTheSizeOfTheNext(t *testing.T) {
	var s chain.Sizer
	s.Drafted(400_000, 2*time.Second)
	before := s.Room(fullSize, time.Second)
	for range 13 {
		s.Drafted(0, time.Millisecond)
		s.Decided(fullSize)
	}
	if after := s.Room(fullSize, time.Second); after < before || after > 2*before {
		t.Errorf("a block had room for %d items, and has for %d", before, after)
	}
}

func TestLateRoundsShrinkBlocksOnlySoFarAndGoodOnesRestoreThem(t *testing.T) {
	var s chain.Sizer
	want := func(when string, items int) {
		t.Helper()
		if got := s.Room(fullSize, time.Minute); got != items {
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
	s.Overran(100_000)
	s.Decided(fullSize)
	for _, items := range []int{50_000, 100_000, 200_000, 400_000, 400_000} {
		want("as heights succeed,", items)
		s.Decided(fullSize)
	}
}

// Every hostile round takes all that it may.
func TestTheTimeForABacklogComesOutOfTheSlack(t *testing.T) {
	g := fixture.NewChain(2, 4, time.Second).Genesis
	for _, builders := range []int{4, 40, chain.MostBuilders(g)} {
		b, waited := chain.NewBudget(g, builders), time.Duration(0)
		for round := range builders - chain.Quorum(builders) {
			b.Begin(round)
			b.Expect(1_000_000)
			took, _ := b.Limit(round)
			timeout := chain.ProposeTimeout(g, b.Allowance(round, 0))
			if timeout > took || round == 0 && builders <= 40 && timeout < 4*time.Second {
				t.Errorf("of %d builders, round %d waits %v for a proposal, and may take %v", builders, round, timeout, took)
			}
			b.Spend(round, took+2*chain.Voting)
			waited += took + 2*chain.Voting
		}
		if waited > chain.LongestWait(g, builders) {
			t.Errorf("a minority of %d builders held the chain for %v", builders, waited)
		}
	}
}
