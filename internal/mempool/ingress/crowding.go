package ingress

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
)

// crowding is for how long the relay has been refusing submissions for want of CPU after their uploads, or even after their checks.
// That work is in vain, and an overloaded relay would soon do no other. See journal/an-overloaded-gateway.md.
//
// Invariant: while it goes on, few proofs wait for their checks, and whoever has the most of those is refused before the upload.
// Only work in vain prolongs that, so it ends with its cause.
type crowding struct{ since, last time.Duration }

const (
	// A burst is over within crowdedAfter.
	crowdedAfter = 250 * time.Millisecond
	// The queue stays short for crowdedFor. If work is then in vain again within as long, it is the same overload.
	crowdedFor = time.Second
)

func (c *crowding) note(now time.Duration) {
	if now-c.last > 2*crowdedFor || c.last == 0 {
		c.since = now
	}
	c.last = now
}

func (c *crowding) holds(now time.Duration) bool {
	return now-c.last < crowdedFor && c.last-c.since >= crowdedAfter
}

// crowdedOut lets as many wait as are being checked, which keeps the checks going.
func (in *Ingress) crowdedOut(from fair.Source, items int) *core.Refusal {
	if in.crowding.holds(in.mesh.Steady()) && in.unchecked.Size() >= max(1, in.checks) && in.unchecked.Heaviest(from, core.Places(items)) {
		return core.ErrCrowded
	}
	return nil
}
