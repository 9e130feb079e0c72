package credit

import (
	"math"

	"github.com/tidewater-chain/tidewater/set"
)

// slowNews is how long news may take over slow links: an offer, a pull and an answer at each hop, of three, with the longest delay that a link outlives.
const slowNews = 3 * 3 * maxLag

// levelInDelay is for each tick, and bounds the level while the node's links are slow. News then comes in bunches, seconds apart.
// If the silence between those were taken for the end of an overload, every gate would open in each.
//
// Invariant: under a delay only news ends an overload, and until it comes each origin counts as in its latest rows. That never begins an overload.
func (b *Budget) levelInDelay() float64 {
	if b.ledgers[0].situation.Delayed {
		b.delayedUntil = b.now + maxLag // slow links are replaced, and the new ones take some ticks to show as slow
	}
	if b.now >= b.delayedUntil || b.quiet > maxLag || b.ledgers[0].noisy() { // at a small rating, most rows are empty with no delay
		return math.Inf(1)
	}
	var demands []float64
	for _, l := range b.ledgers {
		since := l.now - l.newsTakes()
		for i := range l.accounts {
			demands = append(demands, min(l.lastWord(&l.accounts[i], since), l.capped))
		}
	}
	if level := fairLevel(demands, tolerated*b.rating); math.IsInf(level, 1) {
		return level
	}
	return fairLevel(demands, b.rating) // not the target: a debt in rows that have not come can't be repaid
}

// newsTakes is how long an origin may seem silent under a delay. Hostile peers can feign slow links, but not the late rows of over a tenth of the origins.
func (l *Ledger) newsTakes() set.Tick {
	late := 0
	for i := range l.accounts {
		if a := &l.accounts[i]; a.lag >= current && a.newest > l.now-slowNews {
			late++
		}
	}
	if 10*late > len(l.accounts) {
		return slowNews
	}
	return current
}

// lastWord is an origin's mean demand in its latest rows, if it has any since some tick. Slow links leave gaps, so an empty row says nothing.
// To make up for the rows that were truly empty, one with a single item counts as none. For Poisson arrivals that is exact.
func (l *Ledger) lastWord(a *account, since set.Tick) float64 {
	if a.newest < since {
		return 0
	}
	var sum, rows float64
	for t := a.newest; t > a.newest-current; t-- {
		if a.at(t).used > 0 {
			rows++
		}
		if asked := l.claim(a, t, 1, mostAsked); asked > 1 {
			sum += asked
		}
	}
	return sum / max(1, rows)
}
