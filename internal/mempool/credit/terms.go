package credit

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/set"
)

// Reports is what a relay has heard of the whole network's terms. Only builders see all shards.
type Reports struct {
	// Direct is from its own builders.
	Direct []Terms
	// Hearsay is from other builders, one each, and each by the word of a different peer.
	Hearsay []Terms
	// Repeats is from the other peers, which name only builders that are in the hearsay already.
	Repeats []Terms
	// Hostile is how many builders may be.
	Hostile int
}

// A counsel is what a relay remembers of the reports that it has had.
type counsel struct {
	heeded        bool     // the terms are the whole network's
	toldAt        set.Tick // when they last were
	agreedAt      set.Tick // when its own builders last were not alone in denying a calm
	outvotedUntil set.Tick
}

// Consult sets a relay's terms.
//
// Invariant: no one node chooses them. They lie between two first-hand opinions, which are those of its two builders,
// or of its only builder and its own shard's budget. Most other builders say where. So a false report
// is outvoted at once, and peers can't throttle a relay further than its builder or its shard would.
//
// That leaves an only builder the power to hold a busy shard's relays to an equal part, and two the power to shut a calm
// shard's. If they go on denying a calm for longer than hearsay can be out of date, the others alone decide for a while.
//
// Most of what a relay hears may be false, too. So in a shard that is within its equal part, any
// doubt is enough to lift the level. All shards could do that at once, and the network would be within its target.
func (l *Ledger) Consult(r Reports) {
	// One builder against another is a tie. A relay that is wrongly open spends some of the 25%
	// over the rating, and one that is wrongly shut some of the 0.1% that may be refused.
	if len(r.Hearsay) == 1 {
		r.Hearsay = slices.Concat(r.Hearsay, r.Repeats)
	}
	denied := !slices.ContainsFunc(r.Direct, Terms.calm) && (len(r.Direct) == 1 || len(r.Direct) > 1 && l.alone.terms.calm())
	if !denied || !r.calmByHearsay() {
		l.counsel.agreedAt = l.now
	} else if l.now-l.counsel.agreedAt > fresh {
		l.counsel.outvotedUntil = l.now + window
	}
	if l.now < l.counsel.outvotedUntil && denied && len(r.Hearsay) >= r.majority() {
		r.Direct = nil
	}
	if len(r.Direct) == 0 && len(r.Hearsay) < r.majority() {
		l.Unheed()
		return
	}
	t := Terms{
		Level: r.settle(l.alone.terms, func(t Terms) float64 { return t.Level }),
		Spare: r.settle(l.alone.terms, func(t Terms) float64 { return t.Spare }),
	}
	if t.overloaded() && l.withinPart() && r.doubtful() {
		t.Level = math.Inf(1)
	}
	l.Heed(t)
}

// Overlooks reports whether a relay in one mesh sees no need for a level so low, and that may matter:
// it hears under a tenth of the rating from others, or it alone is asked for a third of the leeway more.
func (l *Ledger) Overlooks(level float64) bool {
	var others float64
	for t := l.now - maxLag; t < l.now-fresh; t++ {
		others += float64(l.used.at(t).used-l.own.at(t).used) / (maxLag - fresh)
	}
	if others < l.rating/10 {
		return level < l.alone.terms.Level
	}
	return 2*level < l.alone.terms.Level && l.Notable(level) // no two ledgers quite agree
}

// Notable reports whether the relay alone is asked for a third of the leeway more than a level. Within the rating, at most twenty are.
func (l *Ledger) Notable(level float64) bool { return l.ownDemand()-level > leeway/window/3*l.rating }

// Weighty reports whether the relay alone could spend all the leeway, if it were kept from seeing an overload.
func (l *Ledger) Weighty() bool { return l.ownDemand() > leeway/window*l.rating }

func (l *Ledger) ownDemand() (mean float64) {
	for t := l.now - maxLag; t < l.now; t++ {
		mean += float64(l.own.at(t).asked) / maxLag
	}
	return mean
}

// Warn holds such a relay to its builders' level, until Unwarn.
func (l *Ledger) Warn(level float64) { l.Heed(Terms{level, 0}) }

// Unwarn leaves a relay in one mesh to its own budget.
func (l *Ledger) Unwarn() { l.counsel.heeded, l.terms = false, l.alone.terms }

// doubtful reports whether anyone denies an overload, or the relay has only its peers' word,
// or hears of just one or two builders, and so many may be hostile.
func (r Reports) doubtful() bool {
	open := func(t Terms) bool { return !t.overloaded() }
	return len(r.Direct) == 0 || len(r.Direct)+len(r.Hearsay) <= min(r.Hostile, 2) || slices.ContainsFunc(slices.Concat(r.Direct, r.Hearsay, r.Repeats), open)
}

func (l *Ledger) withinPart() bool {
	return !l.alone.terms.overloaded() && l.total <= target*l.equalPart
}

// majority is never one, which could be a hostile builder or a hostile peer.
func (r Reports) majority() int { return max(2, len(r.Hearsay)/2+1) }

func (r Reports) calmByHearsay() bool {
	calm := 0
	for _, t := range r.Hearsay {
		if t.calm() {
			calm++
		}
	}
	return calm >= r.majority()
}

// settle decides one of the terms.
func (r Reports) settle(own Terms, term func(Terms) float64) float64 {
	direct, hearsay := sorted(r.Direct, term), sorted(r.Hearsay, term)
	x, least, most := term(own), 0.0, math.Inf(1)
	if len(direct) == 1 {
		x, least, most = direct[0], min(x, direct[0]), max(x, direct[0])
	} else if len(direct) > 1 {
		least, most = direct[0], direct[len(direct)-1]
	}
	if majority := r.majority(); len(hearsay) >= majority {
		x = min(max(x, hearsay[len(hearsay)-majority]), hearsay[majority-1])
	}
	return min(max(x, least), most)
}

func sorted(terms []Terms, term func(Terms) float64) []float64 {
	values := make([]float64, len(terms))
	for i, t := range terms {
		values[i] = term(t)
	}
	slices.Sort(values)
	return values
}

// Heed replaces the shard's own terms with the whole network's, until Unheed. No terms can take the shard over its limit.
func (l *Ledger) Heed(t Terms) {
	l.counsel.heeded, l.counsel.toldAt, l.part, l.terms = true, l.now, l.equalPart, Terms{min(t.Level, l.capped), t.Spare}
}

// vouchedFor is what the shard was taking in rows that builders had heard of when they last gave terms.
func (l *Ledger) vouchedFor() (mean float64) {
	for t := l.counsel.toldAt - maxLag; t < l.counsel.toldAt-fresh; t++ {
		mean += float64(l.used.at(t).used) / (maxLag - fresh)
	}
	return mean
}

// Unheed leaves the shard to its own budget, of an equal part of the rating or what it had when it last was told.
// A calm holds until an overload that began just after it would have had its first 5 s.
func (l *Ledger) Unheed() {
	if !l.counsel.heeded || l.terms.calm() && l.now-l.counsel.toldAt < grace-fresh {
		return
	}
	var used float64
	for _, d := range l.demands {
		used += min(d, l.terms.Level)
	}
	if l.terms.overloaded() {
		used /= target
	}
	l.counsel.heeded, l.part = false, max(l.equalPart, min(used, l.vouchedFor()))
	if l.terms.calm() { // whatever its own budget made of an equal part
		l.alone.quiet, l.alone.calm = maxLag+1, maxLag+1
	}
}
