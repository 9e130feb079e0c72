package ingress

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// bunchGap is ten times what it takes to read a submission that is waiting at the socket.
	bunchGap = 5 * time.Millisecond
	// clientClockError is what a clock that is set over the internet may be behind.
	clientClockError = 100 * time.Millisecond
	// wakeSlack is how late a relay that has its cores may be woken.
	wakeSlack = 50 * time.Millisecond
	// A wake that is later than mostLateness was a stall, which says no more of the next. But stalls that follow each other add up, as on a machine that its host robs.
	mostLateness = 2 * wakeSlack
	// mostReplyDelay leaves an item the time that vouchers take in a healthy network.
	mostReplyDelay = 650 * time.Millisecond
	// An answer that is due needs replyWakes threads to get a core, each after the last: the loop, the request's handler, and a client on the same machine.
	replyWakes = 3
)

// stalls is what a relay knows of its own delays, in which its clients have gone on waiting.
type stalls struct {
	mesh *mesh.Mesh
	tick set.Cadence

	resumedAt, staleUntil time.Duration
	slowUntil             time.Duration
	replyDelay            peak // that its wakes' lateness would cause
}

// NoteDelay comes before the mesh's clock advances. It notes that the relay is late, and a stall so long that the clients who waited through it have given up.
func (in *Ingress) NoteDelay(now core.Now) {
	late := now.Steady - in.mesh.AlarmAt()
	if late > 0 {
		delay := &in.stalls.replyDelay
		delay.note(min(replyWakes*late, delay.read(now.Steady)+replyWakes*mostLateness, mostReplyDelay), now.Steady)
	}
	if late > wakeSlack {
		in.stalls.slowUntil = now.Steady + core.ClientPatience
	}
	if now.Steady-in.mesh.Steady() > core.ClientPatience {
		in.stalls.resumedAt, in.stalls.staleUntil = now.Steady, now.Steady+bunchGap
	}
}

// slow reports whether submissions may have waited for the relay, which has been late for a Wake.
func (s *stalls) slow() bool { return s.mesh.Steady() < s.slowUntil }

// replyTime is how long before the end of a client's patience its answer must be due.
func (s *stalls) replyTime() time.Duration {
	least := replyTime
	if s.slow() {
		least = slowReplyTime
	}
	return max(least, replyTime+s.replyDelay.read(s.mesh.Steady()))
}

// stale reports whether a submission is one of theirs. A client may say when it sent one, and a lie harms nobody else.
// The others' are known by coming in a bunch, which is read within a tick unless the relay is short of CPU.
func (s *stalls) stale(sent item.Time) bool {
	now := s.mesh.Steady()
	bunched := now < s.staleUntil
	if bunched {
		s.staleUntil = min(now+bunchGap, s.resumedAt+s.tick.Length())
	}
	reading := bunched || sent != 0 && s.resumedAt != 0 && now < s.resumedAt+core.ClientPatience
	return reading && sent < s.mesh.Clock().At(s.resumedAt).Add(-clientClockError)
}

// unreadFor is how much of its client's patience a submission has used before the relay read it, as when that is short of CPU.
// A client that seems to have waited for more than all of it, or for a relay that has kept time, has a wrong clock or a slow line, or is gone.
func (s *stalls) unreadFor(sent item.Time) time.Duration {
	if now := s.mesh.Time().Add(-clientClockError); s.slow() && sent < now && sent > now.Add(-core.ClientPatience) {
		return now.Sub(sent)
	}
	return 0
}
