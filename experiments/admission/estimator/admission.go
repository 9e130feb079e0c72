// Package estimator is the first gate, kept to be raced. It decides how many items a relay may accept.
//
// A relay never evicts, so all of them together must accept no more than the
// network can carry. They need no extra messages to agree on that: each segment
// declares how many items its origin was asked to take, and every relay sees
// every segment. When the total is above the rating, each works out the same
// max-min fair level, and holds itself to it.
//
// That news is a few ticks old. To keep every relay from jumping at once in the
// meantime, none runs far ahead of the demand that it declared that long ago.
// When the network is slow the news is older still, and a relay looks further back.
package estimator

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// An overloaded network aims at this multiple of its rating: midway
	// between the 90% and the 125% that it promises.
	target = 1.08
	// overloadAt is the multiple that counts as overload, beyond doubt.
	overloadAt = 1.18
	// surgeAt is the multiple that counts as overload even in one row that is not complete.
	surgeAt = 2
	// smallRating, in items a tick, is where overloadAt is under two standard deviations of a window.
	smallRating = 40
	// growth is how far above its old demand a relay may go before others have heard.
	growth = 1.5
	// leastSurge is the jump, in items a second over all relays, that any network absorbs.
	leastSurge = 2000
	// burst lets a relay at its equal share ride out the bunching of Poisson arrivals.
	burst = 8
	// heldBurst is what is left of it to a relay that is asked for more than the level.
	// In a small network all their bursts together would be many ticks of the rating.
	heldBurst = 2

	window  = 3  // rows over which demand is averaged
	history = 16 // rows kept: more than the longest lag and a window
	// maxLag is the furthest back that a window may end, and still be in the history
	// beside rows from the future.
	maxLag = history - window - 2
	// maxQuiet is how many ticks without any news are put down to a delay. After
	// that, nobody has anything to send.
	maxQuiet = 2
)

// Gate is one relay's admission. Rates in it are items a tick.
type Gate struct {
	self     genesis.Node
	rated    float64
	share    float64 // of the rating, for each relay
	headroom float64
	lag      set.Tick // the age at which a row has reached nearly everyone
	sparsest set.Tick // the ticks between two segments of a relay that is held to its share
	rows     [history]demandRow
	demands  []float64      // scratch
	complete set.Tick       // the newest row that had mostly arrived, when there last was news
	quiet    int            // ticks since then
	own      []*set.Segment // this relay's latest, by rising tick

	level        float64
	levels       [history]float64 // by tick
	rate         float64
	tokens       float64
	filledAt     time.Duration
	demand       int // since the last segment
	demandAtTick int // what it was at the last tick
	ticks        int // since the last segment

	capacity capacity
	floods   floods
	lull     lull
	comeback comeback
}

type demandRow struct {
	tick    set.Tick
	demand  []uint16 // by origin
	items   float64
	arrived int // other origins' segments, in this tick
}

// NewGate returns the gate of a relay that has seen no traffic yet.
func NewGate(g *genesis.Genesis, self genesis.Node) *Gate {
	relays := float64(len(g.Relays))
	gate := &Gate{
		self:     self,
		rated:    g.RatedPerTick(),
		share:    g.RatedPerTick() / relays,
		headroom: max(g.RatedPerTick(), leastSurge*set.DefaultTick.Seconds()) / relays,
		lag:      set.Tick(max(2, math.Round(math.Log(relays)/math.Log(5)))),
		sparsest: set.Tick(min(math.Ceil(relays/g.RatedPerTick()), history)),
		demands:  make([]float64, len(g.Relays)),
		capacity: capacity{rated: g.RatedPerTick()},
		comeback: comeback{latest: make([]declaration, len(g.Relays))},
	}
	gate.floods = newFloods(g, gate.headroom)
	for i := range gate.rows {
		gate.rows[i].demand = make([]uint16, len(g.Relays))
	}
	gate.rate = min(gate.headroom, target*gate.rated)
	gate.tokens = gate.depth()
	return gate
}

// Room returns how many items may be accepted now.
func (g *Gate) Room(now time.Duration) int {
	g.tokens = min(g.depth(), g.tokens+g.rate*float64(now-g.filledAt)/float64(set.DefaultTick))
	g.filledAt = now
	return int(g.tokens)
}

// PerTick is the rate at which room comes, in items a tick.
func (g *Gate) PerTick() float64 { return g.rate }

// Refused counts an item that got no room as demand.
func (g *Gate) Refused() { g.demand++ }

// Open reports whether an item may be accepted now. A no counts as demand.
func (g *Gate) Open(now time.Duration) bool {
	if g.Room(now) < 1 {
		g.Refused()
	}
	return g.tokens >= 1
}

// Take counts an item as accepted. Open must just have said yes.
func (g *Gate) Take() {
	g.tokens--
	g.demand++
}

func (g *Gate) depth() float64 { return g.rate + burst }

// Declare returns the demand for the segment that is being closed.
func (g *Gate) Declare() uint16 {
	demand := min(g.demand, math.MaxUint16)
	g.demand, g.demandAtTick, g.ticks = 0, 0, 0
	return uint16(demand)
}

// Allowance is what the relay may accept, in items a second.
func (g *Gate) Allowance() float64 { return g.rate / set.DefaultTick.Seconds() }

// Observe notes a segment that has been proven, the relay's own included.
func (g *Gate) Observe(s *set.Segment) {
	g.floods.observe(s)
	name := s.Name()
	gap := name.Tick - g.comeback.latest[name.Origin].tick
	g.comeback.observe(s)
	if name.Origin == g.self {
		g.own = append(g.own, s)
		slices.SortFunc(g.own, func(a, b *set.Segment) int { return a.Name().Compare(b.Name()) })
		g.own = slices.Delete(g.own, 0, max(0, len(g.own)-history))
	}
	g.spread(s, gap)
	// Only what a gate can have let in counts as carried, or a flood would come out of the others' budget.
	items := min(float64(s.Len()), g.levels[uint64(name.Tick-1)%history]+burst)
	if g.floods.origins[name.Origin].marked > 0 {
		items = 0
	}
	if row := g.claim(name.Tick); row != nil {
		if row.items += items; name.Origin != g.self {
			row.arrived++
		}
	}
}

// claim returns a tick's row, in place of an older one, or nil if it is out of the history.
func (g *Gate) claim(t set.Tick) *demandRow {
	row := g.slot(t)
	if row.tick < t {
		row.tick, row.items, row.arrived = t, 0, 0
		clear(row.demand)
	}
	if row.tick != t {
		return nil
	}
	return row
}

func (g *Gate) slot(t set.Tick) *demandRow { return &g.rows[uint64(t)%history] }

func (g *Gate) row(t set.Tick) []uint16 {
	if row := g.slot(t); row.tick == t {
		return row.demand
	}
	return nil
}

func (g *Gate) carried(t set.Tick) float64 {
	if row := g.slot(t); row.tick == t {
		return row.items
	}
	return 0
}

// Tick sets the allowance from what is now known.
func (g *Gate) Tick(now set.Tick) {
	g.forgetPastDemand()
	clear(g.demands)
	last := g.lastComplete(now)
	for age := range set.Tick(window) {
		for origin, d := range g.row(last - age) {
			g.demands[origin] += float64(d) / window
		}
	}
	own := g.demands[g.self] * g.fall(now)
	g.capacity.weigh(g.carried(last))
	g.floods.recall(last, g.demands)
	g.recall()
	g.setLevel(last, now)
	g.levels[uint64(now)%history] = g.level
	g.rate = max(g.share, min(g.level, g.headroom+growth*g.announced(last)))
	switch {
	case g.level >= overloadAt*g.rated:
	case g.comeback.away:
		g.tokens, g.filledAt = 0, g.comeback.awayAt // the others have had its share meanwhile
	case own > g.level:
		g.tokens = min(g.tokens, g.rate+heldBurst)
	}
	g.comeback.away = false
	g.floods.tick(g.level)
}

func (g *Gate) setLevel(last, now set.Tick) {
	var largest, total float64
	for _, d := range g.demands {
		largest, total = max(largest, d), total+d
	}
	// In a very small network chance alone looks like waves, and they do no harm.
	if g.rated < smallRating || largest > evenSpread*total/float64(len(g.demands)) {
		g.lull = lull{}
	}
	fall := min(g.fall(now), g.fallBy(last))
	g.capacity.follow(total, fall)
	level := min(g.fairLevel(fall), g.surgeLevel(last, now))
	if g.lull.doubts(level < overloadAt*g.rated, fall*total > target*g.rated, fall) {
		level = min(level, max(g.level, fall*largest))
		g.tokens = max(g.tokens, heldBurst) // if it is the end after all, an empty bucket would still refuse
	}
	g.level = level
}

// surgeLevel is the fair level among the origins that have been heard from in a row
// after last, if they alone ask for far more than the rating. It is too high, since
// the others are missing, but it comes ticks before the true one, and each of those
// ticks would leave the provers several ratings' worth of work.
func (g *Gate) surgeLevel(last, now set.Tick) float64 {
	var heaviest []uint16
	most := surgeAt*g.rated + burst
	for t := last + 1; t <= now; t++ {
		total := 0.0
		for _, d := range g.row(t) {
			total += float64(d)
		}
		if total > most {
			heaviest, most = g.row(t), total
		}
	}
	if heaviest == nil {
		return math.Inf(1)
	}
	for origin, d := range heaviest {
		g.demands[origin] = float64(d)
	}
	return g.fairLevel(1)
}

// announced is this relay's demand as the network has had time to hear it: that
// of its last few segments up to a row, however old they are. So a busy relay
// that was down takes up where it left off, and doesn't refuse its way back up.
func (g *Gate) announced(upTo set.Tick) (demand float64) {
	counted := 0
	for _, s := range slices.Backward(g.own) {
		if s.Name().Tick <= upTo && counted < window {
			demand, counted = demand+float64(s.Demand())/window, counted+1
		}
	}
	return demand
}

// lastComplete returns the newest row that shows the network's demand. A row that
// is still on its way would look like a lull, and opening the gate then would slow
// the network further. It goes by the median arrival, which a few liars can't move.
func (g *Gate) lastComplete(now set.Tick) set.Tick {
	total := 0
	for i := range g.rows {
		total += g.rows[i].arrived
	}
	if g.quiet++; total > 0 {
		g.complete, g.quiet = now-maxLag, 0
	}
	for t, newer := now+2, 0; t > now+2-history; t-- {
		row := g.slot(t)
		if row.tick == t && 2*newer < total {
			g.complete, newer = t-1, newer+row.arrived
		}
		row.arrived = 0
	}
	if g.quiet > maxQuiet {
		return now - g.lag
	}
	return min(max(g.complete, now-maxLag), now-g.lag)
}

// fall compares the few origins that have been heard from lately with their own
// past. If their demand has clearly fallen, it returns the factor: so refusals
// end a tick or two after an overload does, and not a whole lag later.
func (g *Gate) fall(now set.Tick) float64 {
	var before, after float64
	for origin, d := range g.row(now - 1) {
		if d > 0 {
			before, after = before+g.demands[origin], after+float64(d)
		}
	}
	deviations := 2.0
	if g.lull.falling > 0 { // chance must not make a trough look deeper than it is
		deviations = 4
	}
	if noise := math.Sqrt(before); after+deviations*noise < before {
		return after / before
	}
	return 1
}

// fairLevel returns the most that any one origin may have, when every demand is
// scaled by the given factor. An origin that declares or sends more than that
// takes no more of the others' room by it.
func (g *Gate) fairLevel(scale float64) float64 {
	var total float64
	for _, d := range g.demands {
		total += d * scale
	}
	left, open := g.capacity.budget(), max(g.capacity.beyondChance(), overloadAt*g.rated)
	if total <= g.capacity.limit(g.lull.wary > 0) {
		return open
	}
	slices.Sort(g.demands)
	for i, d := range g.demands {
		if level := left / float64(len(g.demands)-i); d*scale > level {
			return level
		}
		left -= d * scale
	}
	return open
}
