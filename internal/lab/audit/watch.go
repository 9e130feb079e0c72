package audit

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// Watch tells a run that sees the whole network when it may stop.
type Watch struct {
	ticked
	plan   *scenario.Plan
	ledger *ledger
	within record.Time
}

// NewWatch returns a watch for one run.
func NewWatch(plan *scenario.Plan) *Watch {
	return &Watch{ticked: ticksOf(plan), plan: plan, ledger: newLedger(plan), within: longestClock(plan)}
}

// longestClock is the most that promise 3 allows any of a plan's items.
func longestClock(plan *scenario.Plan) record.Time {
	steals := func(o scenario.Outage) bool { return o.Kind == scenario.Steal }
	if _, shortages := sortFaults(plan); len(shortages) > 0 || slices.ContainsFunc(plan.Outages, steals) {
		return ticksOf(plan).coverInShortage
	}
	return ticksOf(plan).coverWithin
}

// Settled reports whether, at now, every clock of promise 3 has run out and every
// accepted item's fate is known. It becomes true in bounded time, whatever the nodes do.
func (w *Watch) Settled(r *record.Record, now record.Time) bool {
	end := record.At(w.plan.End())
	if w.plan.Resends() { // a try may begin just before the end
		end += 2 * w.replicatedWithin
	}
	answered := 0
	for _, answer := range r.Answers {
		if answer.Try == 0 {
			answered++
		}
	}
	if now < end || answered < w.ledger.planned && now < end+patience {
		return false
	}
	lastStart := max(end, lastFault(w.plan)+w.repairWithin)
	for _, answer := range r.Answers {
		if answer.Outcome == record.Accepted || answer.Taken {
			lastStart = max(lastStart, answer.Answered-answer.Waited)
		}
	}
	for _, life := range r.Lives {
		if life.Ended == never && !w.plan.HostileAt(life.Node, now.Duration()) {
			lastStart = max(lastStart, min(life.Ready, max(life.Started, lastFault(w.plan))+w.repairWithin+readyWithin))
		}
	}
	if now <= lastStart+w.within {
		return false
	}
	if !w.plan.Network.HasChain() {
		return true
	}
	w.ledger.enter(r)
	for i := range w.ledger.items {
		if w.awaitsInclusion(r, int32(i), now) || w.awaitsWallet(int32(i), now) {
			return false
		}
	}
	return true
}

// patience is how long after the plan's end a client may still be waiting for an answer.
const patience = 30 * second

// awaitsInclusion reports whether a batch may yet include an item. One that no builder
// holds by now never will be, and one that has just expired may be in a batch under vote.
func (w *Watch) awaitsInclusion(r *record.Record, item int32, now record.Time) bool {
	e := &w.ledger.items[item]
	return e.included == never && now < e.expiry+finalWithin && w.ledger.acknowledged(e) != never &&
		slices.ContainsFunc(r.Coverage, func(c *record.Coverage) bool { return c.Time(item) != never })
}

// finalWithin is what a working chain is allowed, from sealing a batch to finalizing it.
const finalWithin = 5 * second

// lastFault is when the last fault began or was undone, or the last relay turned.
func lastFault(plan *scenario.Plan) record.Time {
	var last time.Duration
	for _, step := range plan.Steps() {
		last = step.At
	}
	for _, h := range plan.Hostile {
		last = max(last, h.From.Duration)
	}
	return record.At(last)
}

// Horizon is when to stop a run on many machines, none of which sees enough to use
// a Watch: every clock has run out by then, and a working chain has had two more blocks.
func Horizon(plan *scenario.Plan) time.Duration {
	end := max(record.At(plan.End())+ticksOf(plan).replicatedWithin, lastFault(plan)+readyWithin) + longestClock(plan) + ticksOf(plan).tick
	if plan.Network.HasChain() {
		end += 2*record.At(plan.Network.BlockInterval.Duration) + finalWithin
	}
	return end.Duration()
}
