// Package credit decides how many items each relay may accept, and whose segments a node carries at once.
//
// Every node keeps a Ledger of what each origin has used and was asked for, from proven segments. A Budget
// makes Terms of that, and a Gate holds a relay to its lease under them:
//
//	lease = min(level, the demand that others have had time to hear) a tick + the spare, once
//
// Half of the spare is pooled in the builders' Lenders, and a relay asks for it.
// In one mesh, relays that hear the same news work out the same terms, with no messages. Only builders hear
// all shards, so with shards a relay takes its terms from them while it can. Ledger.Carry holds the other
// origins to their leases. journal/credit.md has the races.
//
// The rating, demand and leases are in items a tick, of any size. What a node pays to carry them is in weights: an item of ordinary size weighs one.
package credit

import (
	"math"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// itemBytes is the size that weighs one: the rated mean, and a tenth.
	itemBytes = 330
	// maxLag is promise 3's six ticks: how late news may be, and how long a lull must be to end an overload.
	maxLag = 6
	// window is the ticks over which promise 5 is judged, at the most.
	window = 20
	// calmSpare, in ticks of the rating, fits in the bound on a relay's bytes over 10 s.
	calmSpare = 6
	// leastCalmSpare, in items, is 2 MB, which any line carries.
	leastCalmSpare = 6000
	// noisyRating is 100 items a second. Below it no lease that keeps the 125% leaves room for chance.
	noisyRating = 50
)

// weigh counts items, or their bytes if they are large. One item of any size weighs one,
// or chance would make small segments of ordinary items heavy.
func weigh(items, bytes int) float64 {
	return max(float64(items), 1+float64(bytes-item.MaxSize)/itemBytes)
}

// Situation is what a Ledger needs to know of its node.
type Situation struct {
	// CatchingUp is set while the node has restarted or was cut off, and must take the whole pool now.
	CatchingUp bool
	// Unheard is set while no peer or builder echoes this node's beats in time. The
	// others' silence may then be this node's own delay, and their credit is not taken over.
	Unheard bool
	// Delayed is set while a third of the node's peers are heard, but late. Silence may then be news that is still on its way.
	Delayed bool
	// Pending counts the shard's live items, and Bytes their bodies.
	Pending, Bytes int
	// Deferred is the origins with deferred segments on offer.
	Deferred set.Bitmap
}

// Ledger is one shard's demand and use, as one node sees them.
//
// Invariant: each row of each origin is charged once: as its segment says if that has come, at the origin's
// lease while it may be on its way, and at nothing after that. Dead, delayed and cut off are all alike.
type Ledger struct {
	cadence         set.Cadence
	equalPart, pool float64
	rating          float64 // the whole network's
	mostItems       float64 // in a segment
	vacant          float64 // seats

	now       set.Tick // never falls: rows are counted here as if the node's clock had not been set back
	setBack   set.Tick // by which it has been, in all
	situation Situation
	skipped   bool // ticks, just now: the node was paused, and has yet to hear what happened
	accounts  []account
	used      rows // by all origins together
	survey

	part   float64 // of the rating, that the shard's own budget has
	alone  *Budget // the shard's own
	capped float64 // the level at which the shard has its limit
	terms  Terms
	levels [history]float64 // that were in force, by row

	bonuses []float64 // that the origins would like; nil with no fee market

	counsel counsel
	warmUp  warmUp // of the relay that keeps the ledger
	queue
}

// NewLedger returns a ledger that has heard nothing, and is catching up until its first Tick.
// A builder's has more slack, so that it takes all that honest relays pass on.
func NewLedger(g *genesis.Genesis, shard int, builder bool) *Ledger {
	size := g.ShardSize(shard)
	l := &Ledger{
		cadence:   g.Tick(),
		situation: Situation{CatchingUp: true},
		accounts:  make([]account, size),
		survey:    survey{demands: make([]float64, size), lag: fresh, rows: 1},
		capped:    math.Inf(1),
	}
	l.setLimits(g)
	if g.FeeMarket {
		l.bonuses = make([]float64, size)
	}
	l.alone = NewBudget(l)
	l.terms = l.alone.terms
	l.openQueue(g, builder)
	return l
}

// Rate puts a rating in force. Call it before each Tick.
func (l *Ledger) Rate(g *genesis.Genesis) {
	if g.RatedPerTick() != l.rating {
		l.setLimits(g)
		l.rateQueue(g)
	}
}

func (l *Ledger) setLimits(g *genesis.Genesis) {
	l.rating, l.pool = g.RatedPerTick(), float64(g.ShardPoolLimit())
	l.equalPart = l.rating / float64(g.ShardCount())
	l.part = l.equalPart
	l.mostItems = float64(g.SegmentCeiling())
}

// Tick works out the shard's own terms from what has been heard. Call it once a tick, with the row that is being closed.
func (l *Ledger) Tick(row set.Tick, s Situation) {
	if row += l.setBack; row < l.now {
		l.setBack, row = l.setBack+l.now+1-row, l.now+1
	}
	l.skipped = l.now != 0 && row > l.now+fresh
	l.now, l.situation = row, s
	l.levels[uint64(row)%history] = l.terms.Level
	if !l.skipped {
		l.estimate()
		l.award()
		l.alone.Tick()
		if l.capped = math.Inf(1); l.sharded() && l.total > l.limit() {
			l.capped = fairLevel(l.demands, l.limit())
		}
		if !l.counsel.heeded {
			l.terms = l.alone.terms
		}
		l.reviewClaims()
	}
	l.refill()
}

// charged is what a row counts for.
func (l *Ledger) charged(t set.Tick) float64 {
	if age := l.now - t; age < span {
		return float64(l.used.at(t).used) + l.leased[age]
	}
	return float64(l.used.at(t).used)
}

func (l *Ledger) origins() float64 { return float64(len(l.accounts)) }
func (l *Ledger) share() float64   { return l.equalPart / l.origins() }
func (l *Ledger) noisy() bool      { return l.rating < noisyRating }
func (l *Ledger) sharded() bool    { return l.equalPart < l.rating }
func (l *Ledger) behind() bool     { return l.skipped || l.situation.CatchingUp && l.now != 0 }

// ceiling is the weight of the largest segment.
func (l *Ledger) ceiling() float64 { return weigh(int(l.mostItems), int(l.mostItems)*item.MaxSize) }

// judged is how many ticks make promise 5's window, which is 10 s however long they are.
func (l *Ledger) judged() float64 {
	return window * float64(set.DefaultTick) / float64(l.cadence.Length())
}

// limit is the most that a shard's relays may accept together.
func (l *Ledger) limit() float64 {
	if l.rating < mostParts*l.equalPart {
		return math.Inf(1)
	}
	return target * mostParts * l.equalPart
}

// calmSpare is one origin's part of the spare in a calm network.
func (l *Ledger) calmSpare() float64 {
	return max(calmSpare*l.equalPart, min(leastCalmSpare, l.pool/2)) / l.origins()
}

// uneasy reports whether there is an overload, or may lately have been. A builder that hears nothing is neither that nor calm.
func (l *Ledger) uneasy() bool { return l.terms.Spare <= l.calmSpare() }

// spare is one origin's part of the spare now.
func (l *Ledger) spare() float64 { return min(l.terms.Spare, l.calmSpare()) }
