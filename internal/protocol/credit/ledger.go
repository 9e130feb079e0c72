// Package credit decides how many items each relay may accept, and whose segments a node carries at once.
package credit

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// T holds the figures that are still being raced.
var T = struct{ Vote, VoteZ, Rise, Target, Z, Rows, Shape, Pay, Margin, Drip, Hot, Floor, Grace, Low, Least, MD, Base, Back, K, Trust, W, Delay, Owed, Held, Stop, Floor2, Grow, Span, Mem, Ex, Ret, Usual, Late, FallZ, Cap float64 }{
	Vote: 0.1, VoteZ: 0.7, Rise: 4, Target: 1.12, Z: 4.5, Rows: 2, Shape: 3, Pay: 4, Margin: 0.5, Drip: 0.16, Hot: 2.2, Floor: 1, Grace: 7, Low: 1,
	Least: 250, MD: 1.5, Base: 1, Back: 60, K: 3, Trust: 1.5, W: 2, Delay: 0, Owed: 0.5, Held: 2, Stop: 0.7, Floor2: 0.6, Grow: 1.1, Span: 0, Mem: 9, Ex: 2.5, Ret: 3, Usual: 1, Late: 0.5, FallZ: 0.3, Cap: 4,
}

// itemBytes is the size up to which an item weighs one: the rated mean, and a tenth.
const itemBytes = 330

// weigh counts items, or their bytes if they are large. One item of any size weighs one,
// or chance would make small segments of ordinary items heavy.
func weigh(items, bytes int) float64 {
	return max(float64(items), 1+float64(bytes-item.MaxSize)/itemBytes)
}

// Situation is what a Ledger needs to know of its node.
type Situation struct {
	Part       float64 // of the rating, in items a tick; 0 for the shard's equal part
	CatchingUp bool    // the node has restarted or was cut off, and must take the whole pool now
	Unheard    bool
	Pending    int        // live items of this shard
	Deferred   set.Bitmap // origins with deferred segments on offer
}

// Ledger is one shard's demand and credit, as one node sees them. Rates are weights a tick.
type Ledger struct {
	cadence                  set.Cadence
	equalPart, ceiling, pool float64
	overbooking              float64

	now      set.Tick
	seen     Situation
	accounts []account
	demands  []float64 // by origin
	sorted   []float64 // scratch

	part    float64
	total   float64 // of the demands
	level   float64 // infinite unless the shard is overloaded
	lag     int     // of the mean origin
	reach   set.Tick
	usual   float64
	behind  bool
	calm    int
	debt    float64
	quiet   int      // ticks since the last overload
	charged set.Tick // the first row that counts

	queue
}

// NewLedger returns a ledger that has heard nothing. A builder's has more slack, so that it takes all that honest relays pass on.
func NewLedger(g *genesis.Genesis, shard int, builder bool) *Ledger {
	size, shards := g.ShardSize(shard), float64(g.ShardCount())
	l := &Ledger{
		cadence:   g.Tick(),
		equalPart: g.RatedPerTick() / shards,
		ceiling:   weigh(g.SegmentCeiling(), g.SegmentCeiling()*item.MaxSize),
		pool:      float64(g.PoolLimit()) / shards,
		accounts:  make([]account, size),
		demands:   make([]float64, size),
		level:     math.Inf(1),
		lag:       fresh,
	}
	l.part, l.overbooking = l.equalPart, max(6*l.equalPart, min(6000, l.pool/2))
	l.reach = set.Tick(max(3, math.Ceil(math.Log2(float64(size))/2)))
	l.openQueue(g.ShardCount() > 1, builder)
	return l
}

func (l *Ledger) noisy() bool      { return l.equalPart < 50 }
func (l *Ledger) share() float64   { return l.part / float64(len(l.accounts)) }
func (l *Ledger) overloaded() bool { return !math.IsInf(l.level, 1) }

// Tick works out the credit from what has been heard. Call it once a tick, with the row that is being closed.
func (l *Ledger) Tick(row set.Tick, s Situation) {
	skipped := row > l.now+fresh && l.now != 0
	l.now, l.seen, l.behind = row, s, skipped || s.CatchingUp
	if skipped {
		l.refill()
		return
	}
	l.part = min(max(cmp.Or(s.Part, l.equalPart), l.equalPart), mostParts*l.equalPart)
	l.estimate()
	l.level = math.Inf(1)
	surge := beyond(l.total, l.part)
	if surge && l.quiet > maxLag {
		l.charged = row + set.Tick(T.Grace)
	}
	if l.charge(); surge || !l.noisy() && l.debt > T.Back && l.total > T.Target*l.part {
		l.sorted = append(l.sorted[:0], l.demands...)
		l.level = fairLevel(l.sorted, max(T.Low*l.part, T.Target*l.part-l.debt/T.Pay))
	}
	if l.calm++; l.overloaded() || l.total > 1.04*l.part+2*math.Sqrt(l.part) {
		l.calm = 0
	}
	if l.quiet++; l.overloaded() {
		l.quiet = 0
	}
	for i := range l.accounts {
		l.accounts[i].judge(min(l.demands[i], l.level))
	}
	l.refill()
}

func (a *account) judge(left float64) {
	if a.trust = min(a.trust, maxLag*max(left, 1)) - left; a.trust < 0 {
		a.doubted++
	} else {
		a.doubted = 0
	}
}

func (l *Ledger) estimate() {
	rows := int(T.Rows)
	if l.equalPart > 500 {
		rows = 1
	}
	shape := int(min(max(T.Shape, 2/l.share()), span))
	trend := l.trend(rows)
	var total, sum, lags, origins float64
	l.usual = 0
	for i := range l.accounts {
		a := &l.accounts[i]
		last := l.heard(a)
		change := trend[min(max(l.now-last, 0), history-1)]
		l.usual += a.usual
		if last == a.newest && last < l.now-a.lag && !l.seen.Unheard {
			change *= T.Late
		}
		latest := l.demand(a, last, rows)
		total += latest * change
		l.demands[i] = l.demand(a, last, shape) * change
		if a.newest < last && a.busy() {
			l.demands[i] = 0
		}
		sum += l.demands[i]
		if latest > 0 {
			lags, origins = lags+float64(min(a.lag, maxLag)), origins+1
		}
	}
	for i := range l.demands {
		l.demands[i] *= max(1, total/max(sum, 1e-9))
	}
	l.total = total
	if origins > 0 {
		l.lag = int(math.Ceil(lags / origins))
	}
}

func (l *Ledger) charge() {
	l.debt = 0
	for t := max(l.charged, l.now-19); t < l.now; t++ {
		excess := -T.Target * l.part
		for i := range l.accounts {
			excess += float64(l.accounts[i].at(t).used)
		}
		if t > l.now-set.Tick(l.lag) {
			excess = max(0, excess)
		}
		l.debt = min(max(0, l.debt+excess), T.Cap*l.part)
	}
}

// beyond reports whether a demand is over a rating by more than the target and chance allow.
func beyond(demand, rating float64) bool {
	rows := T.Rows
	if rating > 500 {
		rows = 1
	}
	return demand > max(T.Target*rating, rating+T.Z*math.Sqrt(rating/rows)+1)
}

// fairLevel returns the most that any one may have, so that all together have the budget. It sorts the demands.
func fairLevel(demands []float64, budget float64) float64 {
	slices.Sort(demands)
	for i, d := range demands {
		if level := budget / float64(len(demands)-i); d > level {
			return level
		}
		budget -= d
	}
	return math.Inf(1)
}
