// Package forecast is the second gate, kept to be raced. It steered by a forecast of each shard's demand,
// within a part of the rating that builders set. journal/credit.md says why it lost.
package forecast

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// itemBytes is the size that weighs one: the rated mean, and a tenth.
	itemBytes = 330
	// maxLag is promise 3's six ticks: how late news may be, and how long a lull must be to end an overload.
	maxLag = 6
	// window is the ticks over which promise 5 is judged.
	window = 20
	// uncharged is the ticks of an overload's first 5 s that are left when it is noticed.
	uncharged = 7

	// target is the multiple of its rating that an overloaded shard aims at. Most relays
	// can die, and take three ticks to be missed, before a window falls to the promised 90%.
	target = 1.12
	// floor is the least that it aims at while it pays a debt.
	floor = 0.9
	// mostDebt, in ticks of the rating, can be paid back within a window that still has its 90%.
	mostDebt = 3.2
	// deviations of Poisson noise are passed by chance in one tick of 300,000.
	deviations = 4.5

	// hotSpare, in ticks of the rating, is what 125% of a window leaves over the target, less the gates' own margins.
	hotSpare = 1.9
	// leastHotSpare, in items, rides out chance at 32 relays that may refuse next to nothing.
	leastHotSpare = 300
	// calmSpare, in ticks of the rating, fits in the bound on a relay's bytes over 10 s.
	calmSpare = 6
	// leastCalmSpare, in items, is 2 MB, which any line carries.
	leastCalmSpare = 6000
	// noisyRating is 100 items a second. Below it chance hides a mild overload, and we err towards accepting.
	noisyRating = 50
)

// weigh counts items, or their bytes if they are large. One item of any size weighs one,
// or chance would make small segments of ordinary items heavy.
func weigh(items, bytes int) float64 {
	return max(float64(items), 1+float64(bytes-item.MaxSize)/itemBytes)
}

// Situation is what a Ledger needs to know of its node.
type Situation struct {
	// Part is the shard's part of the rating, in items a tick, as a builder has said; 0 for the equal part.
	Part float64
	// CatchingUp is set while the node has restarted or was cut off, and must take the whole pool now.
	CatchingUp bool
	// Unheard is set while no peer or builder echoes this node's beats in time. The
	// others' silence may then be this node's own delay, and their credit is not taken over.
	Unheard bool
	// Pending counts the shard's live items.
	Pending int
	// Deferred is the origins with deferred segments on offer.
	Deferred set.Bitmap
}

// Ledger is one shard's demand and credit, as one node sees them.
//
// Invariant: while the shard is overloaded, the believed demands, each cut at the level, add
// up to the target at most. What is accepted beyond that is a debt, which comes out of the spare
// first and then out of the level, until it has left the window.
type Ledger struct {
	cadence         set.Cadence
	equalPart, pool float64
	ceiling         float64 // the weight of the largest segment
	sharded         bool

	now       set.Tick
	situation Situation
	skipped   bool // ticks, just now: the node was paused, and has yet to hear what happened
	accounts  []account
	used      rows // by all origins together
	survey

	part, level float64  // the level is infinite unless the shard is overloaded
	debt        float64  // the worst excess over the target, of any run of rows up to now
	chargedFrom set.Tick // the first row that counts towards it
	quiet       int      // ticks since the shard was overloaded
	calm        int      // and since it may have been

	queue
}

// NewLedger returns a ledger that has heard nothing, and carries everything until its first Tick.
// A builder's has more slack, so that it takes all that honest relays pass on.
func NewLedger(g *genesis.Genesis, shard int, builder bool) *Ledger {
	size, shards := g.ShardSize(shard), float64(g.ShardCount())
	l := &Ledger{
		cadence:   g.Tick(),
		equalPart: g.RatedPerTick() / shards,
		pool:      float64(g.ShardPoolLimit()),
		ceiling:   weigh(g.SegmentCeiling(), g.SegmentCeiling()*item.MaxSize),
		sharded:   shards > 1,
		situation: Situation{CatchingUp: true},
		accounts:  make([]account, size),
		survey:    survey{demands: make([]float64, size), lag: fresh},
		part:      g.RatedPerTick() / shards,
		level:     math.Inf(1),
		quiet:     fresh,
	}
	l.openQueue(builder)
	return l
}

// Tick works out the credit from what has been heard. Call it once a tick, with the row that is being closed.
func (l *Ledger) Tick(row set.Tick, s Situation) {
	l.skipped = l.now != 0 && row > l.now+fresh
	l.now, l.situation = row, s
	l.part = min(max(s.Part, l.equalPart), mostParts*l.equalPart)
	if !l.skipped {
		l.estimate()
		l.setLevel()
		l.reviewClaims()
	}
	l.refill()
}

func (l *Ledger) setLevel() {
	surge := beyond(l.total, l.part)
	if surge && l.quiet > maxLag {
		l.chargedFrom = l.now + uncharged
	}
	l.charge()
	// An excess that one tick can't tell from chance adds up. At the rating, a debt of 60 items
	// is as unlikely as the deviations, whatever the rating is. Up to 120% needs no curing.
	creeping := !l.noisy() && l.debt > 60 && l.total > 1.2*l.part

	if l.level = math.Inf(1); surge || creeping {
		// A small debt is left to the spare, and the rest is spread over as long as news takes.
		payment := max(0, l.debt-0.7*l.part) / 4
		l.level = fairLevel(l.demands, max(floor*l.part, target*l.part-payment))
	}
	if l.quiet++; l.overloaded() {
		l.quiet = 0
	}
	// Repeats and large items make rated load weigh up to 4% more.
	if l.calm++; l.overloaded() || l.total > 1.04*l.part+2*math.Sqrt(l.part) {
		l.calm = 0
	}
}

// charge goes by rows, not by arrival, so that news that comes in a bunch is no burst.
func (l *Ledger) charge() {
	l.debt = 0
	for t := max(l.chargedFrom, l.now-window+1); t < l.now; t++ {
		used := float64(l.used.at(t).used)
		if t > l.now-set.Tick(l.lag) { // the row is still on its way
			used = max(used, target*l.part)
		}
		l.debt = min(max(0, l.debt+used-target*l.part), mostDebt*l.part)
	}
}

func (l *Ledger) origins() float64 { return float64(len(l.accounts)) }
func (l *Ledger) share() float64   { return l.part / l.origins() }
func (l *Ledger) overloaded() bool { return !math.IsInf(l.level, 1) }
func (l *Ledger) noisy() bool      { return l.equalPart < noisyRating }
func (l *Ledger) behind() bool     { return l.skipped || l.situation.CatchingUp && l.now != 0 }

// overbooked reports whether a burst would begin a new overload, whose first 5 s are not judged.
func (l *Ledger) overbooked() bool { return l.calm > maxLag || l.noisy() && !l.overloaded() }

// calmSpare is one origin's part of the spare in a calm network.
func (l *Ledger) calmSpare() float64 {
	return max(calmSpare*l.equalPart, min(leastCalmSpare, l.pool/2)) / l.origins()
}

// spare is one origin's part of the spare now.
func (l *Ledger) spare() float64 {
	if l.overbooked() {
		return l.calmSpare()
	}
	unused := fresh * max(0, l.part-l.total) // in the ticks that nobody has heard of, if they are like the last
	return max(0, max(hotSpare*l.part, leastHotSpare)+unused-l.debt) / l.origins()
}

// sample is over how many rows a total is taken. More than two would keep refusals
// going for over six ticks, and one is enough where it has hundreds of items.
func sample(rating float64) int {
	if rating > 500 {
		return 1
	}
	return 2
}

// beyond reports whether a total is further over a rating than the target and chance allow.
func beyond(total, rating float64) bool {
	return total > max(target*rating, rating+1+deviations*math.Sqrt(rating/float64(sample(rating))))
}

// fairLevel returns the most that any one may have, if all together may have the budget.
func fairLevel(demands []float64, budget float64) float64 {
	for i, d := range slices.Sorted(slices.Values(demands)) {
		if level := budget / float64(len(demands)-i); d > level {
			return level
		}
		budget -= d
	}
	return math.Inf(1)
}
