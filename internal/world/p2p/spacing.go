package p2p

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// spacingMargin allows for the time between the end of a write and the socket.
const spacingMargin = 20 * time.Millisecond

// spacing holds the proofs to one peer, over all its links and calls, to n+1 in any n ticks.
// The protocol sends one a tick, but by the time at which its step began: a stall
// in the step, or in the queue after it, can put several close together.
type spacing struct {
	tick    time.Duration
	lifted  func() bool // or nil
	mu      sync.Mutex
	soonest time.Time
	// A proof is being written by a link, or by a call. No call's write overlaps another, or their ends could come in a bunch.
	linking, calling bool
}

// spacingOf also makes a peer's read quota, which lasts as long. The host's lock is held.
func (h *Host) spacingOf(peer genesis.Node) *spacing {
	if h.spacings[peer] == nil {
		h.spacings[peer] = &spacing{tick: h.cfg.Genesis.Tick().Length(), lifted: h.cfg.Unspaced}
		h.quotas[peer] = NewReadQuota(h.cfg.Genesis, h.cfg.Self, peer)
	}
	return h.spacings[peer]
}

func (s *spacing) isLifted() bool { return s.lifted != nil && s.lifted() }

// admit reports whether a link's proof may leave now, and if so counts it.
func (s *spacing) admit(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	admitted := s.take(now)
	s.linking = s.linking || admitted
	return admitted
}

// admitCall is admit for a call's proof. If that may not leave, it says how long to wait.
func (s *spacing) admitCall(now time.Time) (early time.Duration, admitted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.linking && s.take(now) {
		s.calling = true
		return 0, true
	}
	if now.Before(s.soonest) {
		return s.soonest.Sub(now), false
	}
	return spacingMargin, false
}

// await takes the next turn for a call, unless the context ends. The link's proof of that tick is then too early.
// An export that is lost so has other ways to the builder, and an orphan has none.
func (s *spacing) await(ctx context.Context) bool {
	for {
		if early, admitted := s.admitCall(time.Now()); admitted || !wait.For(ctx, early) {
			return admitted
		}
	}
}

func (s *spacing) take(now time.Time) bool {
	if s.isLifted() {
		return true
	}
	if now.Before(s.soonest) || s.calling {
		return false
	}
	s.soonest = later(s.soonest.Add(s.tick), now.Add(spacingMargin))
	return true
}

// left notes when the write of a link's proof ended, which may be much later.
func (s *spacing) left(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.soonest, s.linking = later(s.soonest, now.Add(spacingMargin)), false
}

// called is left for a call's proof.
func (s *spacing) called(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.soonest, s.calling = later(s.soonest, now.Add(spacingMargin)), false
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
	case *wire.Offer, *wire.Export, *wire.Striped:
		l.early, l.earlyDue = nil, nil
	case *wire.Proof:
		if l.spacing != nil && !l.spacing.admit(time.Now()) {
			l.early, l.earlyDue = m, time.After(l.spacing.tick)
			return false
		}
	}
	return true
}
