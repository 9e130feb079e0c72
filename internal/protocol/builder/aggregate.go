package builder

import (
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/fold"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/internal/protocol/pool"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// By settledAge any feed has nearly all of a row, so one proof for each shard takes the place of all the exports that brought it.
	settledAge set.Ticks = 2.5
	// foldEvery spreads those inputs over some ticks.
	foldEvery = 4
	// leastWitnesses is for a network of few shards, in which one feed seldom has all that is live here.
	leastWitnesses = 4
	// foldCells bounds the old cells that one fold hashes again, and so its step.
	foldCells = 20_000
	// Every recapEvery ticks, a builder is asked for one proof in place of leastRecap or more.
	recapEvery, leastRecap = 6, 3
)

// aggregation is when the builder's own aggregate is next folded.
type aggregation struct {
	foldedAt uint64
	pressing bool // a fold had to leave rows for the next, or a patch could not reach all that was wanted
}

// aggregate folds what is live into the builder's aggregate, if it is time. With no exports, other builders
// often ask for what is young, and should find it there. With them, only a few old covers need to be let go.
// The tick's own step has enough to do, so this is for a later one.
func (b *Builder) aggregate() {
	lazy, every := b.exports(), uint64(1)
	if lazy && (!b.pressing || b.shed > 0) && !b.mesh.Folder().Crowded() {
		every = foldEvery
	}
	if b.mesh.Ticks()-b.foldedAt < every || b.mesh.UntilTick() > b.cfg.Genesis.Tick().Of(0.8) || b.mesh.Folder().Folding() {
		return
	}
	rationed := b.mesh.Folder().Ration(foldCells, nil, func(r *pool.Row, _, _ set.Bitmap) int {
		if b.mesh.Pool().Fresh(r.ID) {
			return 0
		}
		return r.Live.Len()
	})
	plan := fold.Plan{Usual: max(leastWitnesses, len(b.shards)), Most: b.mesh.InputBudget() - 1, Rewrites: rationed}
	if lazy {
		plan.Usual, plan.Rewrites = plan.Most, func(id set.RowID) bool { return b.backfill.Older(id, settledAge) && rationed(id) }
	}
	b.mesh.Fold(plan)
	b.pressing, b.foldedAt = b.mesh.Folder().Rationed(), b.mesh.Ticks()
}

// askRecaps has each other builder in turn prove again, all at once, what only its own exports have. A hostile
// relay can put one such cell in every export, and to fold them all would be 39 inputs a tick at each builder.
// All ask the same one in the same tick, so that they share a patch.
func (b *Builder) askRecaps() {
	for _, p := range b.builders((*peers.Peer).Live) {
		if (int(b.mesh.Row())+p.Node)%recapEvery != 0 {
			continue
		}
		cells, covers := b.mesh.Folder().Leftovers(p.Node, foldEvery/2, smallWant/4)
		if want := (&wire.Want{Rows: cells[:min(len(cells), smallWant)]}); covers >= leastRecap && wire.Split(want).Set <= p.Room() {
			p.Send(want)
		}
	}
}
