package builder

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/item"
)

func TestEntriesAreSortedHoweverTheirKeysFall(t *testing.T) {
	draws := rand.New(rand.NewPCG(1, 2))
	for _, mask := range []uint64{math.MaxUint64, 0xff, 0xf << 60} {
		for _, n := range []int{0, 1, 3, 4, 1000} {
			entries := make([]entry, n)
			for i := range entries {
				entries[i] = entry{key: draws.Uint64() & mask, segment: uint32(n - i)}
			}
			want := slices.SortedFunc(slices.Values(entries), func(a, b entry) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.segment, b.segment)) })
			sorted := byKey(entries)
			if !slices.Equal(sorted.all, want) {
				t.Errorf("%d entries with keys under the mask %x are out of order", n, mask)
			}
			for _, e := range append(entries, entry{key: 0}, entry{key: math.MaxUint64}) {
				others := func(other entry) bool { return other.key != e.key }
				if got := sorted.with(e.key); !slices.Equal(got, slices.DeleteFunc(slices.Clone(want), others)) {
					t.Fatalf("among %d entries, those with the key %x are given as %v", n, e.key, got)
				}
			}
		}
	}
}

// BenchmarkByKey sorts a tick's items at the large load.
func BenchmarkByKey(b *testing.B) {
	entries := make([]entry, 50_000)
	for i := range entries {
		entries[i].key = rand.Uint64()
	}
	for b.Loop() {
		byKey(entries)
	}
}

func TestAFilterPassesItsKeysAndFewOthers(t *testing.T) {
	draws := rand.New(rand.NewPCG(1, 2))
	for _, n := range []int{0, 1, 5, 2500} {
		entries := make([]entry, n)
		for i := range entries {
			entries[i].key = draws.Uint64()
		}
		f, passed := filterOf(entries), 0
		if slices.ContainsFunc(entries, func(e entry) bool { return !f.mayHave(e.key) }) {
			t.Errorf("a filter of %d keys lacks one", n)
		}
		for range 10_000 {
			if f.mayHave(draws.Uint64()) {
				passed++
			}
		}
		if passed > 150 {
			t.Errorf("a filter of %d keys passes %d of 10,000 others", n, passed)
		}
	}
}

// BenchmarkAQuestionOfEveryTable looks for an item in the tables of a minute at the rated load.
func BenchmarkAQuestionOfEveryTable(b *testing.B) {
	x := index{}
	for range 600 {
		entries := make([]entry, 2000)
		for i := range entries {
			entries[i].key = rand.Uint64()
		}
		x.tables = append(x.tables, &table{sorted: sorted{entries: byKey(entries), filter: filterOf(entries)}})
	}
	var id item.ID
	for b.Loop() {
		binary.BigEndian.PutUint64(id[:], rand.Uint64())
		x.find(id)
	}
}
