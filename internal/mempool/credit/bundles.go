package credit

import (
	"math"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

// A bundle can't be split, and may be many times what its relay's lease has room for. A busy relay's lease
// has margins for its lumps. Beyond those, a builder lends for the whole bundle. journal/bundles.md has the races.

// burstBytes is what a hostile tenth of a shard's origins may send at once, in the guise of bundles.
const burstBytes = 10e6

// fullBalance is the most that an origin's balance may be.
func (l *Ledger) fullBalance(a *account) float64 {
	return max(l.savings(a), l.slack*(l.bundle+fresh*a.rate))
}

// bundleSavings is what an origin may save up for bundles. Unless the shard has very many relays, that pays for any bundle, however quiet the origin was.
func (l *Ledger) bundleSavings() float64 {
	bundle := min(weigh(item.MaxBundle, item.MaxBundle*item.MaxSize), l.ceiling(), burstBytes/itemBytes/((l.origins()-l.vacant)/10))
	if l.sharded() { // a relay with a larger share often gets two within a few ticks, and a shard's lines have room for that
		bundle = max(bundle, min(2*item.MaxBundle, l.ceiling(), 5*savedTicks*l.share()))
	}
	return bundle
}

// Vacate says how many of the shard's seats have no relay. Those can't be hostile, and leave the others more to save.
func (l *Ledger) Vacate(seats int) {
	if l.vacant = float64(seats); l.bundle == 0 {
		return
	}
	l.bundle = l.bundleSavings()
	if l.now == 0 { // it starts with full balances, or it would defer what relays have saved up for
		for i := range l.accounts {
			l.accounts[i].balance = l.fullBalance(&l.accounts[i])
		}
	}
}

// SegmentRoom is the most items that the relay's next segment should have, so that its balance or the others' reserves pay for it. The gate
// sees to that for new items. But a gateway's log has passed the gate of an earlier life, and all at once would be taken for a flood.
// The first items can't be split, so they have room in any case, unless they can wait for a warm-up's credit.
func (l *Ledger) SegmentRoom(first int) int {
	if l.warmUp.on() {
		return int(l.afforded())
	}
	return max(first, int(max(l.afforded(), 2*l.own.asked, genesis.SmallCeiling)))
}

// afforded is how many items the relay's own balance pays for.
func (l *Ledger) afforded() float64 { return l.own.balance / l.slack / l.own.weigh(1) }

// lumps is the bundles that a gate was offered, in this tick and then in those before.
type lumps [span]struct{ largest, variance float64 }

func (l *lumps) note(items int) {
	n := float64(items)
	l[0].largest, l[0].variance = max(l[0].largest, n-1), l[0].variance+n*(n-1)
}

func (l *lumps) tick() {
	copy(l[1:], l[:])
	l[0].largest, l[0].variance = 0, 0
}

// deviation is by how much chance moves a demand, in items a tick. Bundles
// add at most half of the demand, so that all relays' margins together are bounded by the rating.
func (l *lumps) deviation(demand float64) float64 {
	variance := demand
	for _, tick := range l {
		variance += tick.variance / span
	}
	return max(math.Sqrt(demand), min(math.Sqrt(variance), demand/2))
}

// largest is by how many items a recent bundle was more than a single one.
func (l *lumps) largest() (items float64) {
	for _, tick := range l {
		items = max(items, tick.largest)
	}
	return items
}

// MayBorrowWhole reports whether the relay may take bundles of so many more items and bytes on loan in this tick. They must
// be within what other nodes allow this origin, whatever a builder offers, or their segment would be deferred.
func (g *Gate) MayBorrowWhole(items, bytes int) bool {
	l := g.ledger
	taken := max(l.own.weigh(float64(g.items))+g.whole, l.own.weigh(float64(g.unclosed)))
	return !g.terms.overloaded() && taken+weigh(items, bytes) <= l.own.balance/l.slack
}

// BorrowWhole takes a builder's loan for some bundles, if it may. Their items then need no Room, and no Take.
func (g *Gate) BorrowWhole(items, bytes int) bool {
	may := g.MayBorrowWhole(items, bytes)
	if may {
		g.whole += weigh(items, bytes)
	}
	return may
}

// wholeLoans is what a builder has lent for bundles. They are kept apart, so that bundles can't take the credit of single items.
type wholeLoans struct {
	unheard [1 + fresh]int           // in this tick, and then in those before
	lately  map[genesis.Node]float64 // by feed, fading
}

func (w *wholeLoans) tick() {
	copy(w.unheard[1:], w.unheard[:])
	w.unheard[0] = 0
	for feed := range w.lately {
		if w.lately[feed] *= 1 - 1.0/window; w.lately[feed] < 1 {
			delete(w.lately, feed)
		}
	}
}

// LendWhole returns all the items that a feed asks for, or none.
//
// Invariant: the loans that may not have been heard of yet are within the builder's part of the pooled spare. A calm network may
// have all its load in such bundles, so there they may also have the builder's part of the rating, and one bundle more. A third is kept from the feeds that have borrowed lately.
func (l *Lender) LendWhole(feed genesis.Node, items int) int {
	w, room := &l.whole, l.pooled()
	if l.budget.terms.calm() {
		room += int(l.part * l.budget.rating * float64(len(w.unheard)))
	}
	room -= min(int(w.lately[feed]), room/3)
	for _, lent := range w.unheard {
		room -= lent
	}
	if terms := l.budget.terms; terms.overloaded() || room <= 0 || room < items && !terms.calm() {
		return 0
	}
	w.unheard[0] += items
	w.lately[feed] += float64(items)
	return items
}
