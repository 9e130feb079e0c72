package credit

import (
	"math"

	"github.com/tidewater-chain/tidewater/set"
)

const (
	// history is how many rows are kept. An older segment is catch-up, not news.
	history = 24
	// maxLag is the age, in ticks, at which news has reached everyone in a network that keeps promise 3.
	maxLag = 6
	span   = 9
	// fresh is the age of the news that nearby origins bring.
	fresh = 2
)

// An account is what a node has heard from one origin. Nothing that an origin sends touches another's.
type account struct {
	rows   [history]entry // by tick
	newest set.Tick
	lag    set.Tick // how old the newest was when it came
	// trust is twice what the origin has used, less what the others left for it. Its
	// refusals are believed while that is positive, and for maxLag ticks more, since
	// an honest origin can't use its credit any sooner.
	trust   float64
	doubted int // ticks for which trust has been negative

	allowance
}

type entry struct {
	tick          set.Tick
	used, refused float32
}

func (a *account) note(now, oldest set.Tick, e entry) (news bool) {
	if e.tick <= now-history+2 || e.tick > now+1 || a.at(e.tick).used > 0 {
		return false
	}
	a.rows[uint64(e.tick)%history] = e
	if e.tick > a.newest {
		a.newest, a.lag = e.tick, min(max(1, now+1-e.tick), oldest)
	}
	return true
}

func (a *account) at(t set.Tick) entry {
	if e := a.rows[uint64(t)%history]; e.tick == t {
		return e
	}
	return entry{}
}

// heard is the last row of which there is news. Silence is news too, though a busy
// origin's is first put down to a late segment.
func (l *Ledger) heard(a *account) set.Tick {
	due := l.now - a.lag
	if a.busy() {
		due--
		if l.seen.Unheard {
			due -= maxLag
		}
	}
	if l.noisy() {
		due = max(due, l.now-l.reach)
	}
	return max(a.newest, due)
}

func (a *account) busy() bool { e := a.at(a.newest); return e.used+e.refused >= 5 }

// demand is what an origin was asked for in the mean of n rows up to last, as far as it is believed.
func (l *Ledger) demand(a *account, last set.Tick, n int) (d float64) {
	for t := last; t > last-set.Tick(n); t-- {
		e := a.at(t)
		if a.doubted <= maxLag {
			e.used += min(e.refused, float32(T.K)*e.used)
		}
		d += min(float64(e.used), l.ceiling)
	}
	return d / float64(n)
}

// trend returns, by age, how demand has changed since then at the origins that are
// heard soonest. They are a fair sample, since the mesh is drawn at random, and each has one vote.
func (l *Ledger) trend(rows int) (since [history]float64) {
	var index [history]float64
	var voters float64
	for i := range l.accounts {
		a := &l.accounts[i]
		if a.lag > fresh || a.newest <= l.now-span {
			continue
		}
		var d [history]float64
		most := 1.0
		for age := fresh; age < span; age++ {
			d[age] = l.demand(a, min(l.now-set.Tick(age), l.heard(a)), rows)
			most = max(most, d[age])
		}
		for age := range index {
			index[age] += d[min(max(age, fresh), span-1)] / most
		}
		voters++
	}
	for age, then := range index {
		since[age] = 1
		if change := index[fresh] - then; change > T.Vote*voters+T.VoteZ*math.Sqrt(voters) || -change > T.Vote*voters+T.FallZ*math.Sqrt(voters) {
			since[age] = min(index[fresh]/then, T.Rise)
		}
	}
	return since
}
