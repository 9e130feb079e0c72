package hops

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// An export is a proof that a builder sent to others: a tick's, or a patch.
type export struct {
	mark record.Mark
	at   record.Time // when its first copy was queued
	root *record.Task
	// chain has the root, and before each fold the input that was ready last. The earliest is first.
	chain []*record.Task
	// landed is when the last of its new segments was covered, and last is which that was.
	landed record.Time
	last   int
	// full lists, in order, when as many of its folds ran as ever did in an export of this builder's. No other could begin then.
	full []interval
}

type interval struct{ from, until record.Time }

// treeTicks bounds how far back an export's folds are followed. A patch leads back through every aggregate.
const treeTicks = 4

// findRowExports finds the export that each row's feeds aimed at.
func (r *run) findRowExports(n *node) {
	type share struct {
		row    int
		export *export
	}
	counts := map[share]int{}
	n.rowExports = map[int]*export{}
	for s, e := range n.firstExport {
		if e != nil && n.covers[s] != nil && r.direct(n, s) != nil {
			row := r.segments[s].fold.Own.Row()
			if counts[share{row, e}]++; counts[share{row, e}] > counts[share{row, n.rowExports[row]}] {
				n.rowExports[row] = e
			}
		}
	}
}

func (r *run) describeExports(n *node) {
	for s, e := range n.firstExport {
		if e != nil && n.covers[s] != nil && n.covers[s].at > e.landed {
			e.landed, e.last = n.covers[s].at, s
		}
	}
	workers := 0
	for _, e := range n.rowExports {
		for tree := r.tree(n, e); atOnce(tree, workers+1) != nil; {
			workers++
		}
	}
	for _, e := range n.exports {
		tree := r.tree(n, e)
		e.full = atOnce(tree, max(1, workers))
		for fold := e.root; fold != nil && slices.Contains(tree, fold) && !slices.Contains(e.chain, fold); fold = n.lastInput(fold) {
			e.chain = append(e.chain, fold)
		}
		slices.Reverse(e.chain)
	}
}

// tree lists the builder's own folds that went into an export.
func (r *run) tree(n *node, e *export) (folds []*record.Task) {
	if e.root != nil {
		folds = append(folds, e.root)
	}
	for i := 0; i < len(folds); i++ {
		for _, in := range folds[i].Inputs {
			if t := n.tasks[task{in, true}]; t != nil && t.Taken >= e.at-treeTicks*r.tick && !slices.Contains(folds, t) {
				folds = append(folds, t)
			}
		}
	}
	return folds
}

func (n *node) lastInput(fold *record.Task) (last *record.Task) {
	for _, in := range fold.Inputs {
		if t := n.tasks[task{in, true}]; t != nil && (last == nil || t.Taken > last.Taken) {
			last = t
		}
	}
	return last
}

// atOnce lists when so many of some folds were under way, or more.
func atOnce(folds []*record.Task, least int) (times []interval) {
	var begins, ends []record.Time
	for _, t := range folds {
		begins, ends = append(begins, t.Asked), append(ends, t.Taken)
	}
	slices.Sort(begins)
	slices.Sort(ends)
	for i := least - 1; i < len(begins); i++ {
		if end := ends[i-least+1]; begins[i] < end {
			times = append(times, interval{begins[i], end})
		}
	}
	return times
}

// export follows a segment from its covering until its first export left. A missed slot costs as much as that export came after the one aimed at.
func (c *cursor) export(e, aim *export) {
	c.until(missedSlot, min(e.at, c.at+e.at-aim.at))
	for _, fold := range e.chain {
		c.awaitFold(e, fold.Asked)
		c.task(exportFolds, fold)
	}
	c.awaitFold(e, e.at)
}

// awaitFold is for time in which no fold of an export's chain was under way.
func (c *cursor) awaitFold(e *export, until record.Time) {
	idle := func(t record.Time) {
		c.until(otherFeeds, min(t, until, e.landed))
		c.until(cut, min(t, until))
	}
	for _, full := range e.full {
		idle(full.from)
		c.until(exportFolds+forWorker, min(full.until, until))
	}
	idle(until)
}
