package estimator

import (
	"math"

	"github.com/tidewater-chain/tidewater/set"
)

// thin reports whether the equal share is under one item a tick. An overloaded relay
// then has no segment in most rows, which the rest of this file makes up for.
func (g *Gate) thin() bool { return g.share < 1 }

// forgetPastDemand holds the demand that has not been declared yet to the rate
// of the last tick. A relay allowed under one item a tick has few segments, and
// would otherwise declare an overload some time after it had ended.
func (g *Gate) forgetPastDemand() {
	g.ticks++
	g.demand = min(g.demand, (g.demand-g.demandAtTick+1)*g.ticks)
	g.demandAtTick = g.demand
}

// spread shares a segment's demand among the ticks in which it arose: those of the
// gap since its origin's last segment, if that can have been for want of an allowance.
func (g *Gate) spread(s *set.Segment, gap set.Tick) {
	name, demand := s.Name(), max(s.Demand(), uint16(s.Len()))
	for span := min(max(gap, 1), g.sparsest); span > 0; span-- {
		part := demand / uint16(span)
		if row := g.claim(name.Tick - span + 1); row != nil {
			row.demand[name.Origin] = part
		}
		demand -= part
	}
}

// fallBy is like fall, for the whole of the window's last row against its mean. That
// is a tick or two later, but does not depend on who happened to have a segment.
func (g *Gate) fallBy(last set.Tick) float64 {
	if !g.thin() {
		return 1
	}
	var before, after float64
	for _, d := range g.demands {
		before += d
	}
	for _, d := range g.row(last) {
		after += float64(d)
	}
	if after+math.Sqrt(before) < before {
		return after / before
	}
	return 1
}
