package backfill_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/backfill"
	"github.com/tidewater-chain/tidewater/set"
)

// column names an origin's cells in some rows, from so many ticks ago.
func column(origin int, age, rows set.Tick) (names []set.Name) {
	for row := range rows {
		names = append(names, set.Name{Tick: fixture.Tick - age + row, Origin: origin})
	}
	return names
}

// fetch has a builder get a backlog from one other, whose segments have so many items. It returns what each want was for.
func fetch(t *testing.T, backlog []set.Name, items func(set.Name) int) (wants [][]*set.Segment) {
	b := newBuilder(0)
	b.Have(b.link(1), have(backlog...))
	for left := len(backlog); left > 0; b.wake() {
		if b.ask(); b.now > 100*set.DefaultTick {
			t.Fatalf("%d cells were never asked for", left)
		}
		for _, sent := range take[*wire.Want](b) {
			var want []*set.Segment
			for _, row := range sent.Message.(*wire.Want).Rows {
				for origin := range row.Origins.All() {
					s := network.Segment(row.Tick, origin, make([]int, items(row.Cell(origin)))...)
					b.prove(s)
					want, left = append(want, s), left-1
				}
			}
			wants = append(wants, want)
		}
	}
	return wants
}

func TestABacklogIsAskedForFromTheOldestAndByWeight(t *testing.T) {
	backlog := column(0, 100, 80)
	for items, most := range map[int]int{1: 2, 500: 10} {
		wants := fetch(t, backlog, func(set.Name) int { return items })
		if !slices.EqualFunc(slices.Concat(wants...), backlog, func(s *set.Segment, name set.Name) bool { return s.Name() == name }) {
			t.Errorf("segments of %d items were not asked for from the oldest", items)
		}
		if len(wants) > most {
			t.Errorf("segments of %d items took %d wants, and may take %d", items, len(wants), most)
		}
		for _, want := range wants {
			if weight := (len(want) - 1) * wire.Weight(want[0]); weight > 2*backfill.PatchBytes(network.Genesis) {
				t.Errorf("one want was for over %d bytes, which can't come in time", weight)
			}
		}
	}
}

// The hostile origins have older rows and younger ones, and a segment of each is more than a want has room for.
func TestASmallBacklogWaitsForNoLargeOnes(t *testing.T) {
	const honest = relays - 1
	backlog := column(honest, 96, 6)
	youngest := backlog[5]
	for origin := range honest {
		backlog = append(backlog, column(origin, 100, 14)...)
	}
	got := slices.Concat(fetch(t, backlog, func(name set.Name) int {
		if name.Origin == honest {
			return 100
		}
		return 2000
	})...)
	if before := slices.IndexFunc(got, func(s *set.Segment) bool { return s.Name() == youngest }); before > len(backlog)/3 {
		t.Errorf("the small backlog's last segment came after %d of %d", before, len(backlog))
	}
}

// A message may name any origin of the largest shard, in any shard.
func TestOnlyTheCellsOfSeatsAreAskedFor(t *testing.T) {
	g := network.With(func(g *genesis.Genesis) { g.Shards = 3 }).Genesis
	const origin = relays / 3 // which one shard lacks
	for _, age := range []set.Tick{3, 100} {
		for shard := range g.ShardCount() {
			b := newBuilderOf(g, 0)
			b.hear(b.link(1), have(set.Name{Tick: fixture.Tick - age, Shard: shard, Origin: origin}))
			if asked := len(take[*wire.Want](b)) > 0; asked != (origin < g.ShardSize(shard)) {
				t.Errorf("origin %d of a shard of %d, %d ticks old: asked is %v", origin, g.ShardSize(shard), age, asked)
			}
		}
	}
}

// A want goes by the weights of the segments that came before, which here differ from row to row.
func TestTheSameBacklogIsAlwaysAskedForInTheSameWants(t *testing.T) {
	sizes := func() (sizes []int) {
		for _, want := range fetch(t, column(0, 100, 80), func(name set.Name) int { return 1 + int(name.Tick%7)*200 }) {
			sizes = append(sizes, len(want))
		}
		return sizes
	}
	first := sizes()
	for range 5 {
		if again := sizes(); !slices.Equal(again, first) {
			t.Fatalf("the wants were for %v cells, and then for %v", first, again)
		}
	}
}
