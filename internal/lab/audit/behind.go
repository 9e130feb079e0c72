package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/witness"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

// A relay is behind once no batch has become final within its reach, or an item of its own has been pending, for behindAfter
// and two block intervals. If the scenario caused that lag, it may refuse until excusedAfterLag after the lag, and at most excusedAfterFault after the fault.
const (
	behindAfter       = 30 * second
	excusedAfterLag   = 10 * second
	excusedAfterFault = 55 * second
)

// refusedBehind reports whether a submission got the refusal that a backlog excuses.
func (w *world) refusedBehind(s *send) bool {
	return s.outcome == record.Refused && s.code == core.CodePoolFull && w.nodes[s.relay].behind.touch(s.sent, s.answered)
}

// backlogCredit tallies the valid items that some relays never accepted, and whose first tries got that refusal.
// In a second with more than the rating, they count only for their share of it: the rest would have been refused anyway.
func (a *audit) backlogCredit(among func(relay int) bool) tally {
	offered, credit := map[record.Time]float64{}, a.newTally()
	var lost []*entry
	for i := range a.ledger.items {
		if e, s := &a.ledger.items[i], &a.ledger.sends[a.ledger.items[i].first]; e.defect == scenario.Valid && among(int(s.relay)) {
			if offered[e.intended/second]++; a.world.refusedBehind(s) && a.ledger.acknowledged(e) == never {
				lost = append(lost, e)
			}
		}
	}
	for _, e := range lost {
		credit.add(e.intended, min(1, a.rating(e.intended)/offered[e.intended/second]))
	}
	return credit.summed()
}

func (a *audit) itemsLostToBacklog() int {
	return int(a.backlogCredit(func(int) bool { return true }).between(0, never))
}

// findBehind notes when each relay may refuse. It goes by the batches and the answers in the record, and by the plan's faults.
func (a *audit) findBehind() {
	if !a.plan.Network.HasChain() {
		return
	}
	w, patience := a.world, behindAfter+2*record.At(a.plan.Network.BlockInterval.Duration)
	usual := min(patience, patience-behindAfter+stallTicks*a.tick) // the most that an item waits in a chain that goes on
	cutOff, halted := w.findOutOfReach()
	runs := a.faultyRuns(patience / 2)
	for relay, lags := range a.findLags(cutOff, patience) {
		faults := slices.Concat(cutOff[relay], halted[relay], w.shortagesFor(relay), runs).merged()
		for _, lag := range lags.merged() {
			began := lag.from - patience
			by := began + usual // a fault that comes later did not cause the wait, unless it prolongs one that is excused
			for _, fault := range faults {
				if began < fault.until && fault.from < min(by, lag.until) {
					excused := span{from: max(lag.from, fault.from), until: min(after(lag.until, excusedAfterLag), after(fault.until, excusedAfterFault))}
					w.nodes[relay].behind, by = append(w.nodes[relay].behind, excused), max(by, excused.until)
				}
			}
		}
	}
}

// findLags lists, by relay, when it was behind, whatever the cause. A batch that is final while a relay is cut off counts from the cut's end.
func (a *audit) findLags(cutOff []spans, patience record.Time) []spans {
	lags := make([]spans, len(cutOff))
	waited := func(relay int, from, until record.Time) {
		if from+patience < until {
			lags[relay] = lags[relay].extended(span{from: from + patience, until: until})
		}
	}
	witnessed := func(b record.Batch) record.Time { return max(b.Seen, cmp.Or(b.Listed, b.Witnessed, b.Seen)) } // which may be before the load begins
	finals := append(slices.Sorted(maps.Values(earliestFinal(a.seen.Batches, witnessed))), never)
	for relay := range lags {
		var last record.Time
		if lives := a.world.nodes[relay].lives; len(lives) > 0 {
			last = min(0, lives[0].Started)
		}
		for _, final := range finals {
			heard := cutOff[relay].endAt(final)
			waited(relay, last, heard)
			last = heard
		}
	}
	for i := range a.ledger.sends {
		if s := &a.ledger.sends[i]; s.outcome == record.Accepted {
			e := &a.ledger.items[s.item]
			waited(int(s.relay), s.answered, min(e.expiry, cutOff[s.relay].endAt(e.witnessed)))
		}
	}
	return lags
}

// findOutOfReach lists, by relay, when the plan cut it off from a third of the builders, and when it left
// too few nodes at work on its side to make a batch final. A node that is back and slow to be ready is no fault of the plan's.
func (w *world) findOutOfReach() (cutOff, halted []spans) {
	n := w.plan.Network
	cutOff, halted = make([]spans, n.Relays), make([]spans, n.Relays)
	for _, e := range w.epochs {
		running, builders, relays := map[int]int{}, map[int]int{}, map[int]int{} // by side: the builders that run, and the nodes at work
		largest := nowhere
		for i, side := range e.side {
			works := side != nowhere && !w.nodes[i].under(e.from, e.from, scenario.DiskFull)
			if w.plan.IsBuilder(i) {
				running[side]++
			}
			if works && !w.plan.IsBuilder(i) {
				relays[side]++
			} else if works {
				if builders[side]++; builders[side] > builders[largest] {
					largest = side
				}
			}
		}
		for relay, side := range e.side[:n.Relays] {
			if side == nowhere {
				side = largest
			} else if 3*(n.Builders-running[side]-running[nowhere]) >= n.Builders {
				cutOff[relay] = cutOff[relay].extended(span{from: e.from, until: e.until})
			}
			if 3*builders[side] <= 2*n.Builders || relays[side] < witness.Quorum(n.Relays) {
				halted[relay] = halted[relay].extended(span{from: e.from, until: e.until})
			}
		}
	}
	return cutOff, halted
}

// faultyRuns lists the runs of hostile or absent proposers that lasted at least some time. Short ones come all the time, and explain no lag.
// Each such turn may take as long as a chain may stand with nobody away. Whatever is left of a gap is the honest proposers' doing.
func (a *audit) faultyRuns(least record.Time) (runs spans) {
	seats := &genesis.Genesis{Builders: slices.Repeat([]genesis.Member{{MemberKey: item.Hash{1}}}, a.plan.Network.Builders)} // the turns go by seats alone
	decided := firstSeenFinal(a.seen.Batches)
	var last record.Time
	for _, height := range slices.Sorted(maps.Keys(decided)) {
		at := last
		for _, builder := range chain.Turns(roster.New(seats), height) {
			node := a.plan.Network.Relays + builder
			if c := a.plan.Condition(node, at.Duration()); at == decided[height] || !c.Killed && !c.Paused && !a.plan.HostileAt(node, at.Duration()) {
				break
			}
			at = min(decided[height], at+a.longestStall(0))
		}
		if last < at {
			runs = runs.extended(span{from: last, until: at})
		}
		last = decided[height]
	}
	return slices.DeleteFunc(runs, func(run span) bool { return run.until-run.from < least })
}

// extended adds a span. One that begins within the last, or at its end, is joined to it.
func (list spans) extended(s span) spans {
	if last := len(list) - 1; last >= 0 && list[last].from <= s.from && s.from <= list[last].until {
		list[last].until = max(list[last].until, s.until)
		return list
	}
	return append(list, s)
}

// merged returns the same moments in spans that are in order and apart.
func (list spans) merged() (joined spans) {
	for _, s := range list.sorted() {
		joined = joined.extended(s)
	}
	return joined
}

// endAt is the end of the merged span that has some time, or else that time.
func (list spans) endAt(t record.Time) record.Time {
	if i := slices.IndexFunc(list, func(s span) bool { return s.from <= t && t < s.until }); i >= 0 {
		return list[i].until
	}
	return t
}
