package credit

import "github.com/tidewater-chain/tidewater/set"

// A builder learns a segment's size only when the segment has come. Another builder has by then proven and sent it, and this one has read
// and hashed it. So once a segment of an origin has been refused, its others are asked of builders only as they can be paid for.
//
// Invariant: what has been ordered of such an origin, each at the size of the largest that was refused, would be carried if it came now.
// Old and young segments are ordered apart, as they are paid for.

// orders is what a builder has asked other builders for, of one origin's old segments or of its young ones.
type orders struct {
	refused      float64 // the weight of the largest segment that was, or 0
	refusedAt    set.Tick
	ordered      int // segments that may be on their way
	orderedUntil set.Tick
}

// orderTicks is how long an order may take.
const orderTicks = maxLag / 2

func (l *Ledger) ordersFor(a *account, row set.Tick) *orders {
	if l.old(row) {
		return &a.oldOrders
	}
	return &a.youngOrders
}

// Rationed returns the origins whose segments need an Order. The caller must not change it.
func (l *Ledger) Rationed() set.Bitmap { return l.stock.rationed }

// Order reports whether a builder may ask for a rationed origin's segment in a row, and if so counts it as on its way.
// The funds that all shards share must also have enough for the other orders.
func (l *Ledger) Order(row set.Tick, origin int) bool {
	name, w := set.Name{Tick: row + l.setBack, Origin: origin}, l.warehouse
	o := l.ordersFor(&l.accounts[origin], name.Tick)
	if o.refused == 0 {
		return true
	}
	trial, before := l.accounts[origin], *w
	trial.turns, trial.promised = 0, 0 // those are for what feeds have been asked
	others := w.ordered - o.refused*float64(o.ordered)
	w.young.left, w.late.left, w.store = w.young.left-others, w.late.left-others, w.store-others
	paid := true
	for i := 0; i <= o.ordered && paid; i++ {
		paid = l.pay(&trial, name, o.refused)
	}
	if *w = before; paid {
		w.setOrdered(o, o.ordered+1)
		o.orderedUntil = l.now + orderTicks
	}
	return paid
}

func (w *warehouse) setOrdered(o *orders, segments int) {
	w.ordered, o.ordered = w.ordered+o.refused*float64(segments-o.ordered), segments
}

// arrived notes what became of a segment.
func (l *Ledger) arrived(a *account, name set.Name, weight float64, carried bool) {
	switch o := l.ordersFor(a, name.Tick); {
	case l.warehouse == nil:
	case !carried:
		l.warehouse.setOrdered(o, 0)
		o.refused, o.refusedAt = max(o.refused, weight), l.now
		l.stock.rationed.Add(name.Origin)
	case o.ordered > 0:
		l.warehouse.setOrdered(o, o.ordered-1)
	}
}

// reviewOrders is for each tick. An origin is rationed until the segment that was refused must have expired.
func (l *Ledger) reviewOrders() {
	var rationed set.Bitmap
	for origin := range l.stock.rationed.All() {
		a := &l.accounts[origin]
		for _, o := range []*orders{&a.oldOrders, &a.youngOrders} {
			if l.now > o.orderedUntil {
				l.warehouse.setOrdered(o, 0)
			}
			if l.now > o.refusedAt+l.warehouse.horizon {
				l.warehouse.setOrdered(o, 0)
				o.refused = 0
			}
			if o.refused > 0 {
				rationed.Add(origin)
			}
		}
	}
	l.stock.rationed = rationed
}
