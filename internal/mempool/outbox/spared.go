package outbox

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// A busy relay carries some items without having logged them.
//
// Invariant: until the disk has such an item, the outbox has a proof of it that the log could take: its client's, or a bundle's.

// writes is what the outbox itself has sent to the log, or may have to.
type writes struct {
	relogged map[uint64]uint64    // by the Seq of a late item's new record, until that is synced: the Seq of its old one
	spared   map[uint64][]item.ID // by Seq, likewise
	closed   []run                // the spared parts of segments, until a checkpoint has those
	folds    uint64               // see HurriedFolds
}

// HurriedFolds counts the folds that a checkpoint should follow at once. They have had spared items, whose clients wait for it.
// Or they have had so many from the log that a restart could send no more in a tick, and would take a tick for each that the log still had.
func (o *Outbox) HurriedFolds() uint64 { return o.writes.folds }

// LogSpared implements ingress.Outbox. A run's record has the Seq of its first spared item. All of a run is folded together, so no checkpoint comes between them.
func (o *Outbox) LogSpared(through uint64) {
	for _, runs := range [][]run{o.writes.closed, o.waiting, o.early} {
		for i := range runs {
			if w := &runs[i]; w.spared != 0 && w.spared <= through {
				o.logRun(w)
			}
		}
	}
}

func (o *Outbox) logRun(w *run) {
	switch {
	case w.job != nil:
		for i := range w.job.inputs {
			o.logRun(&w.job.inputs[i])
		}
	case w.spared != 0 && o.status.Unsaved(w.IDs):
		if o.writes.spared == nil {
			o.writes.spared = make(map[uint64][]item.ID)
		}
		o.writes.spared[w.spared] = w.IDs
		o.mesh.Emit(core.Log{Seq: w.spared, Bodies: w.bodies, Proof: w.Proof, Follows: o.Followed()})
	}
	w.spared = 0
}

// loggedSpared ends such a write. If that has failed, the items wait for a checkpoint.
func (o *Outbox) loggedSpared(e core.Logged) {
	if ids := o.writes.spared[e.Seq]; ids != nil && e.Err == nil {
		o.status.Saved(ids)
	}
	delete(o.writes.spared, e.Seq)
}

// keepSpared is for the runs of a segment that is being closed.
func (o *Outbox) keepSpared(runs []run) {
	for _, w := range runs {
		if w.spared != 0 {
			o.writes.closed = append(o.writes.closed, w)
		}
	}
}

// dropSaved is for each tick.
func (o *Outbox) dropSaved() {
	o.writes.closed = slices.DeleteFunc(o.writes.closed, func(w run) bool { return w.spared == 0 || !o.status.Unsaved(w.IDs) })
}
