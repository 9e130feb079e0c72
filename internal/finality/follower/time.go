package follower

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// timing is how a relay learns that its clock has not fallen behind. A machine that is suspended, with both clocks
// standing still, can't tell by itself. So only an answer to a question that was put later says anything of a moment.
//
// Invariant: the relay asks at most once a tick, however many clients wait, and only while one does.
type timing struct {
	wanted  bool
	nextAt  uint64        // in ticks
	askedAt time.Duration // the latest question that a quorum answered, by the steady clock
	latest  item.Time     // that it can have been then
}

// TimeAt returns the latest that the true time can have been at a reading of the steady clock.
// It returns 0 until a quorum of the builders have answered a later question, and has one asked.
func (a *Asker) TimeAt(steady time.Duration) item.Time {
	if a.timing.askedAt > steady {
		return a.timing.latest
	}
	a.timing.wanted = true
	return 0
}

// AskTime is for each of a relay's wakes.
func (a *Asker) AskTime(steady time.Duration) {
	if !a.timing.wanted || a.follower.ticks < a.timing.nextAt || !a.CanAskFates() {
		return
	}
	a.timing.wanted, a.timing.nextAt = false, a.follower.ticks+1
	way := a.wayForFates()
	a.AskFates(nil)
	way.fates.inquiry.steady = steady
}

// timed takes the latest time of the quorum whose times are earliest. One of those is honest, and no other can raise it.
func (a *Asker) timed(q *inquiry, denials []wire.Denial) {
	var times []item.Time
	for _, d := range a.heard(q, denials) {
		if d.Time > 0 {
			times = append(times, d.Time)
		}
	}
	needed := a.follower.deniers()
	if len(times) < needed || a.follower.ticks-q.askedAt > HedgeTicks {
		q.by.fatesFailedAt = a.follower.ticks
	}
	if slices.Sort(times); len(times) >= needed && q.steady > a.timing.askedAt {
		a.timing.askedAt, a.timing.latest = q.steady, times[needed-1]
	}
}
