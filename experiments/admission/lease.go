package main

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// A lease is strict flow control: what has been heard of in 10 s, and all that the relays
// may have taken since, is never over 125%. It goes by whole rows, so it needs to be told the lag.
type lease struct {
	rated         float64
	lag           set.Tick
	asked, used   map[set.Tick][]float64
	known         []float64   // all that each origin has used, in rows that have been heard
	limits        [][]float64 // cumulative, in each of the last ticks
	overloaded    bool
	nobody, limit []float64
}

const leaseMemory = 12 // rows over which demand is averaged

func openLease(w *world, v *view) ledger {
	size := len(v.hops)
	return &lease{
		rated: w.genesis.RatedPerTick() / float64(w.genesis.ShardCount()),
		lag:   set.Tick(math.Ceil(0.7*float64(slices.Max(v.hops)))) + 1,
		asked: map[set.Tick][]float64{}, used: map[set.Tick][]float64{},
		known: make([]float64, size), nobody: make([]float64, size), limit: make([]float64, size),
	}
}

func (l *lease) waits(int) bool { return false }

func (l *lease) carry(s *set.Segment) bool {
	name := s.Name()
	if l.used[name.Tick] == nil {
		l.asked[name.Tick], l.used[name.Tick] = slices.Clone(l.nobody), slices.Clone(l.nobody)
	}
	l.asked[name.Tick][name.Origin], l.used[name.Tick][name.Origin] = float64(s.Demand()), float64(s.Len())
	return true
}

func (l *lease) tick(row set.Tick) []int {
	last, lag := row-l.lag+1, float64(l.lag)
	room, ask := 1.25*20*l.rated, slices.Clone(l.nobody)
	for age := range 20 - l.lag {
		room -= sum(l.used[last-age])
	}
	for i, used := range l.used[last] {
		l.known[i] += used
	}
	for age := range set.Tick(leaseMemory) {
		for i, d := range l.asked[last-age] {
			ask[i] += d * lag / leaseMemory
		}
	}
	scale, roots := min(1, lag*sum(l.asked[last])/max(1, sum(ask))), 0.0
	for i := range ask {
		ask[i] *= scale
		roots += math.Sqrt(ask[i] + 8)
	}
	level, left := math.Inf(1), 1.1*l.rated*lag
	for i, a := range slices.Sorted(slices.Values(ask)) {
		if a > left/float64(len(ask)-i) {
			level, left = left/float64(len(ask)-i), 0
			break
		}
		left -= a
	}
	spare, held, more := max(0, room-(1.1*l.rated*lag-left)), slices.Clone(l.nobody), slices.Clone(l.nobody)
	l.limit, l.overloaded = slices.Clone(l.nobody), left == 0
	for i := range ask {
		for _, earlier := range l.limits {
			held[i] = max(held[i], earlier[i]-l.known[i])
		}
		l.limit[i] = min(level, ask[i]+spare*math.Sqrt(ask[i]+8)/roots)
		more[i] = max(0, l.limit[i]-held[i])
	}
	grant := min(1, max(0, room-sum(held))/max(1e-9, sum(more)))
	for i := range ask {
		l.limit[i] = l.known[i] + min(l.limit[i], held[i]+grant*more[i])
	}
	l.limits = append(l.limits[max(0, len(l.limits)-int(l.lag)+2):], l.limit)
	return nil
}

func (l *lease) gate(origin int) gate { return &leaseGate{lease: l, origin: origin} }

type leaseGate struct {
	*lease
	origin       int
	taken, asked float64
}

func (g *leaseGate) Tick()              { g.taken = max(g.taken, g.known[g.origin]) }
func (g *leaseGate) Away(time.Duration) {}
func (g *leaseGate) Take()              { g.taken++ }
func (g *leaseGate) Overloaded() bool   { return g.overloaded }

func (g *leaseGate) Open(time.Duration) bool {
	g.asked++
	return g.taken+1 <= g.limit[g.origin]
}

func (g *leaseGate) Declare() (demand uint16) {
	demand, g.asked = uint16(min(g.asked, math.MaxUint16)), 0
	return demand
}
