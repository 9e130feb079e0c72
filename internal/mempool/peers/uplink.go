package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// Proofs that share a thin uplink all arrive when the last does, and no beat passes them. Every peer then seems to lag, or hangs up
// before its proof has come, and a new link starts from nothing. So a relay that finds its own line thin sends fewer proofs at once, and keeps its links.
//
// Invariant: a line is not found thin, and does not stay so, while any one peer gets its proofs in time. On a thin line, no peer keeps its turn for longer than DeadAfter.
// An appeal has a choked line to itself, for as long as a call may last.
const (
	// thinAfter is more ticks with a jam on one link than a one-way cut can show, or the start of a delay: the peers hang up before that.
	thinAfter = DeadAfter + 1
	// relinkedWithin is how long a jam is remembered. On a full line, all links may end, and their handshakes take seconds.
	relinkedWithin set.Ticks = 20
	// turnsFor is time for a proof to be sent, to hold up beats for over a tick, and for the peer's beat to say so.
	turnsFor set.Ticks = 4
	// roundOfTurns is the longest that both of a relay's builders can take over theirs.
	roundOfTurns = 2 * DeadAfter
)

// uplink is what a relay knows of its own line.
type uplink struct {
	jamSince time.Duration // the first tick that showed a jam since a proof arrived without one, or 0
	lostAt   time.Duration // when a link last ended with a proof on its way, or 0 if one has arrived since
	jamAt    time.Duration // when any link last showed a jam
	clearAt  time.Duration // when the last proof was sent that arrived without one

	turns    int           // how many links may carry a proof at once, or 0 if the line is not thin
	turnsAt  time.Duration // when that was set
	thinAt   time.Duration // when the line was found thin
	wastedAt time.Duration // when the last proof was sent that was lost with its link
}

// passage is how the proofs on one link fare. Its times are 0 for never.
type passage struct {
	sentAt  time.Duration // of the last offer or proof
	firstAt time.Duration // of the first proof since one was known to have arrived
	heardTo time.Duration // the peer has had all that was sent before
	jamAt   time.Duration // when a beat last showed one
	jams    set.Ticks     // that have shown one since the line's jam began

	unheard []time.Duration // when each was sent that has yet to arrive; at most wire.MaxUnheardOffers
	burstAt time.Duration   // when several last arrived within a tick
}

// jammed reports whether our beats wait for over a tick, and ever longer. A delay is no jam, though it wavers as much as any line does that carries its load.
func (p *Peer) jammed() bool {
	q, tick := p.ahead(), p.table.cadence
	return q.Wait-p.table.stalls.after(p.proofs.heardTo, tick) > tick.Length() && q.Growth > tick.Of(LongestWait)
}

// stalls is when this node has not run, of late. Each lasts over a tick, so relinkedWithin bounds their number.
type stalls []struct{ from, to time.Duration }

func (ss *stalls) add(from, to time.Duration, tick set.Cadence) {
	for len(*ss) > 0 && to-(*ss)[0].to > tick.Of(relinkedWithin) {
		*ss = (*ss)[1:]
	}
	*ss = append(*ss, stalls{{from, to}}...)
}

// after is how late a stall made the beat that followed one of some time. That beat was not waiting on the line.
func (ss stalls) after(beat time.Duration, tick set.Cadence) time.Duration {
	for _, s := range ss {
		if due := beat + tick.Length(); s.from <= due && due < s.to {
			return s.to - due
		}
	}
	return 0
}

// notePassage is for each beat that is heard, which its sender made some time after the last.
func (p *Peer) notePassage(sinceLast time.Duration) {
	t, u, x := p.table, &p.table.uplink, &p.proofs
	if p.Beat.Echo != 0 {
		x.heardTo = t.now - p.RoundTrip - p.Beat.Held
	}
	arrived, _ := slices.BinarySearch(x.unheard, x.heardTo)
	if x.unheard = x.unheard[arrived:]; arrived > 1 && sinceLast < t.cadence.Of(quietAfter) {
		x.burstAt = t.now
	}
	if x.firstAt == 0 {
		return
	}
	if p.jammed() && t.now-x.firstAt > t.cadence.Length() {
		x.jamAt, u.jamAt = t.now, t.now
	}
	if x.heardTo <= x.firstAt {
		return
	}
	if x.jamAt < x.firstAt {
		u.jamSince, u.clearAt = 0, max(u.clearAt, x.firstAt)
	}
	if x.firstAt, u.lostAt = 0, 0; p.carrying() {
		x.firstAt = x.sentAt
	}
}

// noteEnd is for a link that ends. If others' proofs have been arriving in time on a thin line, its loss says nothing of the line.
func (p *Peer) noteEnd() {
	if t := p.table; p.carrying() && !(t.thin() && t.within(t.uplink.clearAt, roundOfTurns)) {
		t.uplink.lostAt, t.uplink.wastedAt = t.now, max(t.uplink.wastedAt, p.proofs.sentAt)
	}
}

// sendingTime is the present, rounded up beyond what an echo could make of a beat that has just been sent. Beats tell the time in milliseconds.
func (t *Table) sendingTime() time.Duration { return t.now + t.cadence.Of(LeastGrowth) }

func (p *Peer) carrying() bool { return p.proofs.sentAt > p.proofs.heardTo }

// hasLine reports whether a peer is having its turn on a thin line. To end its link now would waste that.
func (p *Peer) hasLine() bool {
	return p.table.thin() && p.Link != nil && p.carrying() && p.table.within(p.proofs.sentAt, DeadAfter)
}

// judgeUplink is for each of a relay's ticks.
func (t *Table) judgeUplink() {
	switch u := &t.uplink; {
	case !t.thin():
		if t.jamLasts() {
			u.turns, u.turnsAt, u.thinAt, u.clearAt = 1, t.now, t.now, 0
		}
	case t.draining():
		u.turns, u.turnsAt = max(1, u.turns/2), t.now
	case t.now-u.turnsAt < t.cadence.Of(turnsFor):
	case u.jamAt > u.turnsAt && u.clearAt < u.turnsAt:
		u.turns, u.turnsAt = max(1, u.turns/2), t.now
	case 2*u.turns > len(t.linked):
		*u = uplink{}
	default:
		u.turns, u.turnsAt = 2*u.turns, t.now
	}
}

// jamLasts reports whether all who hear the relay and take its proofs show a jam, which is neither a cut nor the start of a delay.
func (t *Table) jamLasts() bool {
	u, all, lasts := &t.uplink, true, false
	if !t.within(u.jamAt, relinkedWithin) || t.bursts() {
		*u = uplink{}
	}
	began := u.jamSince
	for _, p := range t.linked {
		if began == 0 {
			p.proofs.jams = 0
		}
		if t.within(p.proofs.jamAt, 1) {
			again := began != 0 && p.Since > began // no link comes up across a cut, and none that comes up under a delay sees the delay begin
			p.proofs.jams++
			u.jamSince, lasts = cmp.Or(began, t.now), lasts || again || p.proofs.jams >= thinAfter
		}
		hearsUs := !t.within(p.Since, SilentAfter) && t.within(p.proofs.heardTo, DeadAfter)
		if hearsUs && p.takesProofs() && !t.within(p.proofs.jamAt, DeadAfter) {
			all = false
		}
	}
	return all && lasts
}

// bursts reports whether most who take the relay's proofs have lately had several in one tick. A line that stalls does that, and a thin one can't.
func (t *Table) bursts() bool {
	lead := 0
	for _, p := range t.linked {
		if t.within(p.proofs.burstAt, thinAfter) {
			lead++
		} else if p.Beat == nil || p.Beat.Subscribed {
			lead--
		}
	}
	return lead > 0
}

// within reports whether a time is less than so long ago. One of 0 never was.
func (t *Table) within(at time.Duration, ago set.Ticks) bool {
	return at != 0 && t.now-at < t.cadence.Of(ago)
}

func (p *Peer) takesProofs() bool { return p.Heard() && p.Beat.Subscribed }

func (t *Table) thin() bool { return t.uplink.turns > 0 }

// Choked reports whether a relay's line is so thin that its links end before their proofs arrive.
func (t *Table) Choked() bool { return t.thin() && t.uplink.lostAt != 0 }

// tooThin reports whether that has befallen a proof which was sent in its turn, and after some time.
func (t *Table) tooThin(since time.Duration) bool {
	return t.Choked() && t.uplink.wastedAt > max(t.uplink.thinAt, since)
}

// draining reports whether what was written to such a link, or an appeal, may still be taking up the line.
func (t *Table) draining() bool {
	return t.thin() && t.within(t.uplink.lostAt, DeadAfter) || t.appealHasLine()
}

// HasTurn reports whether the line has room for a proof to a peer. On a thin one builders come first, and then whoever has waited longest.
func (p *Peer) HasTurn() bool {
	t := p.table
	if !t.thin() {
		return true
	}
	before := 0
	for _, q := range t.linked {
		waiting := !q.carrying() && q.takesProofs()
		if q.hasLine() || waiting && cmp.Or(falseFirst(q.IsRelay(), p.IsRelay()), cmp.Compare(max(q.Since, q.proofs.sentAt), max(p.Since, p.proofs.sentAt)), q.Node-p.Node) < 0 {
			before++
		}
	}
	return !t.draining() && !p.carrying() && before < t.uplink.turns
}
