package builder

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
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

// Each segment comes by itself, as when questions keep coming. The tasks end late, and blocks take the older half and every third.
func TestASearchPassesFewRunsHoweverManySegmentsWait(t *testing.T) {
	const origins, ticks = 20, 100
	n := fixture.NewNetwork(origins, "free")
	x := index{pool: pool.New(n.Genesis)}
	x.pool.Advance(fixture.Tick + ticks)
	var all []*set.Segment
	var tasks []core.Task
	for tick := range set.Tick(ticks) {
		for origin := range origins {
			s := n.Segment(fixture.Tick+tick, origin, len(all))
			x.pool.Row(s.Name().Row()).Prove(s)
			x.add([]*set.Segment{s})
			x.find(item.ID{})
			all = append(all, s)
		}
		if tick == ticks*3/4 {
			x.pool.DropAll(func(s *set.Segment) bool { return s.Name().Tick < fixture.Tick+ticks/2 || s.Name().Origin%3 == 0 })
		}
		x.prune()
		for _, task := range tasks {
			x.merged(task.Run(nil).(merged))
		}
		tasks = nil
		if x.flush(func(e core.Effect) { tasks = append(tasks, e.(core.Task)) }); len(x.runs) > mostRuns+2*origins {
			t.Fatalf("%d segments are in %d runs", len(all), len(x.runs))
		}
	}
	for _, s := range all {
		if _, found := x.find(s.Item(0).ID()); found != x.pool.Live(s.Name()) {
			t.Fatalf("the item of %v is found in %v", s.Name(), found)
		}
	}
	x.pool.DropAll(func(*set.Segment) bool { return true })
	if x.prune(); len(x.runs)+len(x.tables) > 0 {
		t.Errorf("an empty pool has %d runs and %d tables", len(x.runs), len(x.tables))
	}
}
