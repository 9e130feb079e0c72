package forecast

import (
	"math"

	"github.com/tidewater-chain/tidewater/set"
)

const (
	// early is how many rows ahead an honest segment can be: by its origin's phase, its clock, and a restart.
	early = 3
	// history is how many rows are kept.
	history = window + 1 + early
	// fresh is the age, in ticks, of the news that nearby origins bring.
	fresh = 2
	// span is how far back demand is looked at: the latest news, and a few rows before it.
	span = maxLag + 3
	// busy is a demand at which Poisson arrivals leave only one tick in 150 empty.
	busy = 5
	// mostRefused is how many refusals are believed for each item carried. It lets the level
	// rise fivefold in one step, as it must when four relays of five have died.
	mostRefused = 4
	// benefit is how much room is left to an origin in the long run, for each item that it carries.
	benefit = 1.5
)

type entry struct {
	tick          set.Tick
	used, refused float32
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
	usual  float64  // the weight of its last few segments

	slowest   set.Tick // the greatest lag of any segment lately
	slowUntil set.Tick

	trust   float64 // the benefit of what it has used, less the room that was left to it
	doubted int     // ticks for which that has been negative

	allowance
}

func (a *account) busy() bool {
	e := a.at(a.newest)
	return e.used+e.refused >= busy
}

// A survey is what the accounts added up to, at the last tick.
type survey struct {
	demands []float64 // by origin, over a few rows: who gets the room
	total   float64   // over the latest rows only: whether there is too little
	lag     int       // of the mean origin
	live    float64   // origins whose latest segment has come
	usual   float64   // of all origins together, silent ones too
}

// note records a segment that was carried within its origin's allowance.
func (l *Ledger) note(a *account, e entry) {
	a.usual, a.asked = (a.usual+float64(e.used))/2, (a.asked+min(float64(e.used+e.refused), l.ceiling))/2
	if e.tick < l.now-window || e.tick > l.now+early || a.at(e.tick).used > 0 {
		return
	}
	lawful := min(e.used, float32(max(a.rate, l.share())+l.spare())) // the rest passed no gate, and is no debt of the others
	l.used.put(entry{tick: e.tick, used: l.used.at(e.tick).used + lawful})
	a.trust += benefit * float64(e.used)
	if e.tick > a.newest+fresh+1 && e.refused == 0 { // a relay that restarts has gathered items for some ticks before it may name a segment
		e.used = max(1, e.used/(fresh+2))
	}
	a.put(e)

	lag := min(max(1, l.now+1-e.tick), maxLag+1)
	if l.behind() { // the delay was this node's
		lag = min(lag, fresh)
	}
	if lag >= a.slowest || l.now > a.slowUntil {
		a.slowest, a.slowUntil = lag, l.now+maxLag
	}
	if e.tick > a.newest || a.newest > l.now+early {
		a.newest, a.lag = e.tick, lag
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
		}
	}
	if l.noisy() { // nothing would show that delayed news was out of date: wait as long as a healthy mesh takes
		due = max(due, l.now-set.Tick(max(3, math.Ceil(math.Log2(l.origins())/2))))
	}
	return max(a.newest, due)
}

// demand is what an origin was asked for, as far as it is believed, in the mean of n rows up to last.
func (l *Ledger) demand(a *account, last set.Tick, n int) (sum float64) {
	for t := last; t > last-set.Tick(n); t-- {
		e := a.at(t)
		if a.doubted <= maxLag { // an honest origin can't take up its room any sooner
			e.used += min(e.refused, mostRefused*e.used)
		}
		sum += min(float64(e.used), l.ceiling)
	}
	return sum / float64(n)
}

// estimate surveys the demand of this moment, from each origin's latest news and the trend since.
func (l *Ledger) estimate() {
	short := sample(l.equalPart)
	long := int(min(max(3, 2/l.share()), span)) // enough for two items at an equal share
	trend, s := l.trend(short), survey{demands: l.demands, lag: l.lag}
	var sum, lags, active float64
	for i := range l.accounts {
		a := &l.accounts[i]
		last := l.heard(a)
		change := trend[min(max(l.now-last, 0), span-1)]
		if latest := l.demand(a, last, short); latest > 0 {
			s.total += change * latest
			lags, active = lags+float64(min(a.lag, maxLag)), active+1
		}
		if s.demands[i] = 0; a.newest == last || !a.busy() {
			s.demands[i] = change * l.demand(a, last, long)
		}
		if l.noisy() && l.waiting.Has(i) { // only a gate that is shut keeps chance within 125%, in the overload that a flood is
			s.demands[i], s.total = l.ceiling, s.total+l.ceiling
		}
		if sum, s.usual = sum+s.demands[i], s.usual+a.usual; a.newest >= l.now-a.lag {
			s.live++
		}
	}
	if active > 0 {
		s.lag = int(math.Ceil(lags / active))
	}
	for i := 0; i < len(s.demands) && s.total > sum && sum > 0; i++ { // a rise shows in the latest rows first
		s.demands[i] *= s.total / sum
	}
	l.survey = s
}

// trend returns, by age, the factor by which demand has changed since then at the origins that are heard
// soonest. They are a fair sample, since the mesh is drawn at random, and each has one vote. So a change
// is either broad, and seen in two ticks at any size, or narrow, and can spend only a narrow part of the spare.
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
		if since[age] = 1; math.Abs(index[fresh]-then) > doubt {
			since[age] = min(index[fresh]/then, mostRefused)
		}
	}
	return since
}

// reviewClaims charges each origin for the room that the others have just left to it.
func (l *Ledger) reviewClaims() {
	for i := range l.accounts {
		a, room := &l.accounts[i], min(l.demands[i], l.level)
		a.doubted++
		if a.trust = min(a.trust, maxLag*max(room, 1)) - room; a.trust >= 0 {
			a.doubted = 0
		}
	}
}
