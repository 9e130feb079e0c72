// Package audit checks a run's records against the five promises, the bounds of
// its target, and the scenario's own expectations.
//
// It takes no node's word for anything that would excuse it. Who could reach whom
// is worked out from the scenario's faults, and what was promised from the answers
// that clients got. docs/audit.md says how each sentence of a promise is read,
// and docs/concessions.md lists all that is excused.
package audit

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// The figures in the promises.
const (
	second = record.Second
	never  = record.Never

	readyWithin  = 10 * second // promise 3: from a node's start
	answerWithin = 2 * second  // promise 5
	window       = 10 * second // over which rates are taken
	warmUp       = 10 * second // refusals are not counted before it
)

// ticked has those of them that are in ticks, and so follow the network's.
type ticked struct {
	tick         record.Time
	sealWithin   record.Time // promise 1: a batch's timestamp against true time
	coverWithin  record.Time // promise 3
	repairWithin record.Time // promise 3: to dial a path that a fault took away

	replicatedWithin record.Time // the answer to a request for `replicated`

	rerouteWithin record.Time // in which a link that a fault called for may describe a whole set

	onset           record.Time // pairs accepted this near a shortage's start are counted apart
	coverInShortage record.Time

	lull              record.Time // promise 5: how long the load must be at the rating or below to end an overload
	refusalsEndWithin record.Time
	healsWithin       record.Time // how long after a cut its sides may still each accept the rating
}

func ticksOf(plan *scenario.Plan) ticked {
	tick := record.At(plan.Tick().Length())
	return ticked{
		tick: tick, sealWithin: 2 * tick, coverWithin: 6 * tick, repairWithin: 4 * tick, rerouteWithin: 10 * tick,
		replicatedWithin: max(answerWithin, 4*tick), onset: 6 * tick, coverInShortage: 20 * tick,
		lull: 6 * tick, refusalsEndWithin: 6 * tick, healsWithin: 6 * tick,
	}
}

func (t ticked) ticks(length record.Time) float64 { return float64(length) / float64(t.tick) }

// audit is the state of one Check.
type audit struct {
	ticked
	plan       *scenario.Plan
	seen       *record.Record // all the records as one, which ends when the first of them did
	target     target
	gateways   map[int]int
	world      *world
	ledger     *ledger
	injections []record.Sample
	busyFrom   []record.Time // by relay
	maySpare   func(*send) bool
	// overloads leaves out the submissions that hostile relays turned away, and offered counts them.
	overloads, offered spans

	found  findings
	result *Result
}

// Check audits the records of one run. It returns an error only if they are not
// that; a broken promise, or a missing record, is in the result.
func Check(records []*record.Record) (*Result, error) {
	if len(records) == 0 {
		return nil, errors.New("there is no record to audit")
	}
	plan, err := scenario.Parse(records[0].Run.Scenario)
	if err != nil {
		return nil, fmt.Errorf("the record's scenario: %w", err)
	}
	seen, err := merge(records)
	if err != nil {
		return nil, err
	}
	a := audit{ticked: ticksOf(plan), plan: plan, seen: seen, target: targetOf(plan), gateways: plan.Gateways(), ledger: newLedger(plan)}
	machines := machinesOf(plan, records)
	if err := a.checkNumbers(machines); err != nil {
		return nil, err
	}
	a.ledger.enter(seen)
	a.busyFrom, a.maySpare = a.findBusy(), a.sparable()
	spells := findSpells(plan, machines, seen.Samples)
	result := a.judge(records, machines, spells)
	if !result.Passed() && slices.ContainsFunc(spells, unasked) { // a run that passes with nothing apart is never void
		if whole := a.judge(records, machines, slices.DeleteFunc(slices.Clone(spells), unasked)); whole.Passed() {
			result = whole
		} else {
			result.ShortMachines.Violations = whole.Violations
		}
	}
	for _, s := range spells {
		result.ShortMachines.Machines = append(result.ShortMachines.Machines, s.machine)
	}
	result.ShortMachines.Machines = slices.Compact(slices.Sorted(slices.Values(result.ShortMachines.Machines)))
	return result, nil
}

// judge runs every check, on a copy of the audit, with the excuses that some spells give.
func (a audit) judge(records []*record.Record, machines []machine, spells []spell) *Result {
	a.world = newWorld(a.plan, a.seen, spells)
	a.findBehind()
	a.injections = injections(a.seen.Samples)
	a.overloads, a.offered = a.findOverloads(a.turnedAwayBySecond()), a.findOverloads(nil)
	a.result = a.newResult()

	a.checkLab(records)
	a.checkLives()
	a.checkLapses()
	a.checkProversPaid()
	a.checkBatches()
	a.checkChainGoesOn()
	a.checkBatchesAreServed()
	a.checkRecoveries()
	a.checkAmendments()
	a.checkAnswers()
	a.checkReplicated()
	a.checkStories()
	a.countFates()
	a.countBundles()
	a.checkPairs()
	a.checkBuildersLeft(machines)
	a.checkProofRates()
	a.checkOverloads()
	a.checkFees()
	a.checkTarget()
	a.checkMeters()
	a.checkSetEncoding()
	a.checkLinkCounts()
	a.timeFinals()
	a.checkExpectations()
	a.checkBudget()
	a.checkStandstills(machines)
	a.listAims()
	a.tellHistory()

	a.result.conclude(a.found)
	return a.result
}

func merge(records []*record.Record) (*record.Record, error) {
	all := &record.Record{Run: records[0].Run, Machine: record.Machine{End: never}}
	ends := map[int]record.Time{}
	for _, r := range records {
		if r.Run.StartMs != all.Run.StartMs || r.Run.Mode != all.Run.Mode || !bytes.Equal(r.Run.Scenario, all.Run.Scenario) {
			return nil, fmt.Errorf("the records of machines %d and %d are from different runs", records[0].Machine.Index, r.Machine.Index)
		}
		ends[r.Machine.Index] = max(ends[r.Machine.Index], r.Machine.End)
		all.Answers = append(all.Answers, r.Answers...)
		all.Stories = append(all.Stories, r.Stories...)
		all.Finals = append(all.Finals, r.Finals...)
		all.Lives = append(all.Lives, r.Lives...)
		all.Coverage = append(all.Coverage, r.Coverage...)
		all.SpotChecks = append(all.SpotChecks, r.SpotChecks...)
		all.Batches = append(all.Batches, r.Batches...)
		all.Links = append(all.Links, r.Links...)
		all.Samples = append(all.Samples, r.Samples...)
		all.Lapses = append(all.Lapses, r.Lapses...)
		all.Holdings = append(all.Holdings, r.Holdings...)
		all.Amendments = append(all.Amendments, r.Amendments...)
	}
	for _, end := range ends {
		all.Machine.End = min(all.Machine.End, end)
	}
	return all, nil
}

// checkNumbers makes sure that the records name only the plan's nodes, sends and
// items, so that the checks can index by them.
func (a *audit) checkNumbers(machines []machine) error {
	node := func(n int) bool { return n >= 0 && n < a.plan.Network.Nodes() }
	builder := func(n int) bool { return node(n) && a.plan.IsBuilder(n) }
	send := func(seq int32) bool { return seq >= 0 && int(seq) < len(a.ledger.sends) }
	item := func(n int32) bool { return n >= 0 && int(n) < len(a.ledger.items) }
	return errors.Join(
		every("an answer", a.seen.Answers, func(v record.Answer) bool { return send(v.Seq) && v.Relay >= 0 && int(v.Relay) < a.plan.Network.Relays }),
		every("a story", a.seen.Stories, func(v record.Story) bool { return send(v.Seq) }),
		every("an ending", a.seen.Finals, func(v record.Final) bool { return item(v.Item) }),
		every("a life", a.seen.Lives, func(v record.Life) bool { return node(v.Node) }),
		every("a machine", machines, func(v machine) bool { return every("", v.nodes, node) == nil }),
		every("a coverage", a.seen.Coverage, func(v *record.Coverage) bool { return builder(v.Builder) }),
		every("a spot check", a.seen.SpotChecks, func(v record.SpotCheck) bool { return builder(v.Builder) && item(v.Item) }),
		every("a link", a.seen.Links, func(v record.Link) bool { return node(v.Node) && node(v.Peer) }),
		every("a sample", a.seen.Samples, func(v record.Sample) bool { return node(v.Node) }),
		every("a lapse", a.seen.Lapses, func(v record.Lapse) bool { return builder(v.Builder) }),
		every("a holding", a.seen.Holdings, func(v record.Holding) bool { return node(v.Relay) }),
		every("an amendment", a.seen.Amendments, func(v record.Amendment) bool { return node(v.Node) && every("", v.Seats, node) == nil }),
		every("a batch", a.seen.Batches, func(v record.Batch) bool {
			return builder(v.Builder) && (builder(v.Proposer) || !v.Opened || v.Failure != "") && every("", v.Items, item) == nil
		}),
	)
}

func every[T any](what string, list []T, ok func(T) bool) error {
	if slices.ContainsFunc(list, func(v T) bool { return !ok(v) }) {
		return fmt.Errorf("%s in the records names a node, send or item that the scenario does not have", what)
	}
	return nil
}

// name describes a node as a scenario file would.
func (a *audit) name(node int) string {
	if a.plan.IsBuilder(node) {
		return fmt.Sprint("builder ", node-a.plan.Network.Relays)
	}
	return fmt.Sprint("relay ", node)
}

func (a *audit) checkExpectations() {
	e, r := a.plan.Expect, a.result
	if accepted := r.Accepted - a.itemsLeftUnconfirmed() + a.itemsLostToBacklog(); e.MinAccepted != nil && accepted < *e.MinAccepted {
		a.found.add(Expectations, "min_accepted", "%d accepted or excused, want at least %d", accepted, *e.MinAccepted).by(float64(*e.MinAccepted - accepted))
	}
	if e.MaxRefusedShare != nil && r.RefusedShare > *e.MaxRefusedShare {
		a.found.add(Expectations, "max_refused_share", "%.4f refused, want at most %v", r.RefusedShare, *e.MaxRefusedShare).by(100 * (r.RefusedShare - *e.MaxRefusedShare))
	}
	if most := e.MaxRefusedWithinRating; most != nil && a.refusedWithinRating() > *most {
		a.found.add(Expectations, "max_refused_within_rating", "%.4f refused, want at most %v", a.refusedWithinRating(), *most).by(100 * (a.refusedWithinRating() - *most))
	}
	if e.MaxExpired != nil && r.Expired+r.Undecided-r.Betrayed > *e.MaxExpired {
		a.found.add(Expectations, "max_expired", "%d expired and %d still pending, %d of them at hostile relays; want at most %d others", r.Expired, r.Undecided, r.Betrayed, *e.MaxExpired).
			by(float64(r.Expired + r.Undecided - r.Betrayed - *e.MaxExpired))
	}
	if e.P99Ticks != nil && r.WaitTicks.P99 > *e.P99Ticks {
		a.found.add(Expectations, "p99_ticks", "%.2f ticks, want at most %v", r.WaitTicks.P99, *e.P99Ticks).by(r.WaitTicks.P99 - *e.P99Ticks)
	}
}
