package chain_test

import (
	"math"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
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

// unlocking calls a function in place of each reader that a lock lets in.
type unlocking func()

func (unlocking) Lock()     {}
func (u unlocking) Unlock() { u() }

// A builder's loop waits for that lock.
func TestALedgerCanBeCheckedWhileItTakesALargeBatch(t *testing.T) {
	const segments, each = 80, 512
	var all []*set.Segment
	for tick := range segments {
		nonces := make([]int, each)
		for i := range nonces {
			nonces[i] = tick*each + i
		}
		all = append(all, network.Segment(fixture.Tick-set.Tick(tick), 0, nonces...))
	}
	var ledger chain.Ledger
	var found []int
	d := fixture.Must(ledger.Draft(network.ID, chain.Limits{Items: segments * each, Segments: segments}, 0, proof.Aggregate{Set: fixture.Must(set.Of(all...)), Cutoff: dawn - 50_000}))
	ledger.AddUnder(unlocking(func() {
		found = append(found, 0)
		for id, body := range d.Batch.Items() {
			if does, _ := ledger.Includes(id, body.Expiry()); does {
				found[len(found)-1]++
			}
		}
	}), d)
	if len(found) < 3 || found[1] == segments*each || found[len(found)-1] != segments*each {
		t.Errorf("readers found these many of %d items: %v", segments*each, found)
	}
}
