package credit

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/set"
)

// Amounts are in ticks of the rating, unless they say otherwise.
const (
	// target is what an overloaded network aims at: about the middle of promise 5's 90 to 125%, once repeats are taken off.
	target = 1.1
	// repeats is what a load of just the rating may come to, with the items that are sent to two relays.
	repeats = 1.05
	// tolerated is the most demand that is never called an overload: the target, and chance in a large network.
	tolerated = 1.12
	// leeway is what 125% of a window leaves over the target.
	leeway = (1.25 - target) * window
	// leastSpare, in items, rides out chance at 32 relays that may refuse next to nothing.
	leastSpare = 300
	// grace is the ticks of an overload's first 5 s that are left when it is noticed.
	grace = 7

	// A debt is repaid, and a shortfall made up, over the ticks that fresh news takes. A small debt is left to
	// the spare. A shortfall of one row is borne, since that row may only be late.
	smallDebt, borneShortfall = 0.3, target
	// mostDebt is remembered: what a window may be under the target.
	mostDebt = (target - 0.9) * window
	// floor is the least that is accepted meanwhile. Demand is only heard of from relays that accept something.
	floor = 0.65

	// Chance passes sure deviations once in 300,000 ticks, and likely ones once in 40. An overload
	// that is known goes on at fewer: it would take such a chance in just the tick when the refusals must end.
	sure, still, likely = 4.5, 3, 2
	// longRun, in items, is an excess that rated load adds up to about once in 1,000 tries, whatever the rating is.
	longRun = 35

	mostParts = genesis.MostShardParts
)

// Terms are what each relay may accept. They are the same for all.
type Terms struct {
	// Level is the most that one may accept in a tick. It is infinite unless the network is overloaded.
	Level float64
	// Spare is how far one may run ahead of the demand that the others have heard of. It is infinite
	// in a calm network, where a burst would begin a new overload, and only the lines limit it.
	Spare float64
}

var unlimited = Terms{math.Inf(1), math.Inf(1)}

func (t Terms) overloaded() bool { return !math.IsInf(t.Level, 1) }
func (t Terms) calm() bool       { return math.IsInf(t.Spare, 1) }

// A Budget holds some shards together to their rating: all of them at a builder, and its own at a relay.
//
// Invariant: in an overload, the demands, each cut at the level, add up to the target, corrected by the window's
// balance. After its first 5 s, and until it must have ended, the spare is what the window's debt and the leases leave of the
// leeway. So what has been heard of, what is leased and the spare are within 125% together, unless the rating is so small that leastSpare is more.
type Budget struct {
	ledgers []*Ledger
	terms   Terms

	now                     set.Tick
	rating, demand, origins float64

	began       set.Tick // the first row that the node was there for: it can't tell what was included of earlier ones
	onset       set.Tick // when the latest overload began to show
	troughs     float64  // what its lulls have lately left unused, which its crests may keep
	quiet, calm int      // ticks since the network was overloaded, and since it may have been
	run

	delayedUntil set.Tick // see levelInDelay
	graceUntil   set.Tick // see absorbs
}

// A run is demand that has been over the rating for some ticks on end.
type run struct {
	excess, ticks float64
	lull          int // ticks since there was any to speak of
}

// NewBudget takes the ledgers of the shards that share a rating, and at a builder its memory. Until it has heard otherwise, an overload may be going on.
func NewBudget(ledgers ...*Ledger) *Budget {
	for _, l := range ledgers {
		l.warehouse = ledgers[0].warehouse
	}
	return &Budget{ledgers: ledgers, terms: Terms{Level: math.Inf(1)}, quiet: fresh}
}

// Terms returns those of the last Tick.
func (b *Budget) Terms() Terms { return b.terms }

// Tick sets the terms by what the ledgers made of their last Tick.
func (b *Budget) Tick() {
	var demand, rows, origins float64
	b.now, b.rating = b.ledgers[0].now, 0
	if b.began == 0 || b.ledgers[0].behind() {
		b.began = b.now + 1
	}
	for _, l := range b.ledgers {
		b.rating, origins = b.rating+l.part, origins+l.origins()
		demand, rows = demand+min(l.total, l.limit()), rows+l.rows/float64(len(b.ledgers))
	}
	b.origins = origins
	demand = max(0, demand-b.hearsay(origins))
	// Load that moves is heard of in both places for a tick. That can't end a calm.
	before := b.demand
	if b.demand = demand; b.terms.calm() && demand < 2*repeats*b.rating {
		demand = min(demand, before)
	}
	if b.troughs *= 1 - 1.0/window; demand < 0.9*b.rating {
		b.troughs = min(b.troughs+target*b.rating-demand, leeway*b.rating)
	}

	absorbed := b.absorbs(demand)
	b.terms = unlimited
	if b.exceeds(demand, rows) && !absorbed {
		if b.quiet > maxLag {
			b.onset, b.troughs = b.now+1-set.Tick(max(1, b.ticks)), 0
		}
		b.terms.Level = b.level()
	}
	b.terms.Level = min(b.terms.Level, b.levelInDelay())
	b.quiet, b.calm = b.quiet+1, b.calm+1
	if b.terms.overloaded() {
		b.quiet, b.calm = 0, 0
	} else if b.rating >= noisyRating && !absorbed && demand > repeats*b.rating+likely*math.Sqrt(b.rating) {
		b.calm = 0
	}
	if b.calm <= maxLag {
		spare := max(leeway*b.rating-b.unasked(), leastSpare) - b.spent()
		if b.quiet > fresh { // refusals may have to end now, even if a heal has shown a debt that nobody can repay in time
			spare = max(spare, leastSpare/2)
		}
		b.terms.Spare = max(0, spare) / origins
	} else if len(b.ledgers) > 1 && b.demand < b.rating/10 { // the relays may all be away, so it can't vouch for a calm
		b.terms.Spare = 2 * b.ledgers[0].calmSpare()
	}
}

// unasked is how far leases can pass the target before a crest shows, in a tick and then the age of fresh news.
// Every gate has a little depth, and the target's margin over its demand, or over an equal share if that is more.
func (b *Budget) unasked() float64 {
	over := (tolerated - 1) * b.rating
	for _, l := range b.ledgers {
		for _, d := range l.demands {
			over += max(0, l.share()-d)
		}
	}
	return leastDepth*b.origins + (1+fresh)*target*over
}

// hearsay is by how much a tenth of the origins claim more refusals than any other. At a small rating an item or
// two is all of a lease, so liars have paid for their word in full, and it would keep an overload from ending.
func (b *Budget) hearsay(origins float64) (sum float64) {
	tenth := max(1, int(origins/10))
	refusals := make([]float64, tenth+1)
	for _, l := range b.ledgers {
		for _, p := range l.parts {
			refusals = append(refusals, p.refused)
		}
	}
	slices.Sort(refusals)
	top := refusals[len(refusals)-tenth-1:]
	for _, refused := range top {
		sum += refused - top[0]
	}
	return sum
}

// exceeds reports whether the demand in the latest rows is an overload. Older rows can't say that it hasn't ended. But if
// chance could explain the latest, it is enough that they are like a long run before them, and a tick of the leeway is spent.
func (b *Budget) exceeds(demand, rows float64) bool {
	deviations := 2 * (math.Sqrt(rows*demand) - math.Sqrt(rows*repeats*b.rating)) // the root of a Poisson count is nearly normal
	over := demand - (repeats+0.1)*b.rating
	if b.run = (run{b.excess + over, b.ticks + 1, b.lull + 1}); deviations > 1 {
		b.lull = 0
	}
	if b.lull > fresh || b.excess <= 0 {
		b.run = run{lull: b.lull}
	}
	usual := b.excess / b.ticks
	lasting := b.excess > longRun && over > 0.6*usual && b.spent() > b.rating
	if over < usual-sure*math.Sqrt((b.rating+usual)/rows) { // or a great overload would hide the lesser one that it has fallen to
		b.run = run{lull: b.lull}
	}
	conceded := demand > 2*repeats*b.ledgers[0].rating // in three rows, that is over 125% of six: of the whole rating, not of a shard's part
	return conceded || demand > tolerated*b.rating && (deviations > sure || deviations > still && b.quiet == 0 || deviations > likely && lasting)
}

// level shares out, max-min, what the window's balance lets this tick have.
func (b *Budget) level() float64 {
	debt, _ := b.balance(0, b.now) // the first 5 s too, in case the overload began before it showed
	_, shortfall := b.balance(max(b.onset, b.began), b.now)
	correction := max(0, shortfall-borneShortfall*b.rating) - max(0, debt-b.troughs-smallDebt*b.rating)
	var demands []float64
	budget := max(floor*b.rating, target*b.rating+correction/fresh)
	for _, l := range b.ledgers {
		for i, d := range l.demands {
			bonus := l.accounts[i].bonus
			demands, budget = append(demands, min(d-bonus, l.capped)), budget-bonus
		}
	}
	return fairLevel(demands, budget)
}

// spent is the part of the leeway that is gone, in the rows that promise 5 judges. The row that is being closed is not trusted to repay any.
func (b *Budget) spent() float64 {
	before, _ := b.balance(b.onset+grace, b.now-1)
	debt, _ := b.balance(b.onset+grace, b.now)
	return max(before, debt)
}

// balance returns the most by which any run of the window's rows, from one on and up to another, has been
// over the target, and under it. It goes by rows, not by arrival, so that news that comes in a bunch is no burst.
func (b *Budget) balance(from, to set.Tick) (debt, shortfall float64) {
	part := b.ledgers[0].judged() / window
	for t := max(from, b.now-set.Tick(math.Ceil(part*window))+1); t <= to; t++ {
		over := -target * b.rating
		for _, l := range b.ledgers {
			over += l.charged(t)
		}
		debt, shortfall = min(max(0, debt+over), part*mostDebt*b.rating), min(max(0, shortfall-over), part*leeway*b.rating)
	}
	return debt, shortfall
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
