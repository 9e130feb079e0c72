package credit

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A relay and a builder allow an origin these multiples of the credit that they think it has, since no two ledgers quite agree.
	relaySlack, builderSlack = 1.15, 1.5
	// savedTicks of its equal share are kept for an origin that isn't heard. A hostile tenth can spend three ticks of the rating so.
	savedTicks = 32
	// reserveBytes is for a heal's backlog beyond that. It is a third of what 13 MB/s leaves
	// over 10 s at rated load. A shard has half as much, of its 4 MB/s.
	reserveBytes = 15e6
	// leastDrip, in items a tick, is 200 KB/s: the least at which the reserve fills, and deferred segments are fetched.
	leastDrip = 300
	// mostTurns in a tick bounds what an origin gains by sending small segments before large ones.
	mostTurns = 8
	// hurriedCeilings is how many full segments an origin may have ahead of its pace: those of the ticks that it takes to be believed.
	hurriedCeilings = maxLag
	// A node that is catching up takes inrushParts equal parts of the pool from any origin, and half of the pool beyond those.
	inrushParts = 4
)

// An allowance is what a node lets one origin's segments cost it.
type allowance struct {
	asked         float64 // by its own word, in its last few segments
	rate, balance float64
	bulk          float64 // by how much the items of its last segment weighed more than one each
	largest       float64 // of its segments, since it last had none deferred
	turns         int     // given, and not yet taken
	turnsUntil    set.Tick
	hurried       float64 // what it has had by turns, or young from the reserve, less what it has earned since
	inrush        float64 // what it has had for nothing, since the node fell behind
	floods        bool    // its young segments are among those that wait; at a relay, all are
	backlog
	oldOrders, youngOrders orders
}

// weigh is what so many of the origin's items may weigh. Its credit is for items, however large.
func (a *allowance) weigh(items float64) float64 { return items * (1 + a.bulk) }

// A queue decides which segments are carried now.
//
// Invariant: but for about a pool's worth in each catch-up, all that is carried has been paid for from its origin's allowance, from the
// reserve or as arrears (backlog.go). All fill at bounded rates. A waiting origin's fills too, so every deferred segment gets its turn.
type queue struct {
	slack                float64
	reserve, fullReserve float64 // a builder draws on its warehouse's instead
	inrush               float64 // of all origins, beyond their own parts
	// earned is how much of the drip one origin may go on taking in a tick. A relay shares the drip among all that wait in its
	// shard. A builder sees only its own feeds wait, and what it carries of theirs every builder must be sent, so it allows its part.
	earned  float64
	bundle  float64  // what any origin may save up for bundles; 0 under a low ceiling, where a flood would pass for one
	own     *account // the relay's, or nil
	waiting set.Bitmap
	// flooding is the origins whose young segments wait too.
	flooding set.Bitmap
	turns    []int

	warehouse *warehouse // a builder's, or nil
	stock     stock
}

// A stock is one shard's part of a warehouse.
type stock struct {
	held      float64
	claimants int
	rationed  set.Bitmap // see Rationed
}

func (l *Ledger) openQueue(g *genesis.Genesis, builder bool) {
	l.earned = math.Inf(1)
	l.slack, l.fullReserve = relaySlack, reserveBytes/itemBytes
	if l.sharded() {
		l.fullReserve /= 2
	}
	if builder {
		l.slack, l.fullReserve, l.earned = builderSlack, 2*l.fullReserve, leastDrip/float64(len(g.Builders))
		l.warehouse = newWarehouse(g)
	}
	if l.reserve = l.fullReserve; g.SegmentItems != 0 {
		l.bundle = l.bundleSavings()
	}
	for i := range l.accounts {
		a := &l.accounts[i]
		a.balance, a.saved, a.due = l.fullBalance(a), l.savings(a), math.Inf(1)
	}
}

// drip is what a node with some slack adds to a reserve in a tick, beside a rating.
func drip(slack, rating float64) float64 { return (slack - 1) * max(rating, leastDrip/(relaySlack-1)) }

// rateQueue follows a change of the rating. What has been saved up stays as it is.
func (l *Ledger) rateQueue(g *genesis.Genesis) {
	if g.SegmentItems != 0 {
		l.bundle = l.bundleSavings()
	}
	if w := l.warehouse; w != nil {
		rated := newWarehouse(g)
		rated.young.left, rated.late.left = w.young.left, w.late.left
		w.unit, w.lump, w.young, w.late = rated.unit, rated.lump, rated.young, rated.late
	}
}

// savings is what an origin may save up, apart from bundles. It is always more than its gate's depth.
func (l *Ledger) savings(a *account) float64 {
	saved := max(savedTicks*l.share(), min(l.fullReserve, 2*l.pool)/l.origins())
	return l.slack * (saved + fresh*a.rate + 4*leastDepth)
}

// Carry counts a segment that has just been proven, the node's own too. It reports
// whether the segment goes live. If not it is deferred, and kept as a stub.
func (l *Ledger) Carry(s *set.Segment) bool {
	weight := weigh(s.Len(), len(s.Bodies()))
	return l.carry(s.Name(), weight, entry{used: float32(s.Len()), asked: float32(s.Asked())})
}

func (l *Ledger) carry(name set.Name, weight float64, e entry) bool {
	name.Tick += l.setBack
	a := &l.accounts[name.Origin]
	// A gateway's segment of an earlier life says nothing of what the others allow it now. A small one tells its relay what demand is usual.
	if a == l.own && l.old(name.Tick) && e.used > genesis.SmallCeiling {
		return true
	}
	e.tick, a.bulk = name.Tick, weight/float64(e.used)-1
	afforded := weight <= a.balance
	l.hear(a, name.Tick)
	carried := l.pay(a, name, weight)
	l.arrived(a, name, weight, carried)
	if !carried {
		l.wait(name.Origin, !l.apart(name.Tick) && !l.inArrears(a, name.Tick))
	} else if l.warehouse != nil {
		l.stock.held, l.warehouse.held = l.stock.held+weight, l.warehouse.held+weight
	}
	if a.largest = max(a.largest, weight); carried && !l.flooding.Has(name.Origin) { // so a flood takes no credit from the others
		l.believe(a, name.Tick, float64(min(e.used, 2*e.asked+leastDepth)))
		asked := a.asked
		if l.note(a, afforded, e); l.apart(name.Tick) || l.inArrears(a, name.Tick) { // or one old segment would open the young reserve
			a.asked = min(a.asked, max(asked, a.due/span))
		}
	}
	return carried
}

func (l *Ledger) old(row set.Tick) bool { return row < l.now-maxLag }

// apart reports whether a row's segments are paid for as a builder's backlog.
func (l *Ledger) apart(row set.Tick) bool { return l.warehouse != nil && l.old(row) }

// draw reports whether a reserve has paid for a segment. A builder's are for all of its shards together.
// No origin has more of the young one than it leaves, so floods leave room for an honest leap.
func (l *Ledger) draw(a *account, row set.Tick, weight float64) bool {
	left, kept := &l.reserve, 0.0
	if l.apart(row) {
		left = &l.warehouse.late.left
	} else if l.warehouse != nil {
		left, kept = &l.warehouse.young.left, a.hurried
	}
	if weight > *left-kept {
		return false
	}
	*left -= weight
	return true
}

func (l *Ledger) wait(origin int, floods bool) {
	if l.waiting.Add(origin); floods {
		l.accounts[origin].floods = true
		l.flooding.Add(origin)
	}
}

// fits is for any node. A relay's pool is bounded by what it lets origins have.
func (l *Ledger) fits(weight, room float64) bool {
	return l.warehouse == nil || l.warehouse.fits(weight, room)
}

// uncrowded reports whether there is room for what is nobody's own credit. A relay keeps a part of its pool for its clients.
func (l *Ledger) uncrowded(part float64) bool {
	if l.warehouse != nil {
		return l.warehouse.fits(0, sharedRoom)
	}
	return float64(l.situation.Pending) < part*l.pool
}

func (l *Ledger) pay(a *account, name set.Name, weight float64) bool {
	// A young segment that leaps far over what its origin has asked for is deferred at the first honest node, and spreads no further.
	old := l.old(name.Tick)
	backlog := old && l.likelyBacklog(a, name.Tick, weight) || !old && weight <= 2*a.weigh(a.asked)+4*leastDepth && l.mayHurry(a)
	switch {
	case !l.fits(weight, wholeRoom) || old && !l.fits(weight, oldRoom):
		return false
	case a == l.own: // its balance tells its gate what the others would let it send
		a.balance = max(0, a.balance-weight)
	case l.situation.CatchingUp && l.rushIn(a, weight):
	case (l.apart(name.Tick) || l.inArrears(a, name.Tick)) && l.payBacklog(a, name.Tick, weight):
	case a.turns > 0 && l.now <= a.turnsUntil:
		a.turns, a.balance, a.hurried = a.turns-1, a.balance-weight, a.hurried+weight
	case l.Waiting(name.Tick).Has(name.Origin):
		return false
	case weight <= a.balance && (!l.apart(name.Tick) || a.floods):
		a.balance -= weight
	case backlog && l.uncrowded(0.75) && l.draw(a, name.Tick, weight):
		if !old || l.sharded() && l.warehouse == nil {
			a.hurried += weight
		}
	default:
		return false
	}
	return true
}

// likelyBacklog has a sharded relay stop a flood of old rows, which would otherwise cost every relay its whole reserve in the same seconds.
// In one tick an origin may have ten equal parts of the reserve, and what its usual load has come to since the row. Builders get the rest from their feeds.
func (l *Ledger) likelyBacklog(a *account, row set.Tick, weight float64) bool {
	if l.warehouse != nil || !l.sharded() || a.newest == 0 {
		return true
	}
	return a.hurried+weight <= 10*l.fullReserve/l.origins()+unheardGrowth*l.claim(a, a.newest, current, 1)*float64(l.now-row)
}

// rushIn reports whether a node that is catching up may take a segment for nothing. Hostile origins have many pools' worth to give it.
// Beyond an origin's own part, a builder goes on to its arrears.
func (l *Ledger) rushIn(a *account, weight float64) bool {
	switch {
	case a.inrush+weight <= inrushParts*l.pool/l.origins():
		a.inrush += weight
	case l.warehouse == nil && l.inrush+weight <= max(l.pool/2, l.fullReserve):
		l.inrush += weight
	default:
		return false
	}
	return true
}

func (l *Ledger) mayHurry(a *account) bool { return a.hurried < hurriedCeilings*l.ceiling() }

func (l *Ledger) refill() {
	l.waiting, l.flooding, l.turns = slices.Clone(l.situation.Deferred), nil, l.turns[:0]
	if l.warehouse != nil {
		l.restock()
		l.reviewOrders()
	}
	drip, pace := drip(l.slack, l.equalPart), l.slack*l.share()
	hurry := pace
	if l.reserve = min(l.reserve+drip, l.fullReserve); l.reserve == l.fullReserve && l.uncrowded(0.5) {
		hurry = max(pace, drip/float64(max(1, l.waiting.Len())))
	}
	level := l.terms.Level
	if l.counsel.heeded && l.withinPart() { // its relays may have lifted it
		level = math.Inf(1)
	}
	for origin := range l.accounts {
		a := &l.accounts[origin]
		if !l.situation.CatchingUp {
			a.inrush, l.inrush = 0, 0
		}
		if l.now > a.turnsUntil {
			a.turns = 0
		}
		a.hurried = max(0, a.hurried-l.slack*a.weigh(a.rate)-l.earned)
		deferred := l.situation.Deferred.Has(origin)
		switch a.floods = deferred && (a.floods || l.warehouse == nil); {
		case a.floods && l.mayHurry(a) && l.warehouse != nil:
			l.serve(a, origin, pace+l.warehouse.beg(hurry-pace))
		case a.floods && l.mayHurry(a):
			l.serve(a, origin, hurry)
		case a.floods:
			l.serve(a, origin, pace)
		case !deferred && a.turns == 0:
			a.largest = 0
		}
		unused := 0.0
		if a.floods && l.waiting.Has(origin) {
			l.flooding.Add(origin)
		} else {
			unused = l.earn(a, level)
		}
		if l.warehouse != nil {
			l.serveBacklog(a, origin, unused)
		}
		if !l.fits(l.ceiling(), oldRoom) { // or bodies would be fetched only to be thrown away
			l.waiting.Add(origin)
		}
		if !l.fits(l.ceiling(), wholeRoom) {
			l.flooding.Add(origin)
		}
	}
}

// earn adds a tick's credit to an origin's balance, and returns what that has no room for.
// An allowance rises no sooner than a gate can, and falls slowly, since the gate may hear of an overload later.
func (l *Ledger) earn(a *account, level float64) (unused float64) {
	credit := min(level+a.bonus, max(l.share(), l.claim(a, l.heard(a)-fresh, fresh, mostAsked))+l.calmSpare()/2)
	a.rate = max(credit, a.rate*(1-1.0/maxLag))
	pay := l.slack * a.weigh(a.rate)
	earned := a.balance + pay
	a.balance = min(earned, l.fullBalance(a))
	return min(earned-a.balance, pay)
}

// serve gives an origin the turns that it can pay for. Those that must save up for theirs take them in different
// ticks, though they began together. One that could pay for more stops waiting, or each new segment would keep it in line.
func (l *Ledger) serve(a *account, origin int, pace float64) {
	size := max(a.largest, 1)
	a.balance = min(a.balance+pace, l.savings(a)+pace+2*size)
	saving, period := size > l.savings(a)/2, set.Tick(math.Ceil(size/pace))
	if saving && (l.now+set.Tick(origin))%period != 0 || !l.fits(size, oldRoom) {
		return
	}
	for range min(int(a.balance/size), mostTurns) {
		a.turns, a.turnsUntil = min(a.turns+1, fresh*mostTurns), l.now+maxLag
		l.turns = append(l.turns, origin)
	}
	if !saving && a.balance >= l.savings(a)/2+size {
		l.waiting.Remove(origin)
	}
}

// Waiting returns the origins whose segments in a row should be fetched only as stubs for now. The caller must not change it.
func (l *Ledger) Waiting(row set.Tick) set.Bitmap {
	row += l.setBack
	if l.old(row) {
		return l.waiting
	}
	return l.flooding
}

// Turns lists, after Tick, the origins whose oldest deferred segment is to be fetched whole
// now, once for each segment. Carry takes those that come within six ticks.
func (l *Ledger) Turns() []int { return l.turns }
