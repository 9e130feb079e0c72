package credit

import (
	"iter"
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// longestWarmUp leaves a relay time to send the rest of its log, within the 10 s that a return may take.
const longestWarmUp = 7 * time.Second

// A warmUp earns a restarted gateway its credit again before it reports ready. The credit lapsed while the gateway was
// silent, and its savings can't pay for the ticks that a rise takes. So its first segments declare the load that it had:
// those of its recovered log, and then some that repeat saved items.
//
// Invariant: each segment of a warm-up is within the relay's savings. So every ledger counts its demand, even one that has restarted too.
type warmUp struct {
	demand  float64       // that the last life carried, or 0 if there is no warm-up
	until   time.Duration // set at the first tick
	lastRow set.Tick      // in which some of the log was still waiting, or else that of its first segment
}

func (w *warmUp) on() bool { return w.demand > 0 }

// formerDemand is what the segments of a warm-up declare. Credit goes by the mean of fresh rows, and the savings may pay for only one of them.
// But more than the load must not look like an overload. It can't while segments are small and the network is calm, since demand then goes by the items carried.
func (l *Ledger) formerDemand() float64 {
	if l.own.rate < l.warmUp.demand && l.terms.calm() {
		return fresh * l.warmUp.demand
	}
	return l.warmUp.demand
}

// WarmUp takes the segments that the relay's last life saved, before the first Tick.
func (g *Gate) WarmUp(saved iter.Seq[*set.Segment]) {
	var last set.Tick
	for s := range saved {
		last = max(last, s.Name().Tick)
	}
	items := 0.0
	for s := range saved {
		if s.Name().Tick+maxLag > last {
			items += float64(min(s.Len(), 2*s.Asked())) // any more were a log that it had recovered itself
		}
	}
	if l := g.ledger; 2*items > l.afforded() { // its log has about as many, and so have the ticks that a rise takes
		l.warmUp.demand = items / maxLag
	}
}

// WarmingUp reports whether the relay would still have to refuse much of its usual load.
func (g *Gate) WarmingUp() bool { return g.ledger.warmUp.on() }

// WarmUpItems is how many items a segment needs for its declaration to be believed, as far as the savings go. It is 0 with no warm-up.
func (g *Gate) WarmUpItems() int {
	return int(min(fresh*g.ledger.warmUp.demand/mostAsked, g.ledger.afforded()))
}

// warm is for each tick. A warm-up ends when the log has gone out, and has earned enough or all that it can.
// Until then it also waits while the gate is wary, since a builder that has just restarted needs some ticks to see that the network is calm.
func (g *Gate) warm(steady time.Duration) {
	l, w := g.ledger, &g.ledger.warmUp
	if !w.on() {
		return
	}
	if w.until == 0 {
		w.until = steady + longestWarmUp - max(0, l.cadence.Length()-set.DefaultTick) // it ends only at a tick, and a long one must not make that later
		w.lastRow = l.now + fresh
	}
	for age := range g.asked { // no client may come to a relay that is not ready
		g.asked[age] = max(g.asked[age], w.demand)
	}
	if g.unclosed > 0 {
		w.lastRow = l.now
	}
	earned := l.own.rate >= w.demand && !g.wary || l.now > w.lastRow+current
	if g.unclosed == 0 && earned || steady >= w.until {
		*w = warmUp{}
	}
}
