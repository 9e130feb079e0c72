package credit

// lentSpare, in ticks of the rating, is what all builders may have out on loan in a calm network. With
// calmSpare, and a rate of twice the rating until a leap is heard of, it fits in the bound on a relay's bytes.
const lentSpare = 3

// A Lender is one builder's part of the credit that relays must ask for. A relay can't tell load that has
// moved to it from load that has come to everyone. Its builder needn't: a few feeds may have much, or all a little.
//
// Invariant: the loans that may not have been heard of yet are within the builder's equal part of
// the spare. In a calm network that is lentSpare, and in an overload nothing.
type Lender struct {
	budget *Budget
	part   float64
	lent   [maxLag]int // in this tick, and then in those before
}

// NewLender returns one that lends nothing until its first Tick.
func NewLender(b *Budget) *Lender { return &Lender{budget: b} }

// Tick comes after the budget's. There are so many builders.
func (l *Lender) Tick(builders int) {
	copy(l.lent[1:], l.lent[:])
	l.lent[0], l.part = 0, 1/float64(max(1, builders))
}

// Lend returns how many a feed may take of the items that it asks for.
func (l *Lender) Lend(items int) int {
	b := l.budget
	spare, unheard := lentSpare*b.rating, l.lent[:]
	switch {
	case b.terms.overloaded():
		return 0
	case b.terms.Spare <= b.ledgers[0].calmSpare(): // a loan is in the window's debt once its row has come
		spare, unheard = b.terms.Spare*b.origins, l.lent[:fresh+1]
	}
	room := int(l.part * spare)
	for _, lent := range unheard {
		room -= lent
	}
	items = max(0, min(items, room))
	l.lent[0] += items
	return items
}

// A loan is what a gate has borrowed. What is unspent lapses with the tick after the one in which it came.
type loan struct {
	backed            bool
	borrowed, unspent int // the first in this tick
}

// Back says, before Tick, whether a builder is there to ask. If none is, the relay has its own part of the spare.
func (g *Gate) Back(backed bool) { g.backed = backed }

// Borrowable is how many more items the relay may take on loan in this tick, whatever a builder offers. So a hostile
// one can at most double a wary relay's lease. In a calm, a segment stays within what other ledgers take for demand.
func (g *Gate) Borrowable() int {
	l := g.ledger
	switch {
	case g.terms.overloaded():
		return 0
	case g.wary:
		return int(g.rate+leastDepth+l.spare()) - g.borrowed
	}
	return int(l.share()+2*l.calmSpare()) - g.borrowed
}

// Borrow takes a builder's loan.
func (g *Gate) Borrow(items int) {
	items = max(0, min(items, g.Borrowable()))
	g.borrowed, g.unspent = g.borrowed+items, g.unspent+items
}
