package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

// What `replicated` promises on top of `logged`. Nothing here excuses an item that a relay has logged, only the client's not being told of replicas.

// The shares of the requests for `replicated` that may end unconfirmed, in a run that is not healthy.
const (
	mostUnconfirmed              = 0.01
	mostUnconfirmedOutsideRepair = 0.001
)

const (
	falselyReplicated = "an item was called replicated before over a third of the builders had it"
	replicasLost      = "a replicated item was gone after its relay's disk was lost"
)

func (w *world) disturbed() bool { return len(w.faults) > 0 || len(w.plan.Hostile) > 0 }

// These violations are open bugs, which a run may meet or not as it happens.
const (
	unconfirmedInTrouble    = "too many requests ended unconfirmed in repair, under a shortage or a delay, or with their items late"
	untoldAfterAFault       = "an item from before a cut or a restart was not told as replicated a tick after it was due"
	unconfirmedWithNoQuorum = "too many requests ended unconfirmed at relays that reached no quorum of the builders"
	untoldWithNoQuorum      = "an item was not told as replicated a tick after it was due, by a relay that reached no quorum of the builders"
)

var bugOf = map[string]int{unconfirmedInTrouble: 240, untoldAfterAFault: 241, unconfirmedWithNoQuorum: 700, untoldWithNoQuorum: 700}

// Unexpected lists the violations that none of some open bugs accounts for. The verdict counts them all.
func (r *Result) Unexpected(knownBugs ...int) []Violation {
	return slices.DeleteFunc(slices.Clone(r.Violations), func(v Violation) bool {
		bug, known := bugOf[v.What]
		return known && slices.Contains(knownBugs, bug)
	})
}

// requests counts some requests for `replicated`: those that ended unconfirmed, and of those, the ones in trouble, the ones that lacked a quorum, and the rest.
type requests struct{ all, unconfirmed, troubled, noQuorum, neither int }

func (c *requests) add(s *send, troubled, noQuorum bool) {
	if c.all++; s.unconfirmed() {
		if c.unconfirmed++; troubled {
			c.troubled++
		}
		if noQuorum {
			c.noQuorum++
		} else if !troubled {
			c.neither++
		}
	}
}

func (c requests) share() float64 { return float64(c.unconfirmed) / float64(max(c.all, 1)) }

// checkReplicated times the requests for `replicated`, and bounds those that ended unconfirmed.
// In a healthy run each of those counts as a refusal instead: see leftUnconfirmed.
func (a *audit) checkReplicated() {
	var times histogram
	var all, outsideRepair requests
	r, settled := a.result, a.outsideRepair()
	for i := range a.ledger.sends {
		s := &a.ledger.sends[i]
		e := &a.ledger.items[s.item]
		if s.ack != core.AckReplicated || !s.recorded || e.defect != scenario.Valid || a.world.nodes[s.relay].hostile <= s.told {
			continue
		}
		if s.replicated() {
			a.checkReplicas(s, s.told)
		}
		switch {
		case a.world.onShortMachine(int(s.relay), s.sent, s.told):
			continue
		case !a.world.reaches(s, a.world.replicasNeeded):
			if s.unconfirmed() {
				r.UnconfirmedApart++
			}
			continue
		case s.unconfirmed():
			times.add(never)
		case s.replicated():
			times.add(s.told - s.meant(e))
		}
		calm := slices.ContainsFunc(settled, func(calm span) bool { return calm.from <= s.sent && s.told < calm.until })
		troubled := s.unconfirmed() && (!calm || a.world.slowed(s) || !a.reachedEnough(s, s.told-a.tick))
		noQuorum := s.unconfirmed() && s.told >= a.busyFrom[s.relay] && !a.world.reaches(s, a.world.quorum)
		if all.add(s, troubled, noQuorum); calm {
			outsideRepair.add(s, troubled, noQuorum)
		}
	}
	r.ReplicatedMs, r.UnconfirmedShare, r.UnconfirmedShareOutsideRepair = times.spread(1), all.share(), outsideRepair.share()
	if a.world.disturbed() || len(a.offered) > 0 {
		a.checkUnconfirmed(all, mostUnconfirmed, "in all")
		a.checkUnconfirmed(outsideRepair, mostUnconfirmedOutsideRepair, "outside repair")
	}
}

func (a *audit) checkUnconfirmed(c requests, most float64, when string) {
	what := "too many requests ended unconfirmed " + when
	if float64(c.unconfirmed-c.troubled) <= most*float64(c.all) {
		what = unconfirmedInTrouble
	} else if float64(c.neither) <= most*float64(c.all) {
		what = unconfirmedWithNoQuorum
	}
	if c.share() > most {
		a.found.add(Bounds, what, "%d of %d %s, %.3g%%, and may be %v%%; %d of those were in trouble", c.unconfirmed, c.all, when, 100*c.share(), 100*most, c.troubled).by(100 * (c.share() - most))
	}
	if others := c.unconfirmed - c.noQuorum; what == unconfirmedWithNoQuorum && float64(others) > most*float64(c.all) {
		a.found.add(Bounds, unconfirmedInTrouble, "%d of %d %s, beside those that lacked a quorum, and may be %v%%", others, c.all, when, 100*most).by(100 * (float64(others)/float64(c.all) - most))
	}
}

// findBusy returns when each relay had taken more items than a full bundle, or never. Until then its allowance holds them, and bug 700 explains no miss.
func (a *audit) findBusy() []record.Time {
	taken := make([][]record.Time, a.plan.Network.Relays)
	for _, s := range a.ledger.sends {
		if s.recorded && s.outcome == record.Accepted {
			taken[s.relay] = append(taken[s.relay], s.answered)
		}
	}
	busyFrom, bundle := slices.Repeat([]record.Time{never}, len(taken)), min(item.MaxBundle, 5*a.plan.Network.RatedItemsPerS)
	for relay, times := range taken {
		if len(times) > bundle {
			slices.Sort(times)
			busyFrom[relay] = times[bundle]
		}
	}
	return busyFrom
}

// slowed reports whether a request met a shortage, or a delay at any node.
func (w *world) slowed(s *send) bool {
	return w.short(int(s.relay), s.sent, s.told) || slices.ContainsFunc(w.faults, func(o *scenario.Outage) bool {
		return o.Kind == scenario.Delay && spans{spanOf(o, noExcuse)}.touch(s.sent, s.told)
	})
}

// reachedEnough reports whether over a third of the builders, all of them honest, had covered an item by some time.
func (a *audit) reachedEnough(s *send, by record.Time) bool {
	had := 0
	for _, b := range a.world.builders() {
		if b.hostile > by && b.covered(s.item, by) <= by {
			had++
		}
	}
	return had >= a.world.replicasNeeded(s.sent, by)
}

// copyReachedEnough is reachedEnough for one relay's copy of an item, since only that copy's vouchers count there. The record doesn't
// say whose copy a builder has. So if two relays may have taken the item, one of its two neighbours at this relay must have arrived too.
func (a *audit) copyReachedEnough(s *send, by record.Time) bool {
	sole := func(s *send) bool { return onlyTaken(a.ledger.sendsOf(&a.ledger.items[s.item])) != nil }
	if reached := a.reachedEnough(s, by); !reached || sole(s) {
		return reached
	}
	var before, after *send
	for i := range a.ledger.sends {
		switch n := &a.ledger.sends[i]; {
		case n.relay != s.relay || n.outcome != record.Accepted || !sole(n):
		case n.answered <= s.answered && (before == nil || n.answered > before.answered):
			before = n
		case n.answered > s.answered && (after == nil || n.answered < after.answered):
			after = n
		}
	}
	return before == nil || after == nil || a.reachedEnough(before, by) || a.reachedEnough(after, by)
}

// leftUnconfirmed reports whether a submission counts as refused, though its relay took the item.
func (w *world) leftUnconfirmed(s *send) bool {
	return s.unconfirmed() && (s.ack == core.AckLogged || !w.disturbed())
}

// itemsLeftUnconfirmed counts those that relays took only so.
func (a *audit) itemsLeftUnconfirmed() (items int) {
	counts := func(s send) bool { return s.outcome == record.Accepted && !a.world.leftUnconfirmed(&s) }
	for i := range a.ledger.items {
		if e := &a.ledger.items[i]; e.defect == scenario.Valid && a.ledger.acknowledged(e) != never && !slices.ContainsFunc(a.ledger.sendsOf(e), counts) {
			items++
		}
	}
	return items
}

func (w *world) builders() []node { return w.nodes[w.plan.Network.Relays:] }

// replicasNeeded is the least number of builders that is over a third of those that held their seats from first to last.
func (w *world) replicasNeeded(first, last record.Time) int { return w.seated(first, last)/3 + 1 }

// quorum is over two thirds of them.
func (w *world) quorum(first, last record.Time) int { return 2*w.seated(first, last)/3 + 1 }

func (w *world) seated(first, last record.Time) (seated int) {
	for _, b := range w.builders() {
		if !slices.ContainsFunc(b.outages, func(o *scenario.Outage) bool {
			return o.Change != nil && (spans{spanOf(o, noExcuse)}).touch(first, last)
		}) {
			seated++
		}
	}
	return seated
}

// reaches reports whether, throughout a request, so many builders were honest, up and reachable from its relay.
// With no more than a third, the relay owes only `logged`. A builder that can write nothing is not up.
func (w *world) reaches(s *send, builders func(first, last record.Time) int) bool {
	if !w.disturbed() {
		return true
	}
	needed := builders(s.sent, s.told)
	return !slices.ContainsFunc(w.epochs, func(e epoch) bool {
		if e.from > s.told || e.until <= s.sent {
			return false
		}
		first, last, able := max(s.sent, e.from), min(s.told, e.until-1), 0
		for b := w.plan.Network.Relays; b < len(w.nodes) && able < needed; b++ {
			if n := &w.nodes[b]; e.side[b] != nowhere && e.side[b] == e.side[s.relay] && n.serving(first, last) && !n.under(first, last, scenario.DiskFull) {
				able++
			}
		}
		return able < needed
	})
}

// mayHaveVouched lists the builders whose vouchers for an item a relay can have had by some time.
// On processes the lab hears of coverage a little late, and not at all from a builder that stops first.
func (a *audit) mayHaveVouched(s *send, by record.Time) (builders []int) {
	seenBy, observed := by, a.seen.Run.Mode == record.Processes
	if observed {
		seenBy += a.tick
	}
	for b := a.plan.Network.Relays; b < len(a.world.nodes); b++ {
		n := &a.world.nodes[b]
		if n.hostile <= by || n.firstCovered(s.item) <= seenBy || observed && n.serving(s.sent, s.sent) && !n.serving(s.sent, seenBy) {
			builders = append(builders, b)
		}
	}
	return builders
}

// checkReplicas judges a relay's word, at some time, that an item is replicated. A batch counts only once it is witnessed, since builders delete one that is replaced.
func (a *audit) checkReplicas(s *send, said record.Time) {
	witnessed := a.ledger.items[s.item].witnessed <= said+a.tick
	if had := len(a.mayHaveVouched(s, said)); !witnessed && had < a.world.replicasNeeded(s.sent, said) && said+a.tick <= a.seen.Machine.End {
		a.found.add(Durable, falselyReplicated, "item %d, by relay %d at %v, when %d had", s.item, s.relay, said, had)
	}
}

// checkStoryOfReplicas judges a story of a pending item. A client that asks a tick after promise 3's deadline must hear that the item is replicated.
func (a *audit) checkStoryOfReplicas(story record.Story, s *send) {
	if story.Replicated {
		a.checkReplicas(s, story.Asked)
		return
	}
	relay := &a.world.nodes[s.relay]
	if len(relay.lives) == 0 { // its machine's record is missing, which fails the run
		return
	}
	from := max(s.answered, relay.lives[max(0, relay.lifeAt(story.Asked))].Started)
	if story.Asked < from+a.coverWithin+a.tick || story.Asked >= a.ledger.items[s.item].expiry || relay.diskLoss(s, story.Asked) != nil {
		return
	}
	due, what := 0, "an item was not told as replicated a tick after it was due"
	for b := a.plan.Network.Relays; b < len(a.world.nodes); b++ {
		obstacles := append(a.world.obstacles(int(s.relay), b), a.world.nodes[b].spansOf(scenario.DiskFull)...).sorted()
		c := obstacles.run(from, a.world.termsOf(s, b).within+a.tick)
		if c.deadline > story.Asked {
			continue
		}
		if due++; c.first.why != noExcuse {
			what = untoldAfterAFault
		}
	}
	if due < a.world.quorum(from, from) && s.answered+a.tick >= a.busyFrom[s.relay] { // its segment may have a tick's later items
		what = untoldWithNoQuorum
	}
	if due >= a.world.replicasNeeded(from, from) && a.copyReachedEnough(s, story.Asked-3*a.tick) { // a retry would be held for longer than that
		a.found.add(Bounds, what, "item %d, accepted by relay %d at %v, asked at %v", s.item, s.relay, s.answered, story.Asked)
	}
}

// checkOutlivesRelay holds the builder to a replicated item whose relay is away, or has lost its disk. The record doesn't say whose
// vouchers counted, so it takes the worst placed of those that can have. The item is due when the best placed of those can deliver it.
func (b *builderAudit) checkOutlivesRelay(item int32, e *entry, s *send, t terms, own clock) {
	loss := b.world.nodes[s.relay].diskLoss(s, e.gone())
	if loss == nil && own.first.why == noExcuse || b.world.nodes[s.relay].hostile <= s.told {
		return
	}
	from := s.told
	if loss != nil {
		from = max(from, record.At(loss.From))
	}
	var deadlines []record.Time
	for _, holder := range b.mayHaveVouched(s, s.told) {
		deadline := b.obstacles[holder].run(from, t.within).deadline
		if n := &b.world.nodes[holder]; n.hostile <= deadline || n.diskLoss(s, deadline) != nil {
			deadline = never
		}
		deadlines = append(deadlines, deadline)
	}
	slices.Sort(deadlines)
	best := len(deadlines) - b.world.replicasNeeded(s.sent, s.told)
	if best < 0 { // a batch had it, or checkReplicas has spoken
		return
	}
	switch due := deadlines[best]; {
	case due >= min(e.gone(), b.seen.Machine.End) || b.node.covered(item, due) <= due:
	case loss != nil:
		b.own.add(Durable, replicasLost, "item %d, replicated by relay %d at %v, was due at %s by %v", item, s.relay, s.told, b.name(b.builder), due)
	case due < own.deadline:
		b.reportLate(item, s, due, b.node.covered(item, due))
	}
}
