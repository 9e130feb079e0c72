package audit

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// builderAudit checks promises 2 and 3 for one builder, on every accepted item.
type builderAudit struct {
	*audit
	builder   int
	node      *node
	obstacles []spans // from each node
	// loggedWithin is the run's bound on send to `logged`, or 0.
	loggedWithin record.Time

	own     findings
	slowest []SlowPair // by relay
	pairCounts
}

// pairCounts sums up the pairs of one builder, or of all.
type pairCounts struct {
	waits, apart []histogram // for each second of intended sends
	excused      [excuses]int
	lateness     []lateness // for each shortage, and then for each spell
	// onShortMachines has the waits that short machines put apart.
	onShortMachines     histogram
	lateOnShortMachines int
	ackToCovered        record.Time
	atGateways          histogram
}

func (a *audit) newPairCounts() pairCounts {
	n := seconds(a.plan)
	return pairCounts{waits: make([]histogram, n), apart: make([]histogram, n), lateness: make([]lateness, len(a.world.shortages)+len(a.world.spells))}
}

func (c *pairCounts) merge(other *pairCounts) {
	for s := range c.waits {
		c.waits[s].merge(&other.waits[s])
		c.apart[s].merge(&other.apart[s])
	}
	for why, count := range other.excused {
		c.excused[why] += count
	}
	for i, l := range other.lateness {
		c.lateness[i] = lateness{c.lateness[i].pairs + l.pairs, c.lateness[i].late + l.late, c.lateness[i].expired + l.expired}
	}
	c.onShortMachines.merge(&other.onShortMachines)
	c.atGateways.merge(&other.atGateways)
	c.lateOnShortMachines += other.lateOnShortMachines
	c.ackToCovered = max(c.ackToCovered, other.ackToCovered)
}

func (a *audit) checkPairs() {
	all, found := a.newPairCounts(), make([]findings, a.plan.Network.Builders)
	var running sync.WaitGroup
	var merging sync.Mutex
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	for i := range found {
		cores <- struct{}{}
		running.Go(func() {
			defer func() { <-cores }()
			b := a.newBuilderAudit(a.plan.Network.Relays + i)
			b.loggedWithin = record.Time(a.target.loggedMs[a.health()])
			b.checkItems()
			merging.Lock()
			defer merging.Unlock()
			all.merge(&b.pairCounts)
			found[i], a.result.Slowest = b.own, slowestOf(append(a.result.Slowest, b.slowest...))
		})
	}
	running.Wait()

	for _, own := range found {
		a.found.merge(own)
	}
	for i := range a.result.Slowest {
		a.trace(&a.result.Slowest[i])
	}
	for i, s := range a.world.shortages {
		a.checkLateness(all.lateness[i], fmt.Sprintf("%s from %v", s.Kind, s.from))
	}
	r := a.result
	r.PairsChecked, r.AckToCoveredTicks = r.Accepted*len(found), float64(all.ackToCovered)/float64(a.tick)
	a.summarizeWaits(all.waits)
	r.GatewayWaitTicks = all.atGateways.spread(a.tick)
	a.summarizeApart(&all)
	a.checkSpells(&all)
}

func (a *audit) summarizeApart(c *pairCounts) {
	r := a.result
	for why, count := range c.excused {
		if count > 0 {
			r.Excuses[excuse(why).String()] = count
			r.PairsExcused += count
		}
	}
	t := &r.Timeline
	for s, h := range c.apart {
		t.Apart[s], t.ApartUncovered[s] = float64(h.total), float64(h.infinite)
		h.total, h.infinite = h.total-h.infinite, 0
		t.ApartP50[s], t.ApartMax[s] = h.quantile(0.5, a.tick), h.quantile(1, a.tick)
	}
}

func (a *audit) summarizeWaits(waits []histogram) {
	r := a.result
	var all histogram
	for s := range waits {
		all.merge(&waits[s])
		spread := waits[s].spread(a.tick)
		r.Timeline.WaitP50[s], r.Timeline.WaitP99[s], r.Timeline.WaitMax[s] = spread.P50, spread.P99, spread.Max
	}
	r.WaitTicks.Spread, r.PairsNeverCovered = all.spread(a.tick), all.infinite
	r.WaitShares = all.shares(a.tick/10, a.coverWithin+2*a.tick)
	length := min(len(waits), int(window/second))
	for first := 0; first+length <= len(waits); first++ {
		var ten histogram
		for s := range length {
			ten.merge(&waits[first+s])
		}
		r.WaitTicks.Worst10sP99 = max(r.WaitTicks.Worst10sP99, ten.quantile(0.99, a.tick))
	}
}

func (a *audit) newBuilderAudit(builder int) *builderAudit {
	b := &builderAudit{audit: a, builder: builder, node: &a.world.nodes[builder], pairCounts: a.newPairCounts()}
	b.slowest = make([]SlowPair, a.plan.Network.Relays)
	for holder := range a.world.nodes {
		b.obstacles = append(b.obstacles, a.world.obstacles(holder, builder))
	}
	return b
}

func (b *builderAudit) checkItems() {
	for i := range b.ledger.items {
		item, e := int32(i), &b.ledger.items[i]
		switch covered := b.node.firstCovered(item); {
		case e.defect == scenario.Valid:
			b.checkPair(item, e, covered)
		case covered < b.node.hostile && e.defect != scenario.Expired: // an expired item's proof is good
			b.own.add(OnlyProven, "an unproven item was covered", "item %d (%v) at %s", item, e.defect, b.name(b.builder))
		}
	}
}

// checkPair holds the builder to every acknowledgement of an item, and counts the
// pair once: among the waits if any of its clocks ran undisturbed.
func (b *builderAudit) checkPair(item int32, e *entry, covered record.Time) {
	accepted, broken, why := false, false, noExcuse
	sends := b.ledger.sendsOf(e)
	for i := range sends {
		s := &sends[i]
		if s.outcome != record.Accepted {
			continue
		}
		t := b.world.termsOf(s, b.builder)
		c := b.obstacles[s.relay].run(s.answered, t.within)
		excuse := b.excuse(e, s, t, c, covered)
		if !broken {
			var lost bool
			if broken, lost = b.checkDeadlines(item, e, s, t, c); lost && excuse != noExcuse {
				excuse = diskLost
			}
		}
		if !broken {
			b.checkSpared(item, e, s, t)
		}
		if !broken && s.replicated() {
			b.checkOutlivesRelay(item, e, s, t, c)
		} else if !broken && c.deadline == never {
			b.checkPassedOn(item, e, s, t)
		}
		switch {
		case t.during >= 0 && !accepted:
			b.countLateness(item, e, s, &b.lateness[t.during])
		case t.during < 0 && excuse == noExcuse && covered != never:
			b.ackToCovered = max(b.ackToCovered, covered-s.answered)
			b.noteWait(item, s, covered)
		}
		if !accepted || excuse == noExcuse && !s.retry { // a later try has its own deadline, but the wait began with the first that was accepted
			accepted, why = true, excuse
		}
	}
	switch wait := since(e.intended, covered); {
	case !accepted:
	case why != noExcuse:
		b.excused[why]++
		b.apart[e.intended/second].add(wait)
		if why == machineShort || why == machineStolen {
			if b.onShortMachines.add(wait); since(b.ledger.acknowledged(e), covered) > b.coverWithin {
				b.lateOnShortMachines++
			}
		}
	default:
		if b.waits[e.intended/second].add(wait); b.gateways[int(sends[0].relay)] > 0 {
			b.atGateways.add(wait)
		}
	}
}

// countLateness sets a pair of a shortage against the usual six ticks. One that never
// came due counts for neither side.
func (b *builderAudit) countLateness(item int32, e *entry, s *send, l *lateness) {
	deadline := b.obstacles[s.relay].run(s.answered, b.coverWithin).deadline
	switch {
	case deadline != never && b.node.covered(item, deadline) <= deadline:
		l.pairs++
	case deadline < e.gone() && !b.lostWithDisk(item, e, s, deadline):
		l.pairs, l.late = l.pairs+1, l.late+1
		if b.expired(e) {
			l.expired++
		}
	}
}

func since(start, t record.Time) record.Time {
	if t == never {
		return never
	}
	return t - start
}

// excuse says why a pair is counted apart, if it is. An obstacle that came after
// the item was covered is no excuse.
func (b *builderAudit) excuse(e *entry, s *send, t terms, c clock, covered record.Time) excuse {
	switch {
	case c.first.why == builderSlow && t.apart >= machineShort:
		return t.apart
	case c.first.why != noExcuse && covered >= c.first.from:
		return c.first.why
	case t.apart != noExcuse:
		return t.apart
	case t.ifLate != noExcuse && covered > s.answered+b.coverWithin:
		return t.ifLate
	case covered != never:
		return noExcuse
	case e.included <= c.deadline:
		return includedFirst
	case e.expiry <= c.deadline:
		return expiredFirst
	case b.seen.Machine.End < c.deadline:
		return unobserved
	}
	return noExcuse
}

// checkDeadlines checks the clock that began at an acknowledgement, and then one for
// each later life of the builder, which must come to hold the item again. It reports
// whether a promise was broken, or else whether the item went with its relay's disk.
func (b *builderAudit) checkDeadlines(item int32, e *entry, s *send, t terms, c clock) (broken, lost bool) {
	for c.deadline < e.gone() {
		life, covered := b.node.lifeAt(c.deadline), b.node.covered(item, c.deadline)
		switch {
		case covered <= c.deadline:
		case c.deadline > b.seen.Machine.End:
			b.own.add(Soundness, "the run ended before an item was due", "item %d was due at %s by %v", item, b.name(b.builder), c.deadline)
			return true, false
		case b.lostWithDisk(item, e, s, c.deadline):
			return false, true
		default:
			b.reportLate(item, s, c.deadline, covered)
			return true, false
		}
		if life+1 == len(b.node.lives) {
			break
		}
		c = b.obstacles[s.relay].run(b.node.lives[life+1].Started, t.within)
	}
	return false, false
}

const (
	coveredLate       = "an item was covered late"
	includedUncovered = "an item was never covered before its inclusion"
	neverCovered      = "an item was never covered"
)

func (b *builderAudit) reportLate(item int32, s *send, deadline, covered record.Time) {
	b.slowest[s.relay].Late++
	b.noteWait(item, s, covered)
	subject, what, excess := SixTicks, coveredLate, b.ticks(covered-deadline)
	if b.expired(&b.ledger.items[item]) {
		what += andExpired
	}
	if covered == never {
		what, excess = neverCovered, 0
		if included := b.ledger.items[item].included; included != never {
			what, excess = includedUncovered, b.ticks(included-deadline)
		}
		relay := &b.world.nodes[s.relay]
		if life := relay.lifeAt(deadline); life > relay.lifeAt(s.sent) && !b.coveredBetween(item, relay.lives[life].Started, never) {
			subject, what = Durable, "an item was gone after its relay restarted"
		}
	}
	b.own.add(subject, what, "item %d, accepted by relay %d at %v, was due at %s by %v; covered: %v",
		item, s.relay, s.answered, b.name(b.builder), deadline, covered).by(excess)
}

// coveredBetween reports whether some life of some builder first covered the item from from until until.
func (a *audit) coveredBetween(item int32, from, until record.Time) bool {
	return slices.ContainsFunc(a.seen.Coverage, func(c *record.Coverage) bool { return c.Time(item) >= from && c.Time(item) < until })
}
