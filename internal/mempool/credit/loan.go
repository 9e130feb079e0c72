package credit

import "github.com/tidewater-chain/tidewater/genesis"

// lentPart of the spare is pooled at the builders. Relays keep as much, since a builder may lend nothing.
const lentPart = 0.5

// A Lender is one builder's part of the credit that relays must ask for. A relay can't tell load that has
// moved to it from load that has come to everyone. Its builder needn't: a few feeds may have much, or all a little.
//
// Invariant: the loans that may not have been heard of yet are within the builder's
// equal part of the pooled spare. While a level holds it lends nothing. No feed has more than
// is left for the rest, as with a switch's shared buffer, so n greedy ones leave one part in n+1.
type Lender struct {
	budget *Budget
	part   float64
	lent   [maxLag]loans // in this tick, and then in those before
	whole  wholeLoans
	// doubt counts down the ticks with some demand since an overload. Silence doesn't show that it is over, since all the relays may be away.
	doubt int
}

type loans struct {
	total int
	to    map[genesis.Node]int // at most the feeds
}

// NewLender returns one that lends nothing until its first Tick.
func NewLender(b *Budget) *Lender {
	return &Lender{budget: b, whole: wholeLoans{lately: map[genesis.Node]float64{}}}
}

// Tick comes after the budget's. There are so many builders.
func (l *Lender) Tick(builders int) {
	if l.budget.terms.overloaded() {
		l.doubt = maxLag
	} else if l.budget.demand > 0 {
		l.doubt = max(0, l.doubt-1)
	}
	l.whole.tick()
	copy(l.lent[1:], l.lent[:])
	l.lent[0], l.part = loans{to: map[genesis.Node]int{}}, 1/float64(max(1, builders))
}

// Lend returns how many a feed may take of the items that it asks for.
func (l *Lender) Lend(feed genesis.Node, items int) int {
	b, unheard := l.budget, l.lent[:]
	if b.terms.overloaded() {
		return 0
	}
	if !b.terms.calm() { // a loan is then in the window's debt, once its row has come
		unheard = l.lent[:1+fresh]
	}
	room, has := l.pooled(), 0
	for _, lent := range unheard {
		room, has = room-lent.total, has+lent.to[feed]
	}
	if items = min(items, (room-has+1)/2); items <= 0 {
		return 0
	}
	l.lent[0].total += items
	l.lent[0].to[feed] += items
	return items
}

// pooled is the builder's part of the spare that is lent.
func (l *Lender) pooled() int {
	b := l.budget
	spare := min(b.terms.Spare, b.ledgers[0].calmSpare())
	if l.doubt > 0 {
		spare = min(spare, max(leeway*b.rating, leastSpare)/b.origins)
	}
	return int(l.part * lentPart * b.origins * spare)
}

// A loan is what a gate has borrowed. What is unspent lapses with the tick after the one in which it came.
type loan struct {
	backed            bool
	borrowed, unspent int     // the first in this tick
	whole             float64 // the weight of bundles, in this tick
}

// Back says, before Tick, whether a builder is there to ask. If none is, the relay keeps all its part of the spare.
func (g *Gate) Back(backed bool) { g.backed = backed }

// Borrowable is how many more items the relay may take on loan in this tick, whatever a builder offers. Loans never
// make a segment larger than other ledgers take for demand, and at most double a wary relay's lease.
func (g *Gate) Borrowable() int {
	l := g.ledger
	room := int(2*l.share()+3*l.calmSpare()) - g.items - g.unspent
	switch {
	case g.terms.overloaded():
		return 0
	case g.wary:
		return min(room, int(g.rate+leastDepth+l.spare())-g.borrowed)
	}
	return room
}

// Borrow takes a builder's loan.
func (g *Gate) Borrow(items int) {
	items = max(0, min(items, g.Borrowable()))
	g.borrowed, g.unspent = g.borrowed+items, g.unspent+items
}
