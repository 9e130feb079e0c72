package builder

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// PassedOver returns a test of whether the builder holds a segment that was owed by a date, and that a block lacks. It may run off the loop.
// The builder need not have been told of the block yet.
func (b *Builder) PassedOver(n *chain.Notice, owedBy item.Time) func() bool {
	tick := b.cfg.Genesis.Tick()
	named := map[set.RowID]set.Bitmap{}
	for _, row := range n.Settlement.Rows() {
		named[row.RowID] = row.Origins
	}
	left := b.snapshot(func(r *pool.Row) set.Bitmap {
		if r.ID.Tick > chain.LastOwed(tick, owedBy) {
			return nil
		}
		return r.Live.Minus(named[r.ID])
	})
	left = append(left, snapshotRow{segments: b.orphans.Segments()})
	return func() bool {
		return slices.ContainsFunc(left, func(r snapshotRow) bool {
			return slices.ContainsFunc(r.segments, func(s *set.Segment) bool { return n.PassesOver(s, tick, owedBy) })
		})
	}
}

// Holding returns a way to list the live segments under a block's names, and those orphans that the block has. It may run off the loop.
func (b *Builder) Holding(block *chain.Settlement) func() []*set.Segment {
	held, orphans := make([][]*set.Segment, 0, len(block.Rows())+1), b.orphans.Segments()
	for _, row := range block.Rows() {
		r := b.mesh.Pool().Find(row.RowID)
		held = append(held, r.Pick(r.Live.And(row.Origins)))
	}
	return func() []*set.Segment {
		return slices.Concat(append(held, slices.DeleteFunc(orphans, func(s *set.Segment) bool { return !block.Has(s) }))...)
	}
}
