package main

import (
	"fmt"
	"math"
)

// window is the 10 s of promise 5, in steps.
const window = 20 * steps

// A record counts items, by step.
type record struct {
	offered, accepted, injected []int
	refused, overRating         []int // at relays that had no excuse
	slow                        int   // accepted after waiting for over a tick
	wronged                     int   // honest segments deferred, at any node
}

func newRecord(n int) record {
	column := func() []int { return make([]int, n) }
	return record{offered: column(), accepted: column(), injected: column(), refused: column(), overRating: column()}
}

func sum[T int | float64](values []T) (total float64) {
	for _, v := range values {
		total += float64(v)
	}
	return total
}

// live counts a view's items. They all live for 20 s but in a flood, when nothing leaves.
func (v *view) live(tick int) int { return int(sum(v.pending[max(0, tick-40):tick])) }

// A score is in shares of the rating, or of what was offered.
type score struct {
	most, least float64 // accepted in 10 s of the overload, after its first 5
	refused     float64 // in the 10 s from 6 ticks after the overload; with none, after the first 10 s
	overRating  int     // refusals for that reason, in the same time
	peak        float64 // ticks' worth that were accepted in one tick
	bodies      float64 // MB/s at the worst relay, over 10 s
	slow        float64 // of those accepted
	wronged     int
}

func (w *world) score() score {
	s, rated := score{least: math.Inf(1), wronged: w.wronged, slow: float64(w.slow) / max(1, sum(w.accepted))}, float64(w.rating)*10
	for from := int((w.overload.from + 10) * steps); from+window <= int(w.overload.until*steps); from += 2 {
		in := func(column []int) float64 { return sum(column[from:from+window]) / rated }
		if s.most = max(s.most, in(w.accepted)); w.owed(from) {
			s.least = min(s.least, in(w.accepted)+in(w.injected))
		}
	}
	from, until := window, len(w.offered)
	if w.overload.until > 0 {
		from = min(until, int(math.Ceil((w.overload.until+6)*steps)))
		until = min(until, from+window)
	}
	for at := from; at < until; at++ {
		if w.rating >= 100 || sum(w.offered[max(0, at-6*steps):at+1]) <= 1.25*3*float64(w.rating) {
			s.refused += float64(w.refused[at]) / max(1, sum(w.offered[from:until]))
			s.overRating += w.overRating[at]
		}
	}
	for at := steps; at < len(w.accepted); at++ {
		s.peak = max(s.peak, sum(w.accepted[at-steps:at])*20/rated)
	}
	for _, views := range w.views {
		for _, v := range views[:len(views)-1] {
			for at := 20; at <= w.ticks; at++ {
				s.bodies = max(s.bodies, sum(v.bytes[at-20:at])/10e6)
			}
		}
	}
	return s
}

// owed reports whether relays that no fault touched in a window were offered 90% of the rating.
func (w *world) owed(from int) bool {
	during, total := span{float64(from) / steps, float64(from+window) / steps}, 0.0
	for r := range w.relays {
		if !w.disturbed(r, during) && w.hostile(r) == nil {
			rate := 0.0
			for _, l := range w.loads {
				rate += l.rates[r] * max(0, min(l.until, during.until)-max(l.from, during.from))
			}
			total += min(rate*(1-w.repeats), 20*75)
		}
	}
	return total >= 9*float64(w.rating)
}

func (s score) String() string {
	rate := "        -      "
	if s.most > 0 {
		rate = fmt.Sprintf("%5.1f to %5.1f%%", 100*min(s.least, s.most), 100*s.most)
	}
	return fmt.Sprintf("%s  refused %6.3f%%  over_rating %5d  slow %4.1f%%  peak %4.1f  bodies %5.2f MB/s  deferred %d", rate, 100*s.refused, s.overRating, 100*s.slow, s.peak, s.bodies, s.wronged)
}
