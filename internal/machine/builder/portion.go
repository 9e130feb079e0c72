package builder

import (
	"math/bits"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/set"
)

// The will goes through its whole estate in every tick, and in a halt nearly all of the pool could belong there. So it is given a portion of each kind.
//
// Invariant: each origin has an equal part of a portion. One that has no more segments than that is always there, whatever the others have.
// The others' segments take turns. The turns go by the time, so that builders ask each other about the same ones.

// A portion is about how many segments it has. It has at least one of each origin.
type portion int

const (
	// rivalsPortion is for equivocators. A hostile tenth of 4,000 relays fill it only after 20 s without a block.
	rivalsPortion portion = 8 * bequest.MaxListed
	// questionsPortion is for segments that the builder only asks the others about.
	questionsPortion portion = 2 * bequest.MaxListed
)

// pick returns in order those of some live segments whose turn it is.
func (size portion) pick(p *pool.Pool, now set.Tick, of func(*pool.Row) set.Bitmap) (segments []*set.Segment) {
	var cells []wire.Cells
	total := 0
	for _, r := range p.Rows() {
		if origins := of(r); origins.Common(r.Live) > 0 {
			cells, total = append(cells, wire.Cells{RowID: r.ID, Origins: origins.And(r.Live)}), total+origins.Common(r.Live)
		}
	}
	if total > int(size) {
		size.narrow(cells, now)
	}
	for _, row := range cells {
		segments = append(segments, p.Find(row.RowID).Pick(row.Origins)...)
	}
	return segments
}

// narrow leaves each origin its part of some cells. It begins at a row that moves on by a part in each turn, and goes round.
func (size portion) narrow(cells []wire.Cells, now set.Tick) {
	type origins struct {
		wanting set.Bitmap
		had     []int
	}
	shards, count := map[int]*origins{}, 0
	for _, row := range cells {
		if shards[row.Shard] == nil {
			shards[row.Shard] = new(origins)
		}
		if s := shards[row.Shard]; !row.Origins.Within(s.wanting) {
			count += row.Origins.Len() - row.Origins.Common(s.wanting)
			s.wanting = s.wanting.Or(row.Origins)
		}
	}
	for _, s := range shards {
		s.had = make([]int, s.wanting.End())
	}
	part := 1 << (bits.Len(uint(max(1, int(size)/count))) - 1) // a power of two, so that it seldom changes
	turn := now / set.Tick(bequest.TicksToList(int(size)))
	from := now - set.Tick(uint64(now-turn*set.Tick(part))%wire.MaxRows)
	first, _ := slices.BinarySearchFunc(cells, set.RowID{Tick: from}, func(c wire.Cells, id set.RowID) int { return c.Compare(id) })
	for i := range cells {
		row := &cells[(first+i)%len(cells)]
		s := shards[row.Shard]
		row.Origins = row.Origins.And(s.wanting)
		for origin := range row.Origins.All() {
			if s.had[origin]++; s.had[origin] == part {
				s.wanting.Remove(origin)
			}
		}
	}
}
