package fold

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
)

// A prefold joins peers' proofs into one, ahead of the fold of the aggregate. That fold then has one input for them all.
//
// Invariant: nothing waits for a prefold. The covers are kept until the aggregate has their cells, so one that is late or unused loses nothing.
type prefold struct {
	running bool
	began   time.Duration
	result  *Whole // for the next fold of the aggregate, or nil
}

// Prefolded is the outcome of a prefold. It is for Folder.Prefolded.
type Prefolded struct{ aggregate proof.Aggregate }

// Prefold returns the task that joins up to plan.Most claims and covers, or nil if one of them would do as well.
func (f *Folder) Prefold(now time.Duration, plan Plan) *core.Task {
	if f.Prefolding() {
		return nil
	}
	var wanted []wire.Cells
	for r, last := range f.rows() {
		if !r.Live.Within(last.Origins()) && plan.Rewrites(r.ID) {
			wanted = append(wanted, wire.Cells{RowID: r.ID, Origins: r.Live.Minus(last.Origins())})
		}
	}
	g := f.begin(wanted)
	if f.gather(g, plan.Claims, plan.Usual, plan.Most, f.turns); len(g.Inputs) < 2 {
		return nil
	}
	f.prefold = prefold{running: true, began: now}
	return new(f.reached(g, wanted).Task(core.LaneSpare, plan.Cutoff, func(a proof.Aggregate) core.Event { return Prefolded{a} }))
}

// Prefolding reports whether a prefold is running, or waits for the next fold of the aggregate.
func (f *Folder) Prefolding() bool { return f.prefold.running || f.prefold.result != nil }

// Prefolded takes a prefold's outcome, and returns how long it took.
func (f *Folder) Prefolded(now time.Duration, e Prefolded) time.Duration {
	f.prefold.running, f.prefold.result = false, &Whole{Aggregate: e.aggregate}
	return now - f.prefold.began
}

// takePrefold counts the inputs that it has added to a fold of the aggregate.
func (f *Folder) takePrefold(g *Gathering) int {
	if f.prefold.result == nil {
		return 0
	}
	c := &candidate{Claim: f.prefold.result}
	for _, l := range g.lacks {
		c.add(l, c.Origins(l.row.ID))
	}
	if f.prefold.result = nil; !g.take(c) {
		return 0
	}
	return 1
}
