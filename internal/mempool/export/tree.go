package export

import (
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// foldTime bounds any one fold.
	foldTime set.Ticks = 0.3
	// Each part is one more input later. Parts of quickPart make about the quickest tree, and a builder with no cores to spare makes a part of thriftyPart at least.
	quickPart, thriftyPart = 4, 8
	// While many proofs are still to come, a part waits for earlyPart of them.
	earlyPart = 6
	// widestPart bounds an aligned builder's folds. To bound them by time would make a slow machine's narrow, and so add to its work.
	widestPart = 16
	// keptCores are left to an aligned builder's loop and checks, unless it would have under two for its export.
	keptCores = 1
)

// tree is the folds of the export that is being filled. Inputs are folded into parts as they come, and the root joins what is left at the cut.
type tree struct {
	workers int // that may make parts at once

	parts   []proof.Aggregate // that are proven
	running int               // parts
	late    int               // inputs that may yet be taken, once the cut is made
}

func newTree(cores int, aligned bool) tree {
	if aligned {
		return tree{workers: max(cores-keptCores, min(cores, 2))}
	}
	return tree{workers: max(1, cores/2)}
}

// advance begins whatever folds are due.
func (x *Exporter) advance() {
	x.endRides()
	most := widestPart
	if !x.aligned {
		most = x.owner.Within(x.g.Tick().Of(foldTime))
	}
	now := x.owner.Steady()
	if x.stage == due && x.cut.make(now, now-x.tickAt) {
		if x.late = most; x.aligned {
			x.late = x.ready() + latePlaces
		}
		x.stage = closing
	}
	for x.running < x.workers {
		width := x.width(most)
		if width == 0 {
			break
		}
		x.running++
		x.owner.Emit(x.gather(width).Task(core.LaneSpare, x.owner.Time(), func(a proof.Aggregate) core.Event { return Proven{a, nil, now, width} }))
	}
	if x.stage == closing && x.running == 0 && !x.joining {
		x.join(most)
	}
}

// width is how many inputs a part that is begun now should have, or 0 if it is better to wait.
func (x *Exporter) width(most int) int {
	if x.aligned {
		return x.quickWidth()
	}
	// The export waits for the last part, so one is begun when what is waiting would take half of the time that is left.
	feeds := x.ready()
	if x.stage == closing || feeds < min(max(thriftyPart, x.owner.Within(x.owner.UntilTick()/2)), most) {
		return 0
	}
	return min(feeds, most) + min(len(x.parts), 1)
}

// quickWidth is width at a builder that aligns. The feeds' inputs alone keep its workers busy, so only the last parts are narrow.
func (x *Exporter) quickWidth() int {
	inputs, coming := x.ready()+len(x.parts), len(x.cut.coming)
	left := inputs + x.running + coming
	// Each worker takes its share of all that is left, landed or not. So the further behind the builder is, the wider its parts, and the less work they are.
	want := max(quickPart, left/x.workers)
	least := min(want, earlyPart)
	switch {
	case x.stage == open: // these have missed the last cut, and the next is far off
		want, least = max(want, thriftyPart), thriftyPart
	case x.stage == closing && left <= quickPart: // few enough for the root
		return 0
	case left <= 2*quickPart && coming <= 1 && x.owner.Steady() >= x.tickAt+x.cut.first: // so that the last proof finds all the others joined
		least = 2
	}
	if inputs < least {
		return 0
	}
	return min(want, inputs, widestPart)
}

// gather takes so many inputs for a part: feeds' proofs, and then parts. Unless the builder aligns, each part takes in an earlier one, so that there are few to join.
func (x *Exporter) gather(width int) fold.Extract {
	feeds := width
	if !x.aligned {
		feeds -= min(len(x.parts), 1)
	}
	e := x.take(min(feeds, x.ready()))
	for len(e.Inputs) < width && len(x.parts) > 0 {
		e, x.parts = e.Join(fold.All(x.parts[0])), x.parts[1:]
	}
	return e
}

// join begins the root, and with it the next export.
func (x *Exporter) join(most int) {
	e := x.take(min(max(1, most-len(x.parts)), x.ready()))
	for _, part := range x.parts {
		e = e.Join(fold.All(part))
	}
	claims, parts := x.claims, x.parts
	x.parts, x.claims, x.bytes, x.others = nil, nil, 0, 0
	if x.stage = open; x.behind {
		x.stage, x.behind = due, false
	}
	x.relevel()
	x.latecomers.inputs, x.latecomers.bytes = 0, 0
	switch {
	case len(e.Inputs) == 0:
		x.exported(proof.Aggregate{}, nil)
	case len(e.Inputs) == 1 && len(parts) == 1:
		x.exported(parts[0], claims)
	default:
		x.joining = true
		now := x.owner.Steady()
		x.owner.Emit(e.Task(core.LaneTick, x.owner.Time(), func(a proof.Aggregate) core.Event { return Proven{a, claims, now, len(e.Inputs)} }))
	}
}

func (x *Exporter) exported(a proof.Aggregate, madeFrom []fold.Claim) {
	x.joining, x.unfinished = false, x.unfinished-1
	x.owner.Exported(a, madeFrom)
}
