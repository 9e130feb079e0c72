package scenario

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/set"
)

// A load with resend = true has clients that behave as client.Wallet does.
const (
	// walletRelays is how many relays such a client knows: the planned one, and others of its load's.
	walletRelays = 3
	// roundPause, and up to half as much again, is how long it stays away once each of them has failed.
	roundPause = time.Second
	// dueTicks after a relay's sync any client asks for the last time whether its item is replicated: promise 3's six, and one more.
	// One that resends goes on until overdueTicks, or half of the life that its item has to spare.
	dueTicks, overdueTicks set.Ticks = 7, 20
)

func (p *Plan) spareLife(s Send, now time.Duration) time.Duration {
	g := genesis.Genesis{TickMs: p.Network.Tick.Milliseconds(), BlockIntervalMs: p.Network.BlockInterval.Milliseconds()}
	return s.Expiry - now - g.MinLifetime()
}

// Questions lists when a client that is told `unconfirmed` asks by ID, until it hears that its item, which was logged at some time, is replicated.
func (p *Plan) Questions(s Send, logged time.Duration) []time.Duration {
	tick := p.Tick()
	times, last := []time.Duration{logged + tick.Of(5), logged + tick.Of(dueTicks)}, min(tick.Of(overdueTicks), p.spareLife(s, logged)/2)
	for _, age := range []time.Duration{tick.Of(11), last} {
		if p.Loads[s.Load].Resend && age <= last && logged+age > slices.Max(times) && logged+age < p.End() {
			times = append(times, logged+age)
		}
	}
	return times
}

// Retry returns the send that follows one that has failed at some time, if its client makes one.
// No client begins a try once the scenario is over, or its item is too near its expiry.
func (p *Plan) Retry(s Send, now time.Duration) (Send, bool) {
	if !p.Loads[s.Load].Resend || s.Defect != Valid {
		return Send{}, false
	}
	if s.Try == 0 {
		s.FirstRelay = s.Relay
	}
	s.Try, s.At = s.Try+1, now
	rng := rand.New(rand.NewPCG(mix(p.Seed), mix(streamResend<<48|uint64(s.Seq))))
	relays, known := p.loadRelays[s.Load], []int32{s.FirstRelay}
	for len(known) < min(walletRelays, len(relays)) {
		if relay := int32(relays[rng.IntN(len(relays))]); !slices.Contains(known, relay) {
			known = append(known, relay)
		}
	}
	turn := int(s.Try) % len(known)
	if s.Relay = known[turn]; turn == 0 {
		s.At += roundPause + time.Duration(rng.Int64N(int64(roundPause/2)))
	}
	return s, s.At < p.End() && p.spareLife(s, s.At) > 0
}

// Resends reports whether any load's clients do.
func (p *Plan) Resends() bool {
	return slices.ContainsFunc(p.Loads, func(l Load) bool { return l.Resend })
}
