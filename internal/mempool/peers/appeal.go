package peers

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

// A link needs a place, which liars can take, and a line that carries a proof between two beats. An appeal needs neither:
// it is one call, in which a relay gives a builder its segments as orphans (package bequest).
//
// Invariant: a relay appeals only after a builder has turned it away, or a proof was lost that had a thin line to itself.
// It makes one appeal at a time, with tryEvery between them, and goes round the builders in its secret order.
type appeals struct {
	calling      bool
	endedAt      time.Duration
	turnedAwayAt time.Duration
	turn         int
}

// Appeal is for a relay whose segments are long overdue. It returns a builder to call, if that is due. Appealed must follow.
func (t *Table) Appeal() (builder genesis.Node, due bool) {
	x, lane := &t.appeals, t.lanes[len(t.lanes)-1]
	if x.calling || t.within(x.endedAt, tryEvery) || !t.within(x.turnedAwayAt, doubtFor) && !t.tooThin(x.endedAt) {
		return 0, false
	}
	for range lane.Length {
		x.turn++
		if p := t.peer(lane.Candidate((t.Secret + x.turn) % lane.Length)); !p.down() && t.now >= p.bannedUntil {
			x.calling = true
			return p.Node, true
		}
	}
	return 0, false
}

// Appealed ends an appeal, however it went.
func (t *Table) Appealed() { t.appeals.calling, t.appeals.endedAt = false, t.now }

// appealHasLine reports whether a choked line is left to an appeal. The relay then makes no try, and takes no proofs: to acknowledge those takes over 100 kbit/s.
func (t *Table) appealHasLine() bool { return t.appeals.calling && t.Choked() }
