package outbox

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// After the clock is set back, a bundle may be too early for every row for as long as the clock was wrong. Its items' own proofs
// are only in the log, which could not shrink meanwhile. So the bundle is closed at once, under the name of a tick that is yet to
// come, and proven apart. The relay then keeps it in its checkpoint, like any segment that is ahead of its clock.

type closedAhead struct {
	run
	name      set.Name
	aggregate proof.Aggregate
}

// closesAhead reports whether it has begun that for an early run. No bundle needs it whose row is about to come.
func (o *Outbox) closesAhead(w run) bool {
	if len(w.bodies) == 1 || len(w.seqs) == 0 {
		return false
	}
	name := set.Name{Tick: o.firstRow(w), Shard: o.seat.Shard, Origin: o.seat.Origin}
	if name.Tick <= o.mesh.Row()+restartGap || len(w.bodies) > o.mesh.RatedAt(name.Tick).SegmentCeiling() {
		return false
	}
	for o.spanned(name.Tick) {
		name.Tick++
	}
	o.pastRuns = joinSpans(o.pastRuns, []core.Span{{First: name.Tick, Last: name.Tick}})
	fold := proof.Fold{Own: o.sign(name, 0, []proof.Part{w.Part}, w), Cutoff: o.mesh.Aggregate().Cutoff}
	fold.Output, _ = set.Of(fold.Own.Segment) // its origin is in range
	o.mesh.Emit(core.Required(core.LaneSpare, func(system proof.System) (core.Event, error) {
		p, err := system.Fold(fold)
		return closedAhead{w, name, proof.Aggregate{Set: fold.Output, Cutoff: fold.Cutoff, Proof: p}}, err
	}))
	return true
}

// firstRow is the first tick whose row may have all of a run's items.
func (o *Outbox) firstRow(w run) set.Tick {
	last := slices.MaxFunc(w.bodies, func(a, b item.Body) int { return cmp.Compare(a.Expiry(), b.Expiry()) })
	return o.cfg.Genesis.Tick().At(last.Expiry().Add(-item.MaxLifetime)-1) - 1
}

func (o *Outbox) closedAhead(e closedAhead) {
	o.owner.Hold(e.aggregate)
	o.covered(e.run, e.name)
}
