package audit

import (
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// The figures in promise 5.
const (
	overloadGrace = 5 * second
	mostOfRating  = 1.25
	leastOfRating = 0.90
	// ratedRefusals is the share that may be refused at rated load in any case.
	ratedRefusals = 0.001
	// noisyRating is the rating below which chance alone makes small overloads.
	noisyRating = 100
)

func (a *audit) checkOverloads() {
	if len(a.offered) == 0 {
		return
	}
	d := a.newDemand()
	for _, relays := range a.world.sides() {
		g := a.newGroup(relays)
		d.checkAccepted(g, a.offered, "more than 125% of the rating was accepted", d.tooMuch)
		d.checkAccepted(g, a.overloads, "less than 90% of the rating was accepted", d.tooLittle)
	}
	for i, overload := range a.overloads {
		from, next := overload.until+a.refusalsEndWithin, never
		if i+1 < len(a.overloads) {
			next = a.overloads[i+1].from
		}
		d.checkRefusalsEnded(from, next)
	}
}

// A group is the whole network, or the relays that were once one side of a cut. It is
// held to 125% for each side that it is itself in pieces of, so that no side can use
// another's allowance, and a short cut earns little.
type group struct {
	relays []int
	// acknowledged counts each item once, if an honest relay accepted it; taken adds those
	// that only hostile relays did, and leaves out those that were left unconfirmed; injected is what hostile relays made themselves.
	acknowledged, taken, injected tally
	allowed                       tally
	// excused is what refusals behind a backlog take off the 90%.
	excused tally
	// cut is when the group was a side, and joined when it was not. The whole network always is.
	cut, joined spans
}

func (a *audit) newGroup(relays []int) *group {
	g := &group{relays: relays, acknowledged: a.newTally(), taken: a.newTally(), injected: a.newTally()}
	member := make([]bool, a.plan.Network.Relays)
	for _, relay := range relays {
		member[relay] = true
	}
	for i := range a.ledger.items {
		e, honestly, anyhow := &a.ledger.items[i], never, never
		for _, s := range a.ledger.sendsOf(e) {
			if s.outcome != record.Accepted || e.defect != scenario.Valid || !member[s.relay] {
				continue
			}
			if !a.world.leftUnconfirmed(&s) {
				anyhow = min(anyhow, s.answered)
			}
			if s.answered < a.world.nodes[s.relay].hostile {
				honestly = min(honestly, s.answered)
			}
		}
		g.acknowledged.add(honestly, 1)
		g.taken.add(anyhow, 1)
	}
	g.excused = a.backlogCredit(func(relay int) bool { return member[relay] })
	g.injected.addInjected(a.injections, func(relay int) bool { return member[relay] })
	g.acknowledged, g.taken, g.injected, g.allowed = g.acknowledged.summed(), g.taken.summed(), g.injected.summed(), a.allowance(relays)
	for i := range a.world.epochs {
		if e := &a.world.epochs[i]; len(relays) == len(member) || a.world.isSide(e, relays) {
			g.cut = append(g.cut, span{from: e.from, until: e.until})
		} else {
			g.joined = append(g.joined, span{from: e.from, until: e.until})
		}
	}
	return g
}

// allowance tallies the rating once for each side that some relays are on.
func (a *audit) allowance(relays []int) tally {
	t := a.newTally()
	for i := range a.world.epochs {
		e := &a.world.epochs[i]
		sides := float64(max(1, e.sidesAmong(relays)))
		for at := int(e.from / step); at+1 < len(t) && record.Time(at)*step < after(e.until, a.healsWithin); at++ {
			t[at+1] = max(t[at+1], a.rated(record.Time(at)*step, record.Time(at+1)*step)*sides)
		}
	}
	return t.summed()
}

// checkAccepted slides the window over each overload.
func (d *demand) checkAccepted(g *group, overloads spans, what string, wrong func(*group, record.Time) (accepted, excess float64, is bool)) {
	for _, overload := range overloads {
		for from := overload.from + overloadGrace; from+window <= min(overload.until, record.At(d.plan.End())); from += step {
			if accepted, excess, is := wrong(g, from); is {
				d.found.add(NeverDrop, what, "%.0f items, %.1f%%, in the 10 s from %v, by %d of the %d relays",
					accepted, 100*accepted/d.rated(from, from+window), from, len(g.relays), d.plan.Network.Relays).by(100 * excess / d.rated(from, from+window))
				from += second // one finding a second says enough
			}
		}
	}
}

// rounding is that of a tally's sums, so that just 125% or 90% passes.
const rounding = 1e-6

func (d *demand) tooMuch(g *group, from record.Time) (float64, float64, bool) {
	until := from + window
	accepted, most := g.acknowledged.between(from, until), mostOfRating*g.allowed.between(from, until)+rounding
	return accepted, accepted - most, accepted > most && g.cut.touch(from-d.healsWithin, until)
}

func (d *demand) tooLittle(g *group, from record.Time) (float64, float64, bool) {
	until, owed := from+window, leastOfRating*d.rated(from, from+window)-rounding
	injected := g.injected.between(from, until)
	taken := g.taken.between(from, until) + injected
	lacking := owed - g.excused.between(from, until) - taken
	return taken, lacking, lacking > 0 && !g.joined.touch(from, until-1) && d.provable(g.relays, from)+injected >= owed
}

// checkRefusalsEnded allows, for 10 s or until the next overload, no refusal for being
// over the rating, and no more of any other kind than at rated load.
func (d *demand) checkRefusalsEnded(from, next record.Time) {
	const what = "refusals went on more than 6 ticks after an overload"
	judged := func(s *send) bool {
		return s.sent >= from && s.sent < from+window && s.answered < next && s.answered < d.world.nodes[s.relay].hostile &&
			!(s.turnedDown() && d.conceded(s))
	}
	for i := range d.ledger.sends {
		if s := &d.ledger.sends[i]; s.code.OfOverload() && judged(s) {
			d.found.add(NeverDrop, what, "relay %d at %v: %s", s.relay, s.sent, s.code)
		}
	}
	if share := d.refusedShare(func(s *send) bool { return judged(s) && d.world.mustAccept(s) }); share > ratedRefusals {
		d.found.add(NeverDrop, what, "%.2f%% refused in the 10 s from %v", 100*share, from).by(100 * (share - ratedRefusals))
	}
}

// conceded reports whether what was really offered in the six ticks before a refusal
// excuses it: too much for a low rating, or for one shard.
func (d *demand) conceded(s *send) bool {
	from, until := s.answered-d.refusalsEndWithin, s.answered
	return d.rating(until) < noisyRating && d.inAll(from, until) > mostOfRating*d.rated(from, until) ||
		d.inShard(d.world.nodes[s.relay].shard, from, until) > d.shardLimit(from, until)
}
