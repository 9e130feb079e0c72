package audit

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
)

// The figures in promise 5.
const (
	overloadGrace     = 5 * second
	mostOfRating      = 1.25
	leastOfRating     = 0.90
	refusalsEndWithin = 6 * tick
	// ratedRefusals is the share that may be refused at rated load in any case.
	ratedRefusals = 0.001
)

// overloads lists when the plan's loads add up to more than the rating.
func overloads(plan *scenario.Plan) spans {
	var edges []time.Duration
	for _, load := range plan.Loads {
		edges = append(edges, load.From.Duration, load.Until.Duration)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	var list spans
	for i, edge := range edges {
		rate := 0.0
		for _, load := range plan.Loads {
			if load.From.Duration <= edge && edge < load.Until.Duration {
				rate += load.ItemsPerS
			}
		}
		if rate <= float64(plan.Network.RatedItemsPerS) {
			continue
		}
		if len(list) == 0 || list[len(list)-1].until != record.At(edge) {
			list = append(list, span{from: record.At(edge)})
		}
		list[len(list)-1].until = record.At(edges[i+1])
	}
	return list
}

func (a *audit) checkOverloads() {
	list := overloads(a.plan)
	if len(list) == 0 {
		return
	}
	var acks []record.Time // of items that an honest relay accepted first
	for i := range a.ledger.items {
		e := &a.ledger.items[i]
		at := a.ledger.acknowledged(e)
		honest := func(s send) bool { return s.answered == at && a.world.nodes[s.relay].hostile > at }
		if at != never && slices.ContainsFunc(a.ledger.sendsOf(e), honest) {
			acks = append(acks, at)
		}
	}
	slices.Sort(acks)
	for i, overload := range list {
		a.checkAcceptedRate(overload, acks)
		calmUntil := a.firstInjection()
		if i+1 < len(list) {
			calmUntil = min(calmUntil, list[i+1].from)
		}
		a.checkRefusalsEnd(overload.until+refusalsEndWithin, calmUntil)
	}
}

// injects reports whether hostile relays of a kind add valid items of their own,
// which nobody can tell from their clients'.
func injects(kind scenario.HostileKind) bool {
	return kind == scenario.Flood || kind == scenario.Equivocate
}

// firstInjection is when the first relay starts to add items, or never. From then on
// the network may be offered more than its rating, whatever the clients do.
func (a *audit) firstInjection() record.Time {
	first := never
	for _, h := range a.plan.Hostile {
		if injects(h.Kind) {
			first = min(first, record.At(h.From.Duration))
		}
	}
	return first
}

// hostileShare is the part of the rating that hostile relays took in a window: what
// they accepted, or for one that injects, the fair level. That is as much as the
// busiest honest relay accepted.
func (a *audit) hostileShare(from record.Time) float64 {
	accepted := make([]int, a.plan.Network.Relays)
	for _, s := range a.ledger.sends {
		if s.outcome == record.Accepted && s.answered >= from && s.answered < from+window {
			accepted[s.relay]++
		}
	}
	taken, injectors, level := 0, 0, 0
	for relay, count := range accepted {
		switch turn, _ := a.plan.Turn(relay); {
		case a.world.nodes[relay].hostile >= from+window:
			level = max(level, count)
		case injects(turn.Kind):
			injectors++
		default:
			taken += count
		}
	}
	return float64(taken + injectors*level)
}

// networks is how many separate networks the relays were cut into, at most, in a
// window or the grace before it. To each, the others look dead, and then it owes its
// own clients 90% of the rating: no design can hold them to 125% between them.
func (a *audit) networks(from record.Time) float64 {
	most := 1
	for _, e := range a.world.epochs {
		if e.from >= from+window || e.until <= from-overloadGrace {
			continue
		}
		count := 0
		for side, relays := range e.relaysOn {
			if relays+e.buildersOn[side] > 1 { // a relay that is alone refuses all
				count++
			}
		}
		most = max(most, count)
	}
	return float64(most)
}

// checkAcceptedRate slides the window over an overload, a tenth of a second at a time.
func (a *audit) checkAcceptedRate(overload span, acks []record.Time) {
	rating := float64(a.plan.Network.RatedItemsPerS) * float64(window/second)
	for from := overload.from + overloadGrace; from+window <= overload.until; from += second / 10 {
		first, _ := slices.BinarySearch(acks, from)
		last, _ := slices.BinarySearch(acks, from+window)
		var what string
		switch accepted := float64(last - first); {
		case accepted > mostOfRating*rating*a.networks(from):
			what = "more than 125% of the rating was accepted"
		case accepted < leastOfRating*rating && !a.poolFull(from) && a.provable(from) >= leastOfRating*rating &&
			accepted+a.hostileShare(from) < leastOfRating*rating:
			what = "less than 90% of the rating was accepted"
		default:
			continue
		}
		a.found.add(NeverDrop, what, "%d items, %.1f%%, in the 10 s from %v", last-first, 100*float64(last-first)/rating, from)
		from += second // one finding a second says enough
	}
}

// provable is how many of the items offered in a window their relays could have
// proven, with one core each. It leaves out relays that a fault rightly makes refuse.
func (a *audit) provable(from record.Time) float64 {
	offered := make([]float64, a.plan.Network.Relays)
	for i := range a.ledger.items {
		if e := &a.ledger.items[i]; e.defect == scenario.Valid && e.intended >= from && e.intended < from+window {
			offered[a.ledger.sends[e.first].relay]++
		}
	}
	// A tenth of the core goes to the tick's own fold: hence 150 items a second at "rated".
	capacity := math.Inf(1)
	if profile, _ := proof.ProfileNamed(a.plan.Network.Prover); profile.PerInput > 0 {
		capacity = 0.9 * float64(window.Duration()) / float64(profile.Check+profile.PerInput)
	}
	total := 0.0
	for relay, count := range offered {
		n := &a.world.nodes[relay]
		if n.serving(from, from+window) && !n.under(from, from+window, scenario.DiskFull, scenario.Skew) && !a.world.isolation(relay).touch(from, from+window) {
			total += min(count, capacity)
		}
	}
	return total
}

// poolFull reports whether, by the audit's own count, the pending items came within
// six ticks' load of the pool's limit in a window. Refusing then is what a relay must do.
func (a *audit) poolFull(from record.Time) bool {
	g := genesis.Genesis{RatedItemsPerS: a.plan.Network.RatedItemsPerS, PoolItems: a.plan.Network.PoolItems}
	pending := a.result.Timeline.Pending
	pending = pending[min(int(from/second), len(pending)):min(int((from+window)/second)+1, len(pending))]
	return slices.ContainsFunc(pending, func(n float64) bool { return n >= float64(g.PoolLimit())-6*g.RatedPerTick() })
}

// checkRefusalsEnd allows no refusal for being over the rating, and for the next
// 10 s no more of any other kind than at rated load.
func (a *audit) checkRefusalsEnd(from, until record.Time) {
	const what = "refusals went on more than 6 ticks after an overload"
	for _, answer := range a.seen.Answers {
		s := &a.ledger.sends[answer.Seq]
		if answer.Code == string(core.CodeOverRating) && s.sent > from && s.answered < min(until, from+window) &&
			a.world.nodes[s.relay].undisturbed(s.sent-coverWithin, s.answered) {
			a.found.add(NeverDrop, what, "relay %d at %v: %s", s.relay, s.sent, answer.Code)
		}
	}
	share := a.refusedShare(from, min(until, from+window), scenario.FaultKinds...)
	if share > ratedRefusals && !a.poolFull(from) {
		a.found.add(NeverDrop, what, "%.2f%% refused in the 10 s from %v", 100*share, from)
	}
}
