package credit

import (
	"math"
	"slices"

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
	largest       float64 // of its segments, since it last had none deferred
	turns         int     // given, and not yet taken
	turnsUntil    set.Tick
	hurried       float64 // what it has had by turns, or young from the reserve, less what it has earned since
	inrush        float64 // what it has had for nothing, since the node fell behind
}

// A queue decides which segments are carried now.
//
// Invariant: but for about a pool's worth in each catch-up, all that is carried has been paid for from its origin's allowance or from the
// reserve. Both fill at bounded rates. A waiting origin's fills too, so every deferred segment gets its turn.
type queue struct {
	slack                float64
	reserve, fullReserve float64
	inrush               float64 // of all origins, beyond their own parts
	// earned is how much of the drip one origin may go on taking in a tick. A relay shares the drip among all that wait in its
	// shard. A builder sees only its own feeds wait, and what it carries of theirs every builder must be sent, so it allows its part.
	earned  float64
	own     *account // the relay's, or nil
	waiting set.Bitmap
	turns   []int
}

func (l *Ledger) openQueue(builder bool, builders int) {
	l.earned = math.Inf(1)
	l.slack, l.fullReserve = relaySlack, reserveBytes/itemBytes
	if l.sharded {
		l.fullReserve /= 2
	}
	if builder {
		l.slack, l.fullReserve, l.earned = builderSlack, 2*l.fullReserve, leastDrip/float64(builders)
	}
	l.reserve = l.fullReserve
	for i := range l.accounts {
		l.accounts[i].balance = l.savings(&l.accounts[i])
	}
}

// savings is the most that an origin's balance may be. It is always more than its gate's depth.
func (l *Ledger) savings(a *account) float64 {
	saved := max(savedTicks*l.share(), min(l.fullReserve, 2*l.pool)/l.origins())
	return l.slack * (saved + fresh*a.rate + 4*leastDepth)
}

// Carry counts a segment that has just been proven, the node's own too. It reports
// whether the segment goes live. If not it is deferred, and kept as a stub.
func (l *Ledger) Carry(s *set.Segment) bool {
	name, weight := s.Name(), weigh(s.Len(), len(s.Bodies()))
	a := &l.accounts[name.Origin]
	afforded := weight <= a.balance
	carried := l.pay(a, name, weight)
	if !carried {
		l.waiting.Add(name.Origin)
	}
	if a.largest = max(a.largest, weight); !l.waiting.Has(name.Origin) { // so a flood takes no credit from the others
		l.note(a, afforded, entry{name.Tick, float32(weight), float32(weight) * float32(s.Demand()) / float32(s.Len())})
	}
	return carried
}

func (l *Ledger) pay(a *account, name set.Name, weight float64) bool {
	// A young segment that leaps far over what its origin has asked for is deferred at the first honest node, and spreads no further.
	old := name.Tick < l.now-maxLag
	backlog := old || weight <= 2*a.asked+4*leastDepth && l.mayHurry(a)
	switch {
	case a == l.own || l.situation.CatchingUp && l.rushIn(a, weight):
	case a.turns > 0 && l.now <= a.turnsUntil:
		a.turns, a.balance, a.hurried = a.turns-1, a.balance-weight, a.hurried+weight
	case l.waiting.Has(name.Origin):
		return false
	case weight <= a.balance:
		a.balance -= weight
	case backlog && weight <= l.reserve && float64(l.situation.Pending) < l.pool*3/4:
		if l.reserve -= weight; !old {
			a.hurried += weight
		}
	default:
		return false
	}
	return true
}

// rushIn reports whether a node that is catching up may take a segment for nothing. Hostile origins have many pools' worth to give it.
func (l *Ledger) rushIn(a *account, weight float64) bool {
	switch {
	case a.inrush+weight <= inrushParts*l.pool/l.origins():
		a.inrush += weight
	case l.inrush+weight <= max(l.pool/2, l.fullReserve):
		l.inrush += weight
	default:
		return false
	}
	return true
}

func (l *Ledger) mayHurry(a *account) bool { return a.hurried < hurriedCeilings*l.ceiling }

func (l *Ledger) refill() {
	l.waiting, l.turns = slices.Clone(l.situation.Deferred), l.turns[:0]
	drip, pace := (l.slack-1)*max(l.equalPart, leastDrip/(relaySlack-1)), l.slack*l.share()
	hurry := pace
	if l.reserve = min(l.reserve+drip, l.fullReserve); l.reserve == l.fullReserve && float64(l.situation.Pending) < l.pool/2 {
		hurry = max(pace, drip/float64(max(1, l.waiting.Len())))
	}
	level := l.terms.Level
	if l.heeded && l.withinPart() { // its relays may have lifted it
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
		a.hurried = max(0, a.hurried-l.slack*a.rate-l.earned)
		switch deferred := l.situation.Deferred.Has(origin); {
		case deferred && l.mayHurry(a):
			l.serve(a, origin, hurry)
		case deferred:
			l.serve(a, origin, pace)
		case a.turns == 0:
			a.largest = 0
		}
		if l.waiting.Has(origin) {
			continue
		}
		// An allowance rises no sooner than a gate can, and falls slowly, since the gate may hear of an overload later.
		credit := min(level, max(l.share(), l.claim(a, l.heard(a)-fresh, fresh, mostAsked))+l.calmSpare()/2)
		a.rate = max(credit, a.rate*(1-1.0/maxLag))
		a.balance = min(a.balance+l.slack*a.rate, l.savings(a))
	}
}

// serve gives an origin the turns that it can pay for. Those that must save up for theirs take them in different
// ticks, though they began together. One that could pay for more stops waiting, or each new segment would keep it in line.
func (l *Ledger) serve(a *account, origin int, pace float64) {
	size := max(a.largest, 1)
	a.balance = min(a.balance+pace, l.savings(a)+pace+2*size)
	saving, period := size > l.savings(a)/2, set.Tick(math.Ceil(size/pace))
	if saving && (l.now+set.Tick(origin))%period != 0 {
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

// Waiting returns the origins whose new segments should be fetched only as stubs for now. The caller must not change it.
func (l *Ledger) Waiting() set.Bitmap { return l.waiting }

// Turns lists, after Tick, the origins whose oldest deferred segment is to be fetched whole
// now, once for each segment. Carry takes those that come within six ticks.
func (l *Ledger) Turns() []int { return l.turns }
