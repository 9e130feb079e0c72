package credit

import (
	"math"
	"time"
)

const (
	// leastDepth lets two items in together.
	leastDepth = 2
	// waited is how many whole ticks fit in an item's wait for room.
	waited = 2
	// A relay that is busier than its share has margins for chance, in deviations of the
	// excess. For the others the spare is enough. These two were chosen by a race.
	rateMargin, depthMargin = 1.5, 3.5
)

// Gate holds a relay to its own lease. It is a token bucket, whose rate is the demand that
// the others know of and whose depth is the spare. Part of that must be borrowed (loan.go).
//
// Invariant: tokens come at the rate, which is never over the level. The bucket is topped up beyond
// that only outside an overload, and only as far as the relay was not asked for more in the ticks that
// even its neighbours haven't heard of. So a surge spends the spare once, however long its news takes.
// While an overload is recent the rate at most doubles in a tick, beyond what it was before, so wrong news costs little.
type Gate struct {
	ledger *Ledger
	origin int
	terms  Terms // that the rate and the depth are for

	rate, depth, tokens float64
	last, customary     float64 // rates: in the last tick, and before the overload
	filledAt, tickedAt  time.Duration
	away                bool // since it was filled
	wary                bool // from an overload until the next calm: it may only seem to be over, or others to be dead, since their news is late
	returning           int  // ticks until the others have surely heard that it is back

	asked      [span]float64 // in this tick, and then in those before
	heard      float64       // the part of it that the others know of
	unheard    float64       // and what even its neighbours don't, in all
	items      int           // taken in this tick
	unclosed   int           // taken in any tick, and in no segment yet
	offered    int           // in this tick, taken or not
	deferred   int           // of those, to count in the next
	undeclared float64       // in those before
	stretch    float64       // the length of the last tick
	lumps      lumps

	loan
}

// NewGate returns the gate of the relay that keeps the ledger, whose own segments are then never deferred.
func NewGate(l *Ledger, origin int) *Gate {
	g := &Gate{ledger: l, origin: origin, terms: unlimited}
	l.own = &l.accounts[origin]
	g.lease(true)
	return g
}

// Tick renews the lease, after the ledger's Tick.
func (g *Gate) Tick(steady time.Duration) {
	l := g.ledger
	g.fill(steady)
	if g.returning--; l.behind() {
		g.Away()
	}
	g.warm(steady)
	// What clients sent to a relay that was paused comes in a bunch, before its late tick or after it.
	stretch := math.Round(float64(steady-g.tickedAt) / float64(l.cadence.Length()))
	g.undeclared = g.undeclared/2 + float64(g.offered)/max(1, stretch, g.stretch) // old demand would be news of an overload that has ended
	g.tickedAt, g.stretch = steady, stretch

	if g.last = g.rate; !g.wary && !l.terms.overloaded() {
		g.customary = g.heard + rateMargin*g.lumps.deviation(g.heard)
	}
	g.heard, g.unheard = g.known(), g.asked[0]+g.asked[1]
	copy(g.asked[1:], g.asked[:])
	g.asked[0], g.items, g.offered, g.deferred = 0, 0, g.deferred, 0
	g.borrowed, g.unspent, g.whole = 0, min(g.unspent, g.borrowed), 0
	g.lumps.tick()
	g.lease(true)
}

// lease sets the rate and the depth by the ledger's terms.
func (g *Gate) lease(renew bool) {
	l, was := g.ledger, g.terms
	g.terms = l.terms
	g.wary = (g.wary || g.terms.overloaded() || g.returning > 0) && l.uneasy() && !l.noisy()
	spare, noise := l.spare(), g.lumps.deviation(max(0, g.heard-l.share()))
	calm := !l.uneasy() && g.returning <= 0 || l.noisy()
	if g.returning > 0 {
		spare = min(spare, max(2*l.equalPart, leastSpare)/l.origins())
	}
	if g.backed {
		spare *= 1 - lentPart
	}
	g.rate, g.depth = max(l.share(), g.heard)+rateMargin*noise, leastDepth+spare+depthMargin*noise
	if g.wary {
		g.rate = min(g.rate, max(2*g.last, 2*l.share(), g.customary))
	}
	if g.wary && !g.terms.overloaded() { // margins are what a crest spends, and chance can be borrowed for
		g.rate, g.depth = min(g.rate, target*max(l.share(), g.heard)), leastDepth+spare
	}
	unheard := max(0, g.unheard-fresh*g.rate)
	switch {
	case g.terms.overloaded():
		g.narrow(!was.overloaded())
	case calm:
		g.rate += spare / maxLag
		unheard = max(0, unheard-fresh*spare/maxLag)
	}
	if !g.terms.overloaded() && (renew || was.overloaded()) && g.returning < maxLag {
		g.tokens = max(g.tokens, g.depth-unheard)
	}
	if g.wary || g.terms.overloaded() { // little is lent now, so it saves up for a bundle
		g.depth += min(2*g.lumps.largest(), span*g.rate)
	}
	g.tokens = min(g.tokens, g.depth)
}

// narrow holds the lease to the level, with just the depth that chance needs there. A relay that
// is near the level gives up its spare at once. Those that have less than an item a tick take turns.
func (g *Gate) narrow(first bool) {
	level := g.terms.Level + g.ledger.own.bonus
	chance := math.Sqrt(level)
	g.unspent = 0
	g.rate = min(level, max(g.rate, target*g.ledger.share(), chance/2))
	if g.returning > 0 || g.ledger.situation.Unheard { // the level was set for the others, but it must carry something to be heard of
		g.rate = min(g.rate, max(g.heard, g.ledger.share()/2))
	}
	if g.quietInAFlood() {
		return
	}
	g.depth = min(g.depth, leastDepth+likely*chance)
	bystander := g.belowLevel() && level > 2*g.ledger.share() // the overload is a few others'
	if first && level < g.heard+leastDepth && !bystander {
		_, turn := math.Modf(float64(g.origin+int(g.ledger.now%1024)) * math.Phi)
		g.tokens = min(g.tokens, turn+chance/2)
	}
}

// quietInAFlood reports whether a small rating is overloaded by a few others, while this relay is asked for no more than its equal share and chance.
// The level is then a part of an item in a tick, so the relay needs its savings for any bunch. They are not topped up while the level lasts.
func (g *Gate) quietInAFlood() bool {
	var asked float64
	for _, a := range g.asked {
		asked += a
	}
	due := span * g.ledger.share()
	return g.ledger.noisy() && asked <= due+likely*math.Sqrt(due)+leastDepth && g.ledger.fewOverload()
}

// known is this relay's demand, leaving out any rise that the others haven't had time to hear of, and any past crest.
// In a lull, any rise may be the next crest. It then counts only when it has lasted as long as news can take, and its clients wait.
func (g *Gate) known() float64 {
	least := math.Inf(1)
	lag := g.ledger.lag
	if g.wary && !g.terms.overloaded() {
		lag = maxLag
	}
	for age := range lag {
		least = min(least, (g.asked[age]+g.asked[age+1])/2)
	}
	var sum, ticks float64
	for _, asked := range g.asked[:max(maxLag-1, lag+1)] {
		if asked <= least+2.75*(1+g.lumps.deviation(least)) { // the least is itself about a deviation low
			sum, ticks = sum+asked, ticks+1
		}
	}
	return sum / ticks
}

// Away tells the gate that the relay has turned an item down without asking it, because it isn't ready
// or its disk has failed. If many relays are away, an overload may be going on that nobody hears of. So the relay comes
// back with what it used to carry. Unless the others show that there is no overload, it also earns the spare again.
func (g *Gate) Away() {
	l := g.ledger
	if l.noisy() {
		return
	}
	resume := l.own.usual * min(1, target*l.part/max(1, l.usual))
	doubtful := l.terms.overloaded() || l.live <= l.origins()/10 || l.total > 1.5*l.share()*l.live || l.usual == 0
	if l.counsel.heeded && l.terms.calm() && !l.skipped { // a builder hears more than this relay's peers let it
		resume, g.returning = l.equalPart, 0
	} else if doubtful || l.skipped {
		if g.tokens = min(g.tokens, leastDepth+l.share()); l.terms.overloaded() {
			resume, g.tokens = 0, min(g.tokens, 1)
		}
		if l.live <= l.origins()/10 { // all may be coming back, each with the memory of a crest
			resume = 0
		}
		g.away, g.returning, l.alone.quiet, l.alone.calm = true, maxLag, 0, 0
	}
	for age := range g.asked {
		g.asked[age] = resume
	}
	g.heard, g.unheard = resume, 0
	g.rate = min(max(resume, l.share()), l.terms.Level)
}

func (g *Gate) fill(steady time.Duration) {
	if !g.away {
		g.tokens = min(g.depth, g.tokens+g.rate*float64(steady-g.filledAt)/float64(g.ledger.cadence.Length()))
	}
	g.filledAt, g.away = steady, false
}

// Room is how many items may be accepted now. However fast its load rises, a relay makes no segment that the others would take for a flood.
func (g *Gate) Room(steady time.Duration) int {
	if g.fill(steady); g.terms != g.ledger.terms { // a builder's have come
		g.lease(false)
	}
	l := g.ledger
	reserve := min(l.leap(l.own), 2*l.own.asked+4*leastDepth) // what the others' reserves pay for, if its balance doesn't
	believed := max(reserve, l.afforded()) - max(float64(g.items)+g.whole, float64(g.unclosed))
	return min(int(max(0, g.tokens))+g.unspent, int(max(0, believed)))
}

// Holding says how many accepted items are in no segment yet. They may all go in the next one, whichever ticks took them.
func (g *Gate) Holding(unclosed int) { g.unclosed = unclosed }

// Offered counts a submission's items as demand, whether they are then accepted, held or refused. Half of a bundle is
// declared a tick later, or a few large ones together would look like an overload. Ledgers still charge for all of it.
func (g *Gate) Offered(items int) {
	g.offered, g.deferred = g.offered+items-items/2, g.deferred+items/2
	g.asked[0] += float64(items)
	g.lumps.note(items)
}

// Take counts items as accepted. Any that are taken with no Room are paid for by the next tokens.
func (g *Gate) Take(items int) {
	lent := min(g.unspent, items)
	g.items, g.unspent, g.tokens = g.items+items, g.unspent-lent, g.tokens-float64(items-lent)
}

// Depth is the most that Room can come to.
func (g *Gate) Depth() int { return int(g.depth) }

// Declare returns the demand field of the segment that is being closed: the items offered in the
// last tick, and a fading part of those before it that no segment has told of.
func (g *Gate) Declare() uint16 {
	demand := min(math.Round(max(g.undeclared, g.ledger.formerDemand())), math.MaxInt16)
	g.undeclared = 0
	return uint16(demand)
}

// Allowance is what the relay may go on accepting, in items a second.
func (g *Gate) Allowance() float64 { return g.rate / g.ledger.cadence.Length().Seconds() }

// Part is how much of the network's rating the relay has lately been given, and at least an equal share.
func (g *Gate) Part() float64 {
	l := g.ledger
	return min(1, max(l.share(), min(g.heard, g.terms.Level))/l.rating)
}

// Overloaded reports whether an overload is why the gate is shut. Other refusals last only until the relay's demand has been heard of.
func (g *Gate) Overloaded() bool { return g.terms.overloaded() && !g.ledger.behind() }

// Hopeless reports whether an item with so many ahead of it would wait in vain for an overload to let it in.
// It would not at a relay below the level, which has only met a bunch.
func (g *Gate) Hopeless(ahead int) bool {
	return g.Overloaded() && !(g.belowLevel() && float64(ahead+1) <= g.tokens+waited*g.rate)
}

// belowLevel reports whether the relay has lately been asked for less than the level, one bunch apart.
func (g *Gate) belowLevel() bool {
	var asked float64
	for _, a := range g.asked[:maxLag] {
		asked += a
	}
	return asked-leastDepth < g.terms.Level*(maxLag-1)
}

// Wary reports whether an overload is recent, so that a rise in demand may be its next crest.
func (g *Gate) Wary() bool { return g.wary }
