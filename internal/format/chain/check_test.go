package chain_test

import (
	"math"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestALedgersCheckNamesEachRepeatOrSaysThatItMayMissOne(t *testing.T) {
	first := fixture.Must(draft(new(chain.Ledger), dawn-50_000, network.Segment(fixture.Tick, 0, 2)))
	for name, c := range map[string]struct {
		follow func(*chain.Ledger)
		upTo   uint64
		want   chain.Check
	}{
		"it has the batch":     {func(l *chain.Ledger) { l.Apply(first.Head, first.Batch) }, math.MaxUint64, chain.Check{Depth: chain.Complete, Height: 1, Repeats: 0b010}},
		"but not as of then":   {func(l *chain.Ledger) { l.Apply(first.Head, first.Batch) }, 0, chain.Check{Depth: chain.Complete}},
		"it has the tags":      {func(l *chain.Ledger) { l.Skip(first.Head, commits.Sign(&first.Block)) }, 1, chain.Check{Depth: chain.Complete, Height: 1, Repeats: 0b010}},
		"it has lost them too": {func(l *chain.Ledger) { l.Skip(first.Head) }, 1, chain.Check{Depth: chain.Partial, Height: 1}},
		"it has forgotten expired items": {func(l *chain.Ledger) {
			l.Apply(first.Head, first.Batch)
			next := fixture.Must(draft(l, network.Body(2).Expiry()))
			l.Apply(next.Head, next.Batch)
		}, 2, chain.Check{Depth: chain.Complete, Height: 2, Repeats: 0b011}},
	} {
		var ledger chain.Ledger
		c.follow(&ledger)
		if got := ledger.Check(network.Segment(fixture.Tick+1, 1, 1, 2, 3), c.upTo); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestEveryItemOfALargeSegmentHasAGroup(t *testing.T) {
	for _, items := range []int{64, 65, 1000, math.MaxUint16} {
		var all uint64
		for position := range items {
			if all |= chain.GroupOf(position, items); chain.GroupOf(position, items) == 0 {
				t.Fatalf("item %d of %d has none", position, items)
			}
		}
		if all != math.MaxUint64 {
			t.Errorf("%d items have the groups %b", items, all)
		}
	}
}
