package estimator

import (
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// comeback is what a relay goes by when it starts to accept again after a restart,
// a cut or a full disk. Whatever stopped it may have stopped many others, and the rows of the
// meantime then show no demand although all of it is about to return. So until its
// own new segments have been heard, it expects of each origin what that last declared.
type comeback struct {
	latest []declaration // by origin
	ticks  int           // still to go
	away   bool          // in this tick
	awayAt time.Duration
	asked  float64 // submissions that came while the relay was away, in this tick
	rate   float64 // the same, as a running mean
}

type declaration struct {
	tick   set.Tick
	demand uint16
}

func (c *comeback) observe(s *set.Segment) {
	if name := s.Name(); name.Tick > c.latest[name.Origin].tick {
		c.latest[name.Origin] = declaration{name.Tick, s.Demand()}
	}
}

// Away notes a submission that was refused because the relay was not ready, or had no disk.
// In a very small network its few submissions say nothing, and any surge is harmless.
func (g *Gate) Away(now time.Duration) {
	if g.rated < smallRating {
		return
	}
	g.comeback.away, g.comeback.awayAt = true, now
	g.comeback.asked++
	g.comeback.ticks = int(g.lag) + window
}

// recall fills in the demand of origins that are not heard from. If this relay's
// own clients have clearly grown more or fewer meanwhile, it takes the same of
// theirs. If the past is forgotten, it takes those origins to be like itself.
func (g *Gate) recall() {
	c := &g.comeback
	if c.ticks == 0 {
		c.rate = 0
		return
	}
	c.ticks--
	if c.asked > 0 {
		c.rate, c.asked = max(c.asked, (c.rate+c.asked)/2), 0
	}
	before, scale := float64(c.latest[g.self].demand), 1.0
	if before > 0 && math.Abs(c.rate-before) > 3*math.Sqrt(before)+1 {
		scale = c.rate / before
	}
	for origin, last := range c.latest {
		expected := scale * float64(last.demand)
		if last.demand == 0 && before == 0 {
			expected = c.rate
		}
		if g.demands[origin] == 0 {
			g.demands[origin] = max(0, expected-1) // less one, since only ticks with an item are seen
		}
	}
}
