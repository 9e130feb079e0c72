package scenario

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A load with resend = true has clients that behave as client.Wallet does.
const (
	// walletRelays is how many relays such a client knows: the planned one, and others of its load's.
	walletRelays = 3
	// roundPause, and up to half as much again, is how long it stays away once each of them has failed.
	roundPause = time.Second
	// UnconfirmedTicks is how long after a relay's sync any client goes on asking whether its item is replicated: promise 3's six, and one more.
	UnconfirmedTicks = 7
)

// Retry returns the send that follows one that has failed at some time, if its client makes one. It goes
// to a relay that is in reach. No client begins a try once the scenario is over, or its item is too near its expiry.
func (p *Plan) Retry(s Send, now time.Duration, inReach func(relay int) bool) (Send, bool) {
	if !p.Loads[s.Load].Resend || s.Defect != Valid {
		return Send{}, false
	}
	if s.Try == 0 {
		s.FirstRelay = s.Relay
	}
	s.Try, s.At = s.Try+1, now
	rng := rand.New(rand.NewPCG(mix(p.Seed), mix(streamResend<<48|uint64(s.Seq))))
	others := slices.DeleteFunc(slices.Clone(p.loadRelays[s.Load]), func(r int) bool { return r == int(s.FirstRelay) || !inReach(r) })
	known := []int32{s.FirstRelay}
	for len(known) < walletRelays && len(others) > 0 {
		i := rng.IntN(len(others))
		known, others = append(known, int32(others[i])), slices.Delete(others, i, i+1)
	}
	turn := int(s.Try) % len(known)
	if s.Relay = known[turn]; turn == 0 {
		s.At += roundPause + time.Duration(rng.Int64N(int64(roundPause/2)))
	}
	return s, s.At < p.End() && s.Expiry-s.At > p.Tick().Of(6)
}

// Resends reports whether any load's clients do.
func (p *Plan) Resends() bool {
	return slices.ContainsFunc(p.Loads, func(l Load) bool { return l.Resend })
}
