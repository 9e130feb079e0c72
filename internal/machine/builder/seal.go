package builder

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// sealInputs is how many feeds' proofs a seal folds beside the builder's own aggregate
	// and one for each shard. What they don't reach waits for the next batch, unless its row is owedTicks old.
	// For those it takes all the inputs that a fold may have.
	sealInputs = 16
	maxQueued  = 8
	// forgetEvery so many seals spaces out a sweep that may visit a million entries. None comes while a
	// clock that is new may yet be set back, and bring the items back to life.
	forgetEvery = 5
	// staleAfter is how late a seal may finish. With the clock's tolerance it
	// keeps a batch's time within two ticks of its sealing, even across a pause.
	staleAfter set.Ticks = 1
)

// sealer seals one batch at a time.
type sealer struct {
	queue        []core.Seal              // the first is being sealed
	spent        map[set.RowID]set.Bitmap // cells that have nothing left to seal
	spentOrphans map[item.Hash]item.Time  // the expiries of such orphans, by digest
	recalledAt   item.Time                // of the newest batch from before a restart
	lastDate     item.Time                // of its last batch

	// sealedItems has each item that has been sealed, since it may come again in another segment. It belongs to
	// the seal that is running, which first adds those of the one before, and takes out those that were not stored.
	sealedItems sealings
	last        []candidate
	unstored    []*batch.Batch
	seals       int
}

func newSealer() sealer {
	return sealer{spent: map[set.RowID]set.Bitmap{}, spentOrphans: map[item.Hash]item.Time{}, sealedItems: sealings{}}
}

type sealings map[item.ID]sealing

type sealing struct {
	expiry  item.Time
	batches int // that have it; several, if the owner has listed it again
}

func (s sealings) add(id item.ID, expiry item.Time, batches int) {
	if batches += s[id].batches; batches > 0 {
		s[id] = sealing{expiry, batches}
	} else {
		delete(s, id)
	}
}

// candidate is an item that a batch could have.
type candidate struct {
	from     *source
	position int
	body     item.Body
}

func (c candidate) id() item.ID { return c.from.ids[c.position] }

// source is a segment that a seal has looked into.
type source struct {
	*set.Segment
	ids  []item.ID
	left int // candidates that the batch doesn't have
}

type sealed struct {
	batch   *batch.Batch
	taken   []candidate
	spent   []*set.Segment
	refusal *core.Refusal
	err     error
}

// Recall tells a builder, before its first step, of a batch that it sealed in an
// earlier run. The newest comes first.
func (b *Builder) Recall(earlier *batch.Batch) {
	b.recalledAt, b.lastDate = max(b.recalledAt, earlier.Time), cmp.Or(b.lastDate, earlier.Time)
	for id, body := range earlier.Items() {
		if body.Expiry() > b.recalledAt {
			b.sealedItems.add(id, body.Expiry(), 1)
		}
	}
}

func (b *Builder) request(e core.Seal) {
	if len(b.queue) >= maxQueued {
		b.mesh.Emit(core.Sealed{Request: e.Request, Refusal: core.Refuse(core.CodeProverBusy, "%d seals are waiting; try again", len(b.queue))})
		return
	}
	if b.queue = append(b.queue, e); len(b.queue) == 1 {
		b.sealNext()
	}
}

// sealNext starts on the first request that can be met, and turns down those before it.
func (b *Builder) sealNext() {
	for len(b.queue) > 0 {
		refusal := b.seal(b.queue[0].Choice)
		if refusal == nil {
			return
		}
		b.finish(nil, refusal)
	}
}

func (b *Builder) finish(sealed *batch.Batch, refusal *core.Refusal) {
	request := b.queue[0].Request
	b.queue = slices.Delete(b.queue, 0, 1)
	if request != 0 || sealed != nil && len(sealed.Parts) > 0 {
		b.mesh.Emit(core.Sealed{Request: request, Batch: sealed, Refusal: refusal})
	}
}

// behindItsLastBatch holds after a clock has gone back. What a builder recalls, it picks by its batches' dates.
//
// Invariant: a batch is dated well before the last only when every item of the earlier ones has really expired.
func (b *Builder) behindItsLastBatch() bool {
	return b.mesh.Time().Add(b.cfg.Genesis.Tick().Of(chain.MaxAge)) < b.lastDate && b.mesh.Kept() < item.MaxLifetime
}

func (b *Builder) seal(choice core.Choice) *core.Refusal {
	if why := cmp.Or(b.mayNotDate(), b.mayNotLeap()); why != "" {
		return core.Refuse(core.CodeNotReady, "this builder is not ready: %s; try again", why)
	}
	if b.behindItsLastBatch() {
		return core.Refuse(core.CodeNotReady, "this builder's clock is behind the time of its last batch, so it can't tell what it has sealed; try again")
	}
	if len(b.unstored) > 0 {
		clear(b.spent)
		clear(b.spentOrphans)
	}
	live := b.snapshot(func(r *pool.Row) set.Bitmap {
		if len(choice.IDs) > 0 {
			return r.Live
		}
		return r.Live.Minus(b.spent[r.ID])
	})
	gathering, now := b.gather(live, 1), b.mesh.Time()
	orphans := b.sealable(choice, b.orphanProofs(gathering))
	draft := batch.Batch{
		Network: b.cfg.Network,
		Builder: b.cfg.Self - len(b.cfg.Genesis.Relays),
		Time:    now.Add(b.mesh.FoldTime(len(gathering.Inputs))), // when the fold should end
	}
	b.seals++
	sealedItems, last, unstored, sweep := b.sealedItems, b.last, b.unstored, b.seals%forgetEvery == 0 && b.mesh.Kept() >= item.MaxLifetime
	b.last, b.unstored = nil, nil
	b.mesh.Emit(core.Task{Lane: core.LaneSpare, Run: func(system proof.System) core.Event {
		for _, c := range last {
			sealedItems.add(c.id(), c.body.Expiry(), 1)
		}
		for _, u := range unstored {
			for id, body := range u.Items() {
				sealedItems.add(id, body.Expiry(), -1)
			}
		}
		if sweep {
			maps.DeleteFunc(sealedItems, func(_ item.ID, s sealing) bool { return s.expiry <= now })
		}
		result, sources := sealed{batch: &draft}, []*source(nil)
		held, reaches := withOrphans(live, gathering.Reaches, orphans)
		if len(choice.IDs) > 0 {
			result.taken, result.refusal = listed(held, choice, reaches, draft.Time)
		} else {
			result.taken, sources = unsealed(held, sealedItems, reaches, draft.Time)
		}
		if result.refusal == nil {
			result.taken = choose(result.taken, choice, draft.Time)
			result.spent, result.err = spent(sources, result.taken), complete(&draft, result.taken, gathering.Inputs, orphans, system)
		}
		return result
	}})
	return nil
}

// snapshot is some live segments, by rows in order. A task may read it.
type snapshot []snapshotRow

type snapshotRow struct {
	wire.Cells
	segments []*set.Segment
}

// snapshot is of the live cells that pick returns.
func (b *Builder) snapshot(pick func(*pool.Row) set.Bitmap) (live snapshot) {
	for _, r := range b.mesh.Pool().Rows() {
		if origins := pick(r); !origins.Empty() {
			live = append(live, snapshotRow{wire.Cells{RowID: r.ID, Origins: slices.Clone(origins)}, r.Pick(origins)})
		}
	}
	return live
}

// gather chooses the inputs of so many folds.
func (b *Builder) gather(live snapshot, folds int) *fold.Gathering {
	wanted := make([]wire.Cells, len(live))
	for i, r := range live {
		wanted[i] = r.Cells
	}
	folder, claims := b.mesh.Folder(), b.mesh.Claims()
	g := folder.Gather(wanted, claims, folds*min(sealInputs+b.cfg.Genesis.ShardCount(), b.mesh.InputBudget()-1))
	folder.Insist(g, b.mesh.Row()-owedTicks, claims, folds*b.mesh.InputBudget())
	return g
}

func (b *Builder) sealed(e sealed) {
	switch off := b.mesh.Time().Sub(e.batch.Time); {
	case e.refusal != nil:
		b.finish(nil, e.refusal)
	case proof.Failed(e.err):
		b.finish(nil, core.RefuseForProver(e.err))
	case e.err != nil: // the inputs were verified, and reach every segment
		panic(fmt.Sprint("builder: sealing failed: ", e.err))
	case off.Abs() > b.cfg.Genesis.Tick().Of(staleAfter) || !b.mesh.Clock().Trusted():
		b.finish(nil, core.Refuse(core.CodeProverBusy, "the seal ended %v from the batch's time; try again", off))
	default:
		b.last, b.lastDate = e.taken, e.batch.Time
		b.markSpent(e.spent)
		b.finish(e.batch, nil)
	}
	b.sealNext()
}

func (b *Builder) markSpent(segments []*set.Segment) {
	maps.DeleteFunc(b.spent, func(id set.RowID, _ set.Bitmap) bool { return b.mesh.Pool().Find(id).Live.Empty() })
	maps.DeleteFunc(b.spentOrphans, func(_ item.Hash, expiry item.Time) bool { return expiry <= b.mesh.Time() })
	for _, s := range segments {
		name := s.Name()
		if !b.isLive(s) {
			b.spentOrphans[s.Digest()] = s.Expiry()
			continue
		}
		origins := b.spent[name.Row()]
		origins.Add(name.Origin)
		b.spent[name.Row()] = origins
	}
}
