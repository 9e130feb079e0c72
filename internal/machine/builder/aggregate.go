package builder

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// By settledAge any feed has nearly all of a row, even where busy machines slow the mesh, so one proof for each shard takes the place of all the exports that brought it.
	settledAge set.Ticks = 4
	// A shard's turn comes every foldEvery ticks. Unless covers are piling up, a fold has at most lazyInputs.
	foldEvery, lazyInputs = 4, 16
	// Once the feeds have been no help, they are not counted on for unaidedFolds. Each new try leaves a tick or two of exports unfolded.
	unaidedFolds = 4 * foldEvery
	// leastWitnesses is for a network of few shards, in which one feed seldom has all that is live here.
	leastWitnesses = 4
	// foldCells bounds the old cells that one fold opens and hashes again.
	foldCells = 10_000
	// Every recapEvery ticks, a builder is asked for one proof in place of leastRecap or more.
	recapEvery, leastRecap = 6, 3
)

// aggregation is when the builder's own aggregate is next folded.
type aggregation struct {
	foldedAt     uint64
	folds        int
	unaidedUntil int // in folds
}

// aggregate folds what is live into the builder's aggregate. The tick's own step has enough to do, so this is for a later one.
//
// With no exports, other builders often ask for what is young, and should find it there. With them, only old covers
// need to be let go. Then the shards take turns, so that one feed's proof serves for several rows and no step has them all.
func (b *Builder) aggregate() {
	folder, left := b.mesh.Folder(), set.Ticks(0.8)
	if b.schedule.aligned { // until its cut, the export needs the cores
		left = 0.3
	}
	if b.mesh.Ticks() == b.foldedAt || b.mesh.UntilTick() > b.cfg.Genesis.Tick().Of(left) || folder.Folding() {
		return
	}
	b.foldedAt, b.folds = b.mesh.Ticks(), b.folds+1
	rationed := folder.Ration(foldCells, nil, func(r *pool.Row, _, _ set.Bitmap) int {
		if b.mesh.Pool().Fresh(r.ID) {
			return 0
		}
		return r.Live.Len()
	})
	plan := fold.Plan{Usual: max(leastWitnesses, len(b.shards)), Most: b.mesh.InputBudget() - 1, Rewrites: rationed}
	if b.exports() {
		if b.lagging() {
			b.unaidedUntil = b.folds + unaidedFolds
		}
		unaided := b.folds < b.unaidedUntil && b.relief.shed == 0
		if !unaided && !b.exchange.pressing && !folder.Crowded() || b.relief.shed > 0 {
			plan.Most = min(plan.Most, lazyInputs)
		}
		plan.Usual, plan.Rewrites = plan.Most, func(id set.RowID) bool {
			begun := folder.Aggregate().Set.Row(id) != nil || !b.mesh.Pool().Fresh(id)
			return (unaided || id.Shard%foldEvery == b.folds%foldEvery || begun) && b.backfill.Older(id, settledAge) && rationed(id)
		}
	}
	b.mesh.Fold(plan)
	b.exchange.pressing = false
}

// lagging reports whether the aggregate lacks more of the fresh rows that it has begun than a hostile tenth could fill. Then the feeds
// are no help, and to keep proposals whole it must take each export, once and for all shards.
// A row's settled cells count too: what a block leaves of it is mostly hostile relays'.
func (b *Builder) lagging() bool {
	known, lacking := 0, 0
	for _, r := range slices.Backward(b.mesh.Aggregate().Set.Rows()) {
		if !b.mesh.Pool().Fresh(r.ID()) {
			break
		}
		row := b.mesh.Pool().Find(r.ID())
		known, lacking = known+row.Known.Len(), lacking+row.Live.Len()-row.Live.Common(r.Origins())
	}
	return 8*lacking > known
}

// askRecaps has each other builder in turn prove again, all at once, what only its own exports have. A hostile
// relay can put one such cell in every export, and to fold them all would be 39 inputs a tick at each builder.
// All ask the same one in the same tick, so that they share a patch.
func (b *Builder) askRecaps() {
	for _, p := range b.builders((*peers.Peer).Live) {
		if (int(b.mesh.Row())+p.Node)%recapEvery != 0 {
			continue
		}
		cells, covers := b.mesh.Folder().Leftovers(p.Node, foldEvery, sharedBytes/recapEvery/2)
		if want := (&wire.Want{Rows: cells[:min(len(cells), smallWant)]}); covers >= leastRecap && wire.Split(want).Set <= p.Room() {
			p.Send(want)
		}
	}
}
