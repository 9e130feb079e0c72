package credit

import (
	"math"
	"time"
)

// Gate holds a relay to its own credit. It is a token bucket.
type Gate struct {
	ledger *Ledger
	own    *account

	rate, depth, tokens float64
	filledAt            time.Duration
	present             int // ticks since the relay was last away

	asked         [history]float64 // in this tick, and then in those before
	items, bytes  int              // taken in this tick
	refused, owed int              // and not yet declared: in this tick, and in the one before
}

// NewGate returns the gate of the relay that keeps the ledger.
func NewGate(l *Ledger, origin int) *Gate {
	g := &Gate{ledger: l, present: maxLag, own: &l.accounts[origin]}
	g.Tick()
	return g
}

// Tick takes up the credit that the ledger's Tick has worked out.
func (g *Gate) Tick() {
	l := g.ledger
	if g.present++; l.behind {
		g.Away()
	}
	known := g.known()
	spare, drip := max(0, max(T.Hot*l.part, T.Least)-l.debt)/float64(len(l.accounts)), 0.0
	if min(l.calm, g.present) > maxLag || l.noisy() && !l.overloaded() {
		spare = l.spare()
		drip = T.Drip * spare
	}
	g.rate = min(l.level, max(T.Floor*l.share(), known+T.Margin*math.Sqrt(known))+drip)
	g.depth = T.Base + spare + T.MD*math.Sqrt(known)
	if (g.asked[0]+g.asked[1])/2 > l.level {
		g.depth = T.Held + math.Sqrt(l.level)
	}
	g.depth = max(2, g.depth*min(1, float64(g.present+1)/T.Ret))
	unheard := 0.0
	for age := range int(T.W) {
		unheard += g.asked[age] - g.rate
	}
	if !l.overloaded() {
		g.tokens = max(g.tokens, g.depth-max(0, unheard))
	}
	if drip == 0 && (l.overloaded() || unheard > T.Stop*g.depth) {
		g.rate = min(g.rate, max(T.Floor2*l.share(), known*T.Grow))
	}

	copy(g.asked[1:], g.asked[:])
	g.asked[0], g.items, g.bytes = 0, 0, 0
	g.owed, g.refused = g.refused+int(T.Owed*float64(g.owed)), 0
}

func (g *Gate) known() float64 {
	least := math.Inf(1)
	for age := range g.ledger.lag + int(T.Span) {
		least = min(least, (g.asked[age]+g.asked[age+1])/2)
	}
	var sum, n float64
	for _, asked := range g.asked[:int(T.Mem)] {
		if asked <= least+T.Ex*(1+math.Sqrt(least)) {
			sum, n = sum+asked, n+1
		}
	}
	return sum / n
}

// Away tells the gate that the relay has turned an item down without asking it, because it
// isn't ready or its disk has failed. An overload may then be going on that nobody hears of.
func (g *Gate) Away() {
	if g.ledger.noisy() {
		return
	}
	g.present, g.ledger.quiet = 0, 0
	g.tokens = min(g.tokens, g.depth/T.Ret)
	usual := T.Usual * g.own.usual * min(1, T.Target*g.ledger.part/max(1, g.ledger.usual))
	if g.ledger.overloaded() {
		usual, g.tokens = 0, min(g.tokens, 1)
	}
	for age := range g.asked {
		g.asked[age] = usual
	}
	g.rate = min(g.rate, max(usual, T.Floor2*g.ledger.share()))
}

// Open reports whether an item may be accepted now. A no counts as demand.
func (g *Gate) Open(steady time.Duration) bool {
	open := g.room(steady) > 0
	if !open {
		g.Refused()
	}
	return open
}

// Take counts an item as accepted. Open must just have said yes.
func (g *Gate) Take(bodyBytes int) {
	w := weigh(g.items+1, g.bytes+bodyBytes) - weigh(g.items, g.bytes)
	g.items, g.bytes = g.items+1, g.bytes+bodyBytes
	g.tokens -= w
	g.asked[0] += w
}

// Refused counts, as demand, an item that was turned down to leave room for other clients.
func (g *Gate) Refused() {
	g.refused++
	g.asked[0]++
}

// Room is how many more items the gate would let in at once.
func (g *Gate) Room() int { return int(max(0, g.tokens)) }

func (g *Gate) room(steady time.Duration) int {
	g.tokens = min(g.depth, g.tokens+g.rate*float64(steady-g.filledAt)/float64(g.ledger.cadence.Length()))
	g.filledAt = steady
	return int(max(0, g.tokens))
}

// PerTick is what the relay may go on accepting, in items a tick.
func (g *Gate) PerTick() float64 { return g.rate }

// Declare returns the demand field of the segment that is being closed: how many items were refused since the last one.
func (g *Gate) Declare() uint16 {
	refused := min(g.refused+g.owed, math.MaxUint16)
	g.refused, g.owed = 0, 0
	return uint16(refused)
}

// Depth is the most that Room can come to.
func (g *Gate) Depth() int { return int(g.depth) }

// Allowance is what the relay may go on accepting, in items a second.
func (g *Gate) Allowance() float64 { return g.rate / g.ledger.cadence.Length().Seconds() }

// Overloaded reports whether the relay believes that its shard is offered more than its part of the rating.
func (g *Gate) Overloaded() bool { return g.ledger.overloaded() && !g.ledger.behind }
