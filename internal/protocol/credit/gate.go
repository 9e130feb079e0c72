package credit

import (
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// Gate holds a relay to its own credit. It is a token bucket.
type Gate struct {
	ledger *Ledger

	rate, depth, tokens float64
	filledAt            time.Duration
	held                bool // at the level
	present             int  // ticks since the relay was last away

	asked         [history]float64 // in this tick, and then in those before
	items, bytes  int              // taken in this tick
	refused, owed int              // and not yet declared: in this tick, and in the one before
}

// NewGate returns the gate of the relay that keeps the ledger.
func NewGate(l *Ledger, _ int) *Gate {
	g := &Gate{ledger: l}
	g.Tick()
	return g
}

// Tick takes up the credit that the ledger's Tick has worked out.
func (g *Gate) Tick() {
	l := g.ledger
	if g.present++; l.seen.CatchingUp {
		g.Away()
	}
	known := math.Inf(1)
	for age := range l.lag + 1 {
		known = min(known, (g.asked[age]+g.asked[age+1])/2)
	}
	spare := max(0, T.Hot*l.part-l.debt)
	if min(l.quiet, g.present) > maxLag {
		spare = l.overbooking
	}
	spare /= float64(len(l.accounts))
	margin := T.Margin * math.Sqrt(known)
	depth := 2 + T.Depth*spare + 2*margin
	g.rate = min(l.level, max(T.Floor*l.share(), known+margin)+T.Drip*spare)
	held := (g.asked[0]+g.asked[1])/2 > l.level
	if held {
		depth = min(depth, 2+math.Sqrt(l.level))
	}
	if !l.overloaded() && g.present > 1 {
		g.tokens += max(0, depth-g.depth)
		if g.held {
			g.tokens = depth
		}
	}
	g.depth, g.tokens, g.held = depth, min(g.tokens, depth), l.overloaded()

	copy(g.asked[1:], g.asked[:])
	g.asked[0], g.items, g.bytes = 0, 0, 0
	g.owed, g.refused = g.refused, 0
}

// Away tells the gate that the relay has turned an item down without asking it, because it
// isn't ready or its disk has failed. An overload may then be going on that nobody hears of.
func (g *Gate) Away() {
	g.present = 0
	g.tokens = min(g.tokens, 1)
}

// Open reports whether an item may be accepted now. A no counts as demand.
func (g *Gate) Open(steady time.Duration) bool {
	g.tokens = min(g.depth, g.tokens+g.rate*float64(steady-g.filledAt)/float64(set.TickLength))
	g.filledAt = steady
	if g.tokens < 1 {
		g.refused++
		g.asked[0]++
	}
	return g.tokens >= 1
}

// Take counts an item as accepted. Open must just have said yes.
func (g *Gate) Take(bodyBytes int) {
	w := weigh(g.items+1, g.bytes+bodyBytes) - weigh(g.items, g.bytes)
	g.items, g.bytes = g.items+1, g.bytes+bodyBytes
	g.tokens -= w
	g.asked[0] += w
}

// Room is how many more items the gate would let in at once, as of the last Open.
func (g *Gate) Room() int { return int(max(0, g.tokens)) }

// Declare returns the demand field of the segment that is being closed: how many items were refused since the last one.
func (g *Gate) Declare() uint16 {
	refused := min(g.refused+g.owed, math.MaxUint16)
	g.refused, g.owed = 0, 0
	return uint16(refused)
}

// Allowance is what the relay may go on accepting, in items a second.
func (g *Gate) Allowance() float64 { return g.rate / set.TickLength.Seconds() }

// Overloaded reports whether the relay believes that its shard is offered more than its part of the rating.
func (g *Gate) Overloaded() bool { return g.ledger.overloaded() }
