package peers

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// A link needs a place, which liars can take, and a line that carries a proof between two beats. An appeal needs neither:
// it is one call, in which a relay gives a builder its segments as orphans (package bequest).
//
// Invariant: a relay appeals only after a builder has turned it away, or a proof was lost that had a thin line to itself.
// It makes one appeal at a time, with tryEvery between them, and goes round the builders in its secret order.
// If one runs out of time on a choked line, the next follows at once and has wire.LongestAppeal. If its builder stalls there, the next follows at once and has as long.
type appeals struct {
	calling      bool
	again        bool // the next follows at once
	timedOut     bool // one of those that have followed each other at once
	beganAt      time.Duration
	endedAt      time.Duration
	turnedAwayAt time.Duration
	turn         int
}

// Appeal is for a relay whose segments are long overdue. It returns a builder to call, if that is due. Appealed must follow.
func (t *Table) Appeal() (builder genesis.Node, due bool) {
	x, lane := &t.appeals, t.lanes[len(t.lanes)-1]
	if !t.Choked() {
		x.again, x.timedOut = false, false
	}
	needed := t.within(x.turnedAwayAt, doubtFor) || t.tooThin(x.endedAt)
	if x.calling || !x.again && (!needed || t.within(x.endedAt, tryEvery)) {
		return 0, false
	}
	for range lane.Length {
		x.turn++
		if p := t.peer(lane.Candidate((t.Secret + x.turn) % lane.Length)); !p.down() && t.now >= p.bannedUntil {
			x.calling, x.beganAt = true, t.now
			return p.Node, true
		}
	}
	return 0, false
}

// AppealTime is how long the appeal may take. The first is short, since a hostile builder can use it all.
func (t *Table) AppealTime() time.Duration {
	if t.appeals.timedOut {
		return wire.LongestAppeal
	}
	return wire.AppealPatience / 2
}

// Appealed ends an appeal, however it went.
func (t *Table) Appealed(stalled bool) {
	x := &t.appeals
	timedOut := t.now-x.beganAt >= t.AppealTime()
	x.again = t.appealHasLine() && (timedOut || stalled)
	x.timedOut = x.again && (x.timedOut || timedOut)
	x.calling, x.endedAt = false, t.now
}

// appealHasLine reports whether a choked line is left to an appeal. The relay then dials nobody, and takes no proofs: either can fill 100 kbit/s.
func (t *Table) appealHasLine() bool { return t.appeals.calling && t.Choked() }
