package p2p

import (
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// spacingMargin allows for the time between the end of a write and the socket.
const spacingMargin = 20 * time.Millisecond

// spacing holds the proofs to one peer, over all its links, to n+1 in any n ticks.
// The protocol sends one a tick, but by the time at which its step began: a stall
// in the step, or in the queue after it, can put several close together.
type spacing struct {
	tick    time.Duration
	lifted  func() bool // or nil
	mu      sync.Mutex
	soonest time.Time
}

func (s *spacing) isLifted() bool { return s.lifted != nil && s.lifted() }

// admit reports whether a proof may leave now, and if so counts it.
func (s *spacing) admit(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isLifted() {
		return true
	}
	if now.Before(s.soonest) {
		return false
	}
	s.soonest = later(s.soonest.Add(s.tick), now.Add(spacingMargin))
	return true
}

// left notes when the write of an admitted proof ended, which may be much later.
func (s *spacing) left(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.soonest = later(s.soonest, now.Add(spacingMargin))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// passes reports whether a message may be written now. A proof that is too early
// waits a whole tick, beside the queue, and is dropped if an offer overtakes it:
// that one's proof covers all that still matters. If it went as soon as it might,
// every later proof on the link would be as late, for ever.
func (l *Link) passes(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Offer, *wire.Export:
		l.early, l.earlyDue = nil, nil
	case *wire.Proof:
		if l.spacing != nil && !l.spacing.admit(time.Now()) {
			l.early, l.earlyDue = m, time.After(l.spacing.tick)
			return false
		}
	}
	return true
}
