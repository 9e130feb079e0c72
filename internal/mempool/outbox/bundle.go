package outbox

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A busy relay folds its waiting runs into bundles on spare cores, so that the tick's fold has few inputs. journal/gateways.md has the races.
//
// Invariant: only neighbours in the line are bundled, and the bundle keeps their place. So items enter segments in the order of the log.

const (
	// Each bundle is one more input later, so narrow ones waste the prover, and wide ones keep their items from the
	// next segment. A relay with many bundlers fills a wide one quickly, and has the least time to waste.
	usualWidth, gatewayWidth = 8, 16
	// leastWidth is for the last bundles before a closing, if the tick's fold would be full without
	// them; or if it would be without any, and folds take under unhurried times their price.
	leastWidth, unhurried = 4, 1.25
	// A bundle for the next closing is given two thirds of the time until then. Folds that take erratic times their price vary more, so it is then given a third.
	erratic = 2
	// A bundle is at most one part in bundlesPerSegment of the ceiling. Larger ones
	// pack badly, and a relay near its ceiling then never clears a backlog.
	bundlesPerSegment = 6
	// mostGrace still has an aligned relay close before its next tick.
	mostGrace set.Ticks = 0.4
)

// A job is a bundle that is being proven.
type job struct {
	inputs []run
	due    bool // it should end before the next closing
}

type bundled struct {
	job  *job
	part proof.Part
}

// maxBundlers leaves a quarter of the cores to the checks, the clients and the tick's fold.
func (o *Outbox) maxBundlers() int { return max(o.cfg.Cores-max(1, o.cfg.Cores/4), 1) }

// Bundle begins whatever bundles are worth making now.
func (o *Outbox) Bundle() {
	o.setAsideEarly(o.mesh.Row() + 1) // even by a clock that is not confirmed, since one such item holds up its whole bundle
	widest := o.mostParts() + 1
	usual := min(max(usualWidth, o.maxBundlers()), gatewayWidth, widest)
	least, time := usual, o.untilClosing()*2/3
	if o.unfolded.items-o.closedLogged >= widest && o.mesh.Folder().Slowdown() < unhurried || len(o.waiting) >= widest {
		least = min(leastWidth, usual)
	}
	if o.mesh.Folder().Slowdown() >= erratic {
		time /= 2
	}
	if o.mesh.FoldTime(least) <= time {
		widest = min(widest, max(least, o.mesh.Folder().Within(time)))
		o.bundleFrom(0, min(usual, widest), widest)
	} else {
		o.bundleFrom(o.keptForClosing(), usual, widest)
	}
}

// bundleInTime has an aligned relay bundle even a few runs, at the last moment that leaves the time for it. A crowded one would leave them for a later closing otherwise.
func (o *Outbox) bundleInTime() {
	first := len(o.waiting)
	for first > 0 && o.waiting[first-1].job == nil {
		first--
	}
	width := min(len(o.waiting)-first, usualWidth)
	if width < leastWidth || o.bundlers == o.maxBundlers() || !o.prefold.planned && (o.home == nil || !o.crowded()) {
		return
	}
	if spare := o.untilClosing() - o.mesh.FoldTime(width)*3/2; spare > 0 {
		o.mesh.WakeBy(o.mesh.Steady() + spare)
	} else if width = min(width, o.mesh.Folder().Within(o.untilClosing())); width >= leastWidth {
		o.setAsideEarly(o.mesh.Row() + 1)
		o.bundleFrom(0, width, width)
	}
}

// keptForClosing counts the first runs that are better left to a closing which is near.
func (o *Outbox) keptForClosing() (kept int) {
	ahead := 0
	for i, w := range o.waiting[:min(len(o.waiting), o.mostParts())] {
		if w.late() {
			break
		}
		if o.worthWaitingFor(len(w.IDs), 1, ahead) {
			kept = i + 1
		}
		ahead += len(w.IDs)
	}
	return max(kept, 1)
}

// bundleFrom bundles the runs from a place on, the oldest first. The idle bundlers share a backlog, so the
// further behind the relay is, the wider its bundles are, and the less work.
func (o *Outbox) bundleFrom(first, width, widest int) {
	room := o.mesh.Rated().SegmentSubmissions() / min(bundlesPerSegment, o.mostParts())
	for at := first; at < len(o.waiting) && o.bundlers < o.maxBundlers(); at++ {
		n, full := neighbours(o.waiting[at:], room)
		if n >= width {
			o.startBundle(at, min(max(width, n/(o.maxBundlers()-o.bundlers)), widest), first == 0)
		} else if full && (n >= leastWidth || n > 1 && len(o.waiting) > o.mostParts()) {
			o.startBundle(at, n, first == 0)
		}
	}
}

// neighbours counts the first runs that one bundle could have, and reports whether the next has no room there.
func neighbours(runs []run, room int) (n int, full bool) {
	for ; n < len(runs) && runs[n].job == nil; n++ {
		if room -= len(runs[n].IDs); room < 0 {
			return n, true
		}
	}
	return n, false
}

func (o *Outbox) startBundle(at, n int, due bool) {
	j := &job{slices.Clone(o.waiting[at : at+n]), due}
	parts, joined := o.join(j.inputs)
	joined.job = j
	o.waiting = slices.Replace(o.waiting, at, at+n, joined)
	o.bundlers, o.bundling = o.bundlers+1, o.bundling+n
	o.mesh.Emit(core.Required(core.LaneSpare, func(system proof.System) (core.Event, error) {
		part, err := system.Bundle(parts)
		return bundled{j, part}, err
	}))
}

func (o *Outbox) bundled(e bundled) {
	o.bundlers, o.bundling = o.bundlers-1, o.bundling-len(e.job.inputs)
	if i := slices.IndexFunc(o.waiting, func(w run) bool { return w.job == e.job }); i >= 0 {
		o.waiting[i].Part, o.waiting[i].job = e.part, nil
	}
	o.closeInTime()
	o.Bundle()
}

// awaited returns the place of the first bundle that is still being proven, if the items that it holds up are worth a delay of the closing; or else -1.
func (o *Outbox) awaited() int {
	first, ahead, behind := -1, 0, 0
	for i, w := range o.waiting {
		if w.late() {
			break
		}
		if first < 0 && w.job != nil {
			first, ahead, behind = i, behind, 0
		}
		behind += len(w.IDs)
	}
	if first < 0 || first >= o.mostParts() || !o.worthWaitingFor(behind, len(o.waiting[first].job.inputs), ahead) {
		return -1
	}
	return first
}

// grace is how long a closing waits for that bundle: as long as it would take to fold the inputs itself.
func (o *Outbox) grace() time.Duration {
	if i := o.awaited(); i >= 0 {
		return min(o.mesh.FoldTime(len(o.waiting[i].job.inputs)), o.cfg.Genesis.Tick().Of(mostGrace))
	}
	return 0
}

// recall gives up such bundles, and lines their inputs up again.
func (o *Outbox) recall() {
	for i := o.awaited(); i >= 0; i = o.awaited() {
		o.waiting = slices.Replace(o.waiting, i, i+1, o.waiting[i].job.inputs...)
	}
}

// late reports whether a run is in a bundle that was never meant for the next closing.
func (w run) late() bool { return w.job != nil && !w.job.due }

// worthWaitingFor reports whether some items should have so many inputs of the tick's fold. That saves each a tick, and delays all those ahead by the inputs' price.
func (o *Outbox) worthWaitingFor(items, inputs, ahead int) bool {
	price := o.mesh.Folder().Price(inputs) - o.mesh.Folder().Price(0)
	return float64(items)*float64(o.cfg.Genesis.Tick().Length()) >= float64(ahead)*float64(price)
}
