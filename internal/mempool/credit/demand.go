package credit

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/set"
)

const (
	// early is how many rows ahead an honest segment can be: by its origin's phase, its clock, and a restart.
	early = 3
	// history is how many rows are kept.
	history = window + 1 + early
	// fresh is the age, in ticks, of the news that nearby origins bring.
	fresh = 2
	// current is how many rows can show that an overload has not been over for six ticks: one more
	// goes to the origins' phases, and one to the tick for which the terms hold.
	current = maxLag - 2
	// span is how far back demand is looked at: the latest news, and a few rows before it.
	span = maxLag + 3
	// busy is a demand at which Poisson arrivals leave only one tick in 150 empty.
	busy = 5
	// mostAsked is how much demand is believed for each item carried: enough to show
	// an overload at the floor, and to let the level rise in one step when four relays of five have died.
	mostAsked = 8
	// enough items for a total: chance moves them by 7%.
	enough = 200
	// benefit is how much room is left to an origin in the long run, for each item that it carries.
	benefit = 1.5
)

type entry struct {
	tick        set.Tick
	used, asked float32
}

// rows keeps an entry for each of the latest ticks.
type rows [history]entry

func (r *rows) put(e entry) { r[uint64(e.tick)%history] = e }

func (r *rows) at(t set.Tick) entry {
	if e := r[uint64(t)%history]; e.tick == t {
		return e
	}
	return entry{tick: t}
}

// An account is what a node has heard from one origin.
//
// Invariant: an origin's word counts only as a multiple of the items that it has really had proven.
type account struct {
	rows
	newest set.Tick
	lag    set.Tick // how old the newest was when it came
	usual  float64  // the items in its last few segments

	heldUp set.Tick // by how much that lag passed the one before

	slowest   set.Tick // the greatest lag of any segment lately
	slowUntil set.Tick

	trust   float64 // the benefit of what it has used, less the room that was left to it
	doubted int     // ticks for which that has been negative

	bonus float64 // what it may accept in a tick beyond the level: see market.go

	overdrawnUntil set.Tick // it has lately leapt beyond its savings

	allowance
}

func (a *account) busy() bool {
	e := a.at(a.newest)
	return e.asked >= busy
}

// rarity scales what some rows up to an origin's newest say of its demand. A quiet origin's segment that was held up, as by a cut,
// is all that it had in the rows since then too. Otherwise each such origin's last items would pass for one tick's.
func (a *account) rarity(rows int) float64 {
	if a.busy() || a.heldUp < fresh {
		return 1
	}
	return float64(rows) / float64(rows+int(a.heldUp))
}

// A survey is what the accounts added up to, at the last tick.
type survey struct {
	demands []float64     // by origin, over a few rows: who gets the room
	total   float64       // over the latest rows only: whether there is too little
	parts   []part        // of that total, by each other origin; only at a small rating
	rows    float64       // how many those are, at the mean origin
	leased  [span]float64 // by age: what origins may have taken in rows that are still on their way
	lag     int           // of the mean origin
	live    float64       // origins whose latest segment has come, and tells of demand
	usual   float64       // of all origins together, silent ones too
}

// A part is one origin's demand, and how much of that it refused.
type part struct{ demand, refused float64 }

// note records a segment that was carried within its origin's allowance.
func (l *Ledger) note(a *account, afforded bool, e entry) {
	// Far more than was just asked for is a restarted relay's log, which was charged when it was accepted. An item or two may only have waited.
	used := min(e.used, 2*e.asked+leastDepth)
	a.usual, a.asked = (a.usual+float64(used))/2, (a.asked+min(float64(max(e.used, e.asked)), l.ceiling()))/2
	if e.tick < l.now-window || e.tick > l.now+early || a.at(e.tick).used > 0 {
		return
	}
	// What is beyond a lease passed no gate, and is no debt of the others. Far beyond, it isn't demand either.
	// An origin that has savings gets the benefit of the doubt, since it may not have heard of an overload.
	rate, spare := max(a.rate, l.share()), l.spare()
	if afforded {
		spare = l.calmSpare()
	}
	switch leap := float32(l.leap(a)); {
	case afforded && l.bundle > 0 && l.now >= a.overdrawnUntil && !l.terms.overloaded(): // it may be a bundle on loan, which no gate takes in an overload
		e.used = used
	case e.used > leap:
		if e.used, e.asked = 0, 0; !afforded {
			l.overdraw(a, leap)
		}
	default:
		e.used = min(used, float32(rate+spare))
	}
	l.used.put(entry{tick: e.tick, used: l.used.at(e.tick).used + e.used})
	a.trust += benefit * float64(e.used)
	a.put(e)

	lag := min(l.now+1-e.tick, maxLag+1)
	if l.behind() { // the delay was this node's
		lag = min(lag, fresh)
	}
	if lag >= a.slowest || l.now > a.slowUntil {
		a.slowest, a.slowUntil = lag, l.now+maxLag
	}
	if e.tick > a.newest || a.newest > l.now+early {
		a.newest, a.lag, a.heldUp = e.tick, lag, lag-max(a.lag, fresh)
	}
}

// leap is the most items that an origin's segment is believed to have had credit for, unless its savings pay for it.
func (l *Ledger) leap(a *account) float64 {
	return 2*(max(a.rate, l.share())+l.calmSpare()) + 4*leastDepth
}

// overdraw notes that an origin has leapt beyond its savings, which no gate does. So its earlier leaps were no bundles, and count for nothing either.
func (l *Ledger) overdraw(a *account, leap float32) {
	a.overdrawnUntil = l.now + window
	for _, e := range a.rows {
		if all := l.used.at(e.tick); e.used > leap && all.used >= e.used {
			l.used.put(entry{tick: e.tick, used: all.used - e.used})
			a.put(entry{tick: e.tick})
		}
	}
}

// heard is the last row of which there is news from an origin. Silence is news too,
// but a busy origin's is first put down to a late segment, and for longer if some have just been late.
func (l *Ledger) heard(a *account) set.Tick {
	due := l.now - a.lag
	if a.busy() {
		jitter := max(0, a.slowest-a.lag)
		if due -= max(1, jitter+jitter/2); l.situation.Unheard {
			due -= maxLag
		} else if a.slowest > current { // so slow a link is asked once in a round trip, and its news comes in bunches
			due -= current
		}
	}
	if l.noisy() { // nothing would show that delayed news was out of date: wait as long as a healthy mesh takes
		due = max(due, l.now-set.Tick(max(3, math.Ceil(math.Log2(l.origins())/2))))
	}
	return max(a.newest, due)
}

// demand is what an origin was asked for, as far as it is believed, in the mean of n rows up to last.
// In a calm network an honest gate is open, so what it carries says enough.
func (l *Ledger) demand(a *account, last set.Tick, n int) float64 {
	if l.terms.calm() || a != l.own && a.doubted > int(max(1, a.lag))+fresh { // an honest origin can't take up its room any sooner
		return l.claim(a, last, n, 1)
	}
	return l.claim(a, last, n, mostAsked)
}

func (l *Ledger) claim(a *account, last set.Tick, n int, multiple float64) (sum float64) {
	for t := last; t > last-set.Tick(n); t-- {
		e := a.at(t)
		sum += min(float64(e.asked), multiple*float64(e.used), l.ceiling())
	}
	return sum / float64(n)
}

// estimate surveys the demand of this moment, from each origin's latest news and the trend since.
func (l *Ledger) estimate() {
	short := l.sample()
	long := int(min(max(3, 2/l.share()), span)) // enough for two items at an equal share
	trend, s := l.trend(min(short, 2)), survey{demands: l.demands, lag: l.lag, rows: l.rows}
	var sum, lags, rows, active float64
	for i := range l.accounts {
		a := &l.accounts[i]
		last := l.heard(a)
		age := int(min(max(l.now-last, 0), span-1))
		n := min(short, max(2, current-age))
		if latest := l.demand(a, last, n); latest > 0 {
			scale := trend[age] * a.rarity(n)
			if s.total += scale * latest; l.noisy() && a != l.own {
				s.parts = append(s.parts, part{scale * latest, scale * (latest - l.claim(a, last, n, 1))})
			}
			lags, rows, active = lags+float64(min(max(1, a.lag), maxLag)), rows+float64(n), active+1
		}
		if s.demands[i] = 0; a.newest == last || !a.busy() {
			s.demands[i] = trend[age] * l.demand(a, last, long)
		}
		for unheard := range age {
			s.leased[unheard] += min(l.lease(a, l.now-set.Tick(unheard)), s.demands[i])
		}
		if sum, s.usual = sum+s.demands[i], s.usual+a.usual; a.newest >= l.now-a.lag && a.at(a.newest).asked > 0 {
			s.live++
		}
	}
	if active > 0 {
		s.lag, s.rows = int(math.Ceil(lags/active)), rows/active
	}
	for i := 0; i < len(s.demands) && s.total > sum && sum > 0; i++ { // a rise shows in the latest rows first
		s.demands[i] *= s.total / sum
	}
	l.survey = s
}

// fewOverload reports whether the shard's demand would be within its part, but for a tenth of the origins that are busy.
func (l *Ledger) fewOverload() bool {
	parts := slices.SortedFunc(slices.Values(l.parts), func(p, q part) int { return cmp.Compare(q.demand, p.demand) })
	rest := l.total
	for _, p := range parts[:min(len(parts), len(l.accounts)/10)] {
		if p.demand >= busy {
			rest -= p.demand
		}
	}
	return rest <= l.equalPart && l.total > l.equalPart
}

// lease is the most that an origin is expected to have taken in a row, apart from its spare. As
// at its gate, that is the level only if the others had by then had time to hear of such a demand.
func (l *Ledger) lease(a *account, t set.Tick) float64 {
	if level := l.levels[uint64(t)%history]; !math.IsInf(level, 1) {
		return min(level+a.bonus, max(target*l.share(), l.claim(a, min(t-set.Tick(l.lag)-1, l.heard(a)), fresh, mostAsked)))
	}
	return a.usual
}

// sample is over how many rows a total is taken at most. One is enough where it has hundreds of items.
func (l *Ledger) sample() int { return int(min(math.Ceil(enough/l.rating), current-1)) }

// trend returns, by age, the factor by which demand has changed since then at the origins that are heard
// soonest. They are a fair sample, since the mesh is drawn at random, and each has one vote. So an
// overload's end, or its next crest, is seen in two ticks at any size. Any other rise can wait for real news: it may only be news that was cut off.
func (l *Ledger) trend(rows int) (since [span]float64) {
	var index [span]float64
	var voters float64
	for i := range l.accounts {
		a := &l.accounts[i]
		if a.lag > fresh || a.newest <= l.now-span {
			continue
		}
		var demands [span]float64
		most := 1.0
		for age := range demands {
			demands[age] = l.demand(a, min(l.now-set.Tick(max(age, fresh)), l.heard(a)), rows)
			most = max(most, demands[age])
		}
		for age, d := range demands {
			index[age] += d / most
		}
		voters++
	}
	doubt := voters/10 + 0.3*math.Sqrt(voters) // a hostile tenth, and chance
	for age, then := range index {
		if since[age] = 1; then-index[fresh] > doubt || index[fresh]-then > doubt && l.uneasy() {
			since[age] = min(index[fresh]/then, mostAsked)
		}
	}
	return since
}

// reviewClaims charges each origin for the room that it has just asked the others to leave to it.
func (l *Ledger) reviewClaims() {
	for i := range l.accounts {
		a := &l.accounts[i]
		room := min(l.claim(a, l.heard(a), fresh, mostAsked), l.terms.Level+a.bonus, l.mostItems)
		a.doubted++
		if a.trust = min(max(a.trust, -maxLag*room), maxLag*max(room, 1)) - room; a.trust >= 0 || room == 0 {
			a.doubted = 0
		}
	}
}
