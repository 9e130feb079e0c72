package forecast

import (
	"math"
	"time"
)

const (
	// leastDepth lets two items in together.
	leastDepth = 2
	// A relay that is busier than its share has margins for chance, in deviations of the
	// excess. For the others the spare is enough. These two were chosen by a race.
	rateMargin, depthMargin = 1.5, 3.5
	// hottestShard is the multiple of its equal part that chance offers to one shard of 16, at rated load.
	hottestShard = 1.15
)

// Gate holds a relay to its own credit. It is a token bucket, whose rate is the demand that
// the others know of and whose depth is the spare.
//
// Invariant: tokens come at the rate, which is never over the level. The bucket is topped up beyond
// that only outside an overload, and only as far as the relay was not asked for more in the ticks that
// even its neighbours haven't heard of. So a surge spends the spare once, however long its news takes.
type Gate struct {
	ledger *Ledger
	own    *account

	rate, depth, tokens float64
	filledAt            time.Duration
	away                bool // since then
	returning           int  // ticks until the others have surely heard that it is back

	asked         [span]float64 // in this tick, and then in those before
	items, bytes  int           // taken in this tick
	refused, owed int           // and not yet declared: in this tick, and before it
}

// NewGate returns the gate of the relay that keeps the ledger, whose own segments are then never deferred.
func NewGate(l *Ledger, origin int) *Gate {
	g := &Gate{ledger: l, own: &l.accounts[origin]}
	l.own = g.own
	g.Tick()
	return g
}

// Tick takes up the credit that the ledger's Tick has just worked out.
func (g *Gate) Tick() {
	l := g.ledger
	if g.returning--; l.behind() {
		g.Away()
	}
	known := g.known()
	noise := math.Sqrt(max(0, known-l.share()))
	g.rate = max(l.share(), known) + rateMargin*noise
	if l.overbooked() {
		g.rate += l.spare() / maxLag
	}
	g.rate, g.depth = min(g.rate, l.level), leastDepth+l.spare()+depthMargin*noise
	if (g.asked[0]+g.asked[1])/2 > l.level { // it would spend any depth at once
		g.depth = leastDepth + math.Sqrt(l.level)
	}

	unheard := max(0, g.asked[0]+g.asked[1]-fresh*g.rate)
	if l.quiet > 1 || l.overbooked() { // one quiet tick may be a trough that is already over
		g.tokens = max(g.tokens, g.depth-unheard)
	}
	if !l.overbooked() && (l.overloaded() || unheard > g.depth*2/3) { // margins are for chance, and this is none
		g.rate = min(g.rate, max(g.trickle(), target*known))
	}
	g.tokens = min(g.tokens, g.depth)

	copy(g.asked[1:], g.asked[:])
	g.asked[0], g.items, g.bytes = 0, 0, 0
	g.owed, g.refused = g.owed/2+g.refused, 0 // old refusals would be news of an overload that has ended
}

// known is this relay's demand, leaving out any rise that the others haven't had time to hear of, and any past crest.
func (g *Gate) known() float64 {
	least := math.Inf(1)
	for age := range g.ledger.lag {
		least = min(least, (g.asked[age]+g.asked[age+1])/2)
	}
	var sum, ticks float64
	for _, asked := range g.asked[:max(maxLag-1, g.ledger.lag+1)] {
		if asked <= least+2.75*(1+math.Sqrt(least)) { // the least is itself about a deviation low
			sum, ticks = sum+asked, ticks+1
		}
	}
	return sum / ticks
}

// trickle is the least rate in an overload. Relays that have just returned to one
// come on top of the target until they are heard of, but must carry something to be.
func (g *Gate) trickle() float64 {
	if g.returning > 0 {
		return g.ledger.share() / 2
	}
	return target * g.ledger.share()
}

// Away tells the gate that the relay has turned an item down without asking it, because it isn't ready
// or its disk has failed. If many relays are away, an overload may be going on that nobody hears of. So unless
// the others show that there is none, the relay comes back with what it used to carry, and earns the spare again.
func (g *Gate) Away() {
	l := g.ledger
	if l.noisy() || l.usual == 0 { // there is nothing to go by, but nor has an overload's start been seen
		l.quiet = min(l.quiet, fresh)
		return
	}
	resume := l.part
	if l.overloaded() || l.skipped || l.live <= l.origins()/10 || l.total > 1.5*l.share()*l.live {
		resume = g.own.usual * min(1, target*l.part/l.usual)
		if g.tokens = min(g.tokens, leastDepth+l.share()); l.overloaded() {
			resume, g.tokens = 0, min(g.tokens, 1)
		}
		l.quiet, l.calm, g.away, g.returning = 0, 0, true, maxLag
	}
	for age := range g.asked {
		g.asked[age] = resume
	}
	g.rate = min(max(resume, g.trickle()), l.level)
}

// Open reports whether an item may be accepted now. A no counts as demand.
func (g *Gate) Open(steady time.Duration) bool {
	if !g.away {
		g.tokens = min(g.depth, g.tokens+g.rate*float64(steady-g.filledAt)/float64(g.ledger.cadence.Length()))
	}
	g.filledAt, g.away = steady, false
	if g.tokens < 1 {
		g.Refused()
	}
	return g.tokens >= 1
}

// Refused counts as demand an item that Open let in, but that was turned down to leave room for other clients.
func (g *Gate) Refused() {
	g.refused++
	g.asked[0]++
}

// Take counts an item as accepted. Open must just have said yes.
func (g *Gate) Take(bodyBytes int) {
	weight := weigh(g.items+1, g.bytes+bodyBytes) - weigh(g.items, g.bytes)
	g.items, g.bytes = g.items+1, g.bytes+bodyBytes
	g.tokens -= weight
	g.asked[0] += weight
}

// Room is how many more items the gate would let in at once, as of the last Open.
func (g *Gate) Room() int { return int(max(0, g.tokens)) }

// Depth is the most that Room can come to.
func (g *Gate) Depth() int { return int(g.depth) }

// Declare returns the demand field of the segment that is being closed: the items refused since the last one.
func (g *Gate) Declare() uint16 {
	refused := min(g.refused+g.owed, math.MaxUint16)
	g.refused, g.owed = 0, 0
	return uint16(refused)
}

// Allowance is what the relay may go on accepting, in items a second.
func (g *Gate) Allowance() float64 { return g.rate / g.ledger.cadence.Length().Seconds() }

// Overloaded reports whether the relay has good reason to believe that the network is offered more
// than its rating. Other refusals last only until the relay's demand has been heard of.
func (g *Gate) Overloaded() bool {
	l := g.ledger
	return l.overloaded() && !l.behind() && (!l.sharded || beyond(l.total, hottestShard*l.equalPart))
}
