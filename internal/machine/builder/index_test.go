package builder

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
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
			if !slices.Equal(byKey(entries), want) {
				t.Errorf("%d entries with keys under the mask %x are out of order", n, mask)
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
