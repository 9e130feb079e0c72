package audit

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// The bounds on a recovery. Each runs from the end of the faults.
const (
	newBatchWithin = 15 * second // and a block interval
	backlogWithin  = 45 * second
	// recoveringInterval is the longest block interval for which they hold.
	recoveringInterval = 10 * second
)

const (
	newBatchLate = "no new batch was final within 15 s and a block interval"
	backlogLate  = "an item from before a fault's end was not final within 45 s"
	// These two fail a run on any machines.
	chainStayedDown = "no new batch was final for 45 s after a fault"
	backlogExpired  = "an item expired that had 45 s to live at a fault's end"
)

// Recovered is what followed the end of some faults, until the next began. Its times are in seconds from that end,
// and Infinite for what was not seen.
type Recovered struct {
	FromS float64 `json:"from_s"`
	// Unjudged says why the bounds don't apply, if they don't.
	Unjudged    string  `json:"unjudged,omitempty"`
	ReadyS      float64 `json:"all_ready_s"`
	FirstFinalS float64 `json:"first_new_final_s"`
	LongestGapS float64 `json:"longest_later_gap_s"`
	// Backlog counts the earlier items that were not final, and had 45 s to live.
	Backlog       int     `json:"backlog"`
	BacklogFinalS float64 `json:"backlog_final_s"`
	Expired       int     `json:"backlog_expired"`
}

// A respite lasts from the end of some overlapping faults until the next fault.
type respite struct {
	span
	began record.Time // the first of those faults
}

// respites goes by the plan alone. A fault that is never undone delays none, and ends one only if the bounds then cease to apply.
func (w *world) respites() (list []respite) {
	var troubles spans
	for _, o := range w.faults {
		if o.Until != scenario.Never {
			troubles = append(troubles, spanOf(o, noExcuse))
		}
	}
	for _, s := range troubles.sorted() {
		if last := len(list) - 1; last >= 0 && s.from <= list[last].from {
			list[last].from = max(list[last].from, s.until)
		} else {
			list = append(list, respite{span{from: s.until, until: never}, s.from})
		}
	}
	for i := range list {
		for _, o := range w.faults {
			if from := record.At(o.From); from > list[i].from && (o.Until != scenario.Never || !recoveredFrom(o.Kind)) {
				list[i].until = min(list[i].until, from)
			}
		}
		for _, e := range w.epochs {
			if _, side := w.mainSide(e.from); e.from > list[i].from && side == nowhere {
				list[i].until = min(list[i].until, e.from)
			}
		}
	}
	return list
}

func recoveredFrom(kind scenario.FaultKind) bool {
	return slices.Contains([]scenario.FaultKind{scenario.Kill, scenario.PowerLoss, scenario.Pause, scenario.Partition, scenario.OneWay, scenario.Delay}, kind)
}

// mainSide is the side that lacks under a third of the builders and at most a third of the relays at some time, or nowhere.
func (w *world) mainSide(at record.Time) (e *epoch, side int) {
	e = &w.epochs[slices.IndexFunc(w.epochs, func(e epoch) bool { return at < e.until })]
	relays, builders := e.side[:w.plan.Network.Relays], e.side[w.plan.Network.Relays:]
	lacks := func(side int, sides []int) (others int) {
		for _, s := range sides {
			if s != side {
				others++
			}
		}
		return others
	}
	for _, side := range builders {
		if side != nowhere && 3*lacks(side, builders) < len(builders) && 3*lacks(side, relays) <= len(relays) {
			return e, side
		}
	}
	return e, nowhere
}

// unjudged says why the bounds on a recovery don't cover a respite.
func (a *audit) unjudged(r respite) string {
	if record.At(a.plan.Network.BlockInterval.Duration) > recoveringInterval {
		return "blocks are over 10 s apart"
	}
	for _, o := range a.world.faults {
		switch from := record.At(o.From); {
		case from > r.from:
		case o.Kind == scenario.Wipe || o.Kind == scenario.Rollback:
			if a.newFinals(after(record.At(o.Until), readyWithin), r.began) == nil {
				return "disks were lost, and the chain had not gone on since"
			}
		case record.At(o.Until) >= r.began && !recoveredFrom(o.Kind) && o.Kind != scenario.Line:
			return "they don't cover the fault " + string(o.Kind)
		}
	}
	if _, side := a.world.mainSide(r.from); side == nowhere {
		return "too many builders or relays stay away"
	}
	return ""
}

// checkRecoveries checks that the chain comes back after each fault, and that what waited for it becomes final.
// A builder that is slow to be ready excuses nothing here: that is how a network fails to recover.
func (a *audit) checkRecoveries() {
	if !a.plan.Network.HasChain() {
		return
	}
	for _, r := range a.world.respites() {
		if r.until = min(r.until, a.seen.Machine.End); r.from >= r.until {
			continue
		}
		figures, found := Recovered{FromS: r.from.Duration().Seconds(), Unjudged: a.unjudged(r), ReadyS: r.seconds(a.allReady(r))}, &a.found
		if figures.Unjudged != "" {
			found = new(findings)
		}
		backlog := a.backlogAt(r)
		extra := a.timeOnThinnestLine(r, len(backlog))
		a.checkNewBatches(r, extra, &figures, found)
		a.checkBacklog(r, extra, backlog, &figures, found)
		a.result.Recoveries = append(a.result.Recoveries, figures)
	}
}

func (r respite) seconds(at record.Time) float64 {
	if at == never {
		return Infinite
	}
	return (at - r.from).Duration().Seconds()
}

// allReady is when the last of the honest nodes that were starting had returned. Promise 3 judges that.
func (a *audit) allReady(r respite) record.Time {
	last := r.from
	for _, life := range a.seen.Lives {
		if life.Started < r.until && life.Ended >= r.until && a.world.nodes[life.Node].hostile == never {
			last = max(last, life.Ready)
		}
	}
	return last
}

// backlogAt lists the items that a respite owes: an honest relay had accepted them, and they had 45 s to live.
// Unless they were replicated, that relay stays on the main side.
func (a *audit) backlogAt(r respite) (items []int32) {
	epoch, side := a.world.mainSide(min(r.from+backlogWithin, r.until) - 1)
	owed := func(s send) bool {
		return s.outcome == record.Accepted && s.answered <= r.from && a.world.nodes[s.relay].hostile == never && (s.replicated() || epoch.side[s.relay] == side)
	}
	for i := range a.ledger.items {
		e := &a.ledger.items[i]
		if e.defect == scenario.Valid && e.witnessed > r.from && e.expiry >= r.from+backlogWithin && slices.ContainsFunc(a.ledger.sendsOf(e), owed) {
			items = append(items, int32(i))
		}
	}
	return items
}

// timeOnThinnestLine is what a backlog's bytes need on the capped lines of a respite.
func (a *audit) timeOnThinnestLine(r respite, items int) record.Time {
	thinnest := math.Inf(1)
	for o := range a.plan.OutagesOf(scenario.Line) {
		if o.ActiveAt(r.from.Duration()) {
			thinnest = min(thinnest, cmp.Or(o.Line.Down, thinnest), cmp.Or(o.Line.Up, thinnest))
		}
	}
	return record.Time(float64(second) * float64(items) * meanItemBytes / thinnest)
}

// newFinals lists, in order, when the batches that were both proposed and final between two times became so.
func (a *audit) newFinals(from, until record.Time) (finals []record.Time) {
	dates := earliestFinal(a.seen.Batches, func(b record.Batch) record.Time { return b.Timestamp })
	for height, at := range firstWitnessed(a.seen.Batches) {
		if dates[height] >= from && at <= until {
			finals = append(finals, at)
		}
	}
	slices.Sort(finals)
	return finals
}

func (a *audit) checkNewBatches(r respite, extra record.Time, figures *Recovered, found *findings) {
	finals := a.newFinals(r.from, r.until)
	figures.FirstFinalS = r.seconds(append(finals, never)[0])
	since, bound := r.from, newBatchWithin+record.At(a.plan.Network.BlockInterval.Duration)+extra
	for i, at := range append(finals, r.until) {
		gap := at - since
		if i > 0 {
			figures.LongestGapS = max(figures.LongestGapS, gap.Duration().Seconds())
		}
		if gap > bound {
			what := newBatchLate
			if gap >= backlogWithin+extra {
				what = chainStayedDown
			}
			found.add(Recovery, what, "none from %v to %v; the faults ended at %v", since, at, r.from).by(a.ticks(gap - bound))
		}
		since = at
	}
}

// checkBacklog judges no item whose time had not run out when the respite did.
func (a *audit) checkBacklog(r respite, extra record.Time, backlog []int32, figures *Recovered, found *findings) {
	last, due := r.from, r.from+backlogWithin+extra
	for _, item := range backlog {
		e := &a.ledger.items[item]
		last = max(last, e.witnessed)
		if a.expired(e) {
			figures.Expired++
		}
		switch {
		case due > r.until || e.witnessed <= due:
		case a.expired(e) && e.expiry >= due:
			found.add(Recovery, backlogExpired, "item %d, at %v; the faults ended at %v", item, e.expiry, r.from)
		case e.expiry >= due:
			found.add(Recovery, backlogLate, "item %d was final at %v; the faults ended at %v", item, e.witnessed, r.from).by(a.ticks(min(e.witnessed, a.seen.Machine.End) - due))
		}
	}
	figures.Backlog, figures.BacklogFinalS = len(backlog), r.seconds(last)
}
