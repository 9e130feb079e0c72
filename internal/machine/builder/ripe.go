package builder

import (
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/set"
)

// A block should have what its voters are likely to have, since they must fetch the rest before they vote.
//
// Invariant: a segment is ripe once its row is ripeTicks old, or once it has been in an export. An export goes to all builders
// at once, and so reaches them before a proposal that is begun after it. Any other segment is taken only if an item in it can't wait for the next block.

// ripeTicks is how old a row must be for the mesh to have brought nearly all of it to every builder.
const ripeTicks = 3

// noteSpread is for an export, this builder's or another's.
func (b *Builder) noteSpread(exported set.Set) {
	for _, r := range exported.Rows() {
		if id := r.ID(); b.mesh.Pool().Fresh(id) && b.mesh.Pool().Current(id) {
			spread := b.shards[id.Shard].spread
			spread[id.Tick] = spread[id.Tick].Or(r.Origins())
		}
	}
}

// unspread weighs those of an export's fresh segments that are live here, and have been in no other export.
func (b *Builder) unspread(exported set.Set) (weight int) {
	for _, r := range exported.Rows() {
		if id, pool := r.ID(), b.mesh.Pool(); pool.Fresh(id) && pool.Current(id) {
			for _, s := range pool.Find(id).Pick(r.Origins().And(pool.Find(id).Live).Minus(b.shards[id.Shard].spread[id.Tick])) {
				weight += wire.Weight(s)
			}
		}
	}
	return weight
}

// exportsArrive reports whether a quorum of the builders are likely to get each export in time.
func (b *Builder) exportsArrive() bool {
	return b.exports() && b.relief.shed == 0 && 1+b.promptPeers() >= chain.Quorum(b.mesh.Roster().Builders())
}

// promptPeers counts the other builders that have time enough, by their own word.
func (b *Builder) promptPeers() int {
	return len(b.builders(func(p *peers.Peer) bool { return p.Live() && !p.Beat.Shedding && !p.Beat.Starved }))
}

// exportedAfter returns the live cells after a tick that have been in an export. None overtakes an earlier one of its origin's.
func (b *Builder) exportedAfter(tick set.Tick) map[set.RowID]set.Bitmap {
	cells, held := map[set.RowID]set.Bitmap{}, make([]set.Bitmap, len(b.shards))
	for _, r := range b.mesh.Pool().Rows() {
		if id := r.ID; id.Tick > tick {
			held[id.Shard] = held[id.Shard].Or(r.Live.Minus(b.shards[id.Shard].spread[id.Tick]))
			cells[id] = r.Live.Minus(held[id.Shard])
		}
	}
	return cells
}

// A harvest is the cells that a proposal may have.
type harvest struct {
	ripe             set.Tick // and all rows before it
	exported, urgent map[set.RowID]set.Bitmap
}

func (h harvest) pick(r *pool.Row) set.Bitmap {
	if r.ID.Tick <= h.ripe {
		return r.Live
	}
	return h.exported[r.ID].Or(h.urgent[r.ID])
}

// isRipe is for a cell that was picked.
func (h harvest) isRipe(name set.Name) bool {
	return name.Tick <= h.ripe || h.exported[name.Row()].Has(name.Origin)
}
