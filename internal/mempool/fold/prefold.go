package fold

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A prefold joins peers' proofs to the aggregate, ahead of the next fold of that. This fold then has one input for them all.
//
// Invariant: nothing waits for a prefold. The covers are kept until the aggregate has their cells, so one that is late or unused loses nothing.
type prefold struct {
	running bool
	result  *Whole // for the next fold of the aggregate, or nil
	whole   bool   // it has all of the aggregate, since no fold has begun after it
}

// Prefolded is the outcome of a prefold. It is for Folder.Prefolded.
type Prefolded struct{ aggregate proof.Aggregate }

// Prefold returns the task that joins up to plan.Most claims and covers to the aggregate, or nil if there are too few to be worth a fold.
func (f *Folder) Prefold(plan Plan) *core.Task {
	if f.Prefolding() || f.folding {
		return nil
	}
	var wanted []wire.Cells
	for r, last := range f.rows() {
		if !r.Live.Within(last.Origins()) && plan.Rewrites(r.ID) {
			wanted = append(wanted, wire.Cells{RowID: r.ID, Origins: r.Live.Minus(last.Origins())})
		}
	}
	g := f.begin(wanted)
	if f.gather(g, plan, f.turns); len(g.Inputs) < 2 {
		return nil
	}
	f.prefold = prefold{running: true, whole: true}
	last, news := f.aggregate.Set, f.reached(g, wanted)
	if len(last.Rows()) > 0 {
		news.Inputs = slices.Insert(news.Inputs, 0, f.input)
	}
	return new(core.Required(core.LaneSpare, func(system proof.System) (_ core.Event, err error) {
		a := proof.Aggregate{Set: widened(last, news.Segments), Cutoff: plan.Cutoff}
		a.Proof, err = system.Fold(proof.Fold{Inputs: news.Inputs, Output: a.Set, Cutoff: a.Cutoff, Leisure: plan.Leisure})
		return Prefolded{a}, err
	}))
}

// widened returns a set with some more segments. It hashes only the rows that change.
func widened(s set.Set, more []*set.Segment) set.Set {
	var rows []*set.Row
	changed := map[set.RowID]bool{}
	for _, segment := range more {
		changed[segment.Name().Row()] = true
	}
	for _, r := range s.Rows() {
		if changed[r.ID()] {
			more = append(slices.Clip(more), r.Segments()...)
		} else {
			rows = append(rows, r)
		}
	}
	rows = append(rows, must(set.Of(more...)).Rows()...)
	slices.SortFunc(rows, func(a, b *set.Row) int { return a.ID().Compare(b.ID()) })
	return must(set.FromRows(rows))
}

// Prefolding reports whether a prefold is running, or waits for the next fold of the aggregate.
func (f *Folder) Prefolding() bool { return f.prefold.running || f.prefold.result != nil }

// Prefolded takes a prefold's outcome. Its time says nothing of the pace, since it gave way to other work.
func (f *Folder) Prefolded(e Prefolded) {
	f.prefold.running, f.prefold.result = false, &Whole{Aggregate: e.aggregate}
}

// takePrefold adds the prefold to a gathering that has just the aggregate's input, if any, and reports whether it did. One that is whole takes that input's place.
func (f *Folder) takePrefold(g *Gathering) bool {
	result, whole := f.prefold.result, f.prefold.whole
	if f.prefold.result, f.prefold.whole = nil, false; result == nil {
		return false
	}
	c := &candidate{Claim: result}
	for _, l := range g.lacks {
		c.add(l, c.Origins(l.row.ID))
	}
	taken := g.take(c)
	if taken && whole {
		g.Inputs = []proof.Input{result.Aggregate.Input()}
	}
	return taken
}
