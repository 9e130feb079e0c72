package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// voucherWait, from the end of its fold, leaves of a segment's six ticks, the time for a new link and an export.
	voucherWait set.Ticks = 3.25
	// A relay that no builder serves has only its peers, and if they pass a segment on, some builder vouches within firstWait.
	firstWait set.Ticks = 2.25
	// Vouchers that are late but keep coming are most likely a shortage, which no other builder would cure. A try then has slowTry.
	slowTry set.Ticks = 16
	// A slow round trip to its builders, or some vouchers from beyond them, add slowWait. Hostile builders can feign either.
	slowWait set.Ticks = 0.7
)

// A pursuit is for the relay's own segments that too few builders have vouched for.
//
// Invariant: while a live one is overdue, the relay tries one builder after another. Its own slowness makes none overdue.
type pursuit struct {
	unvouched []unvouched // oldest first; at most its live column
}

type unvouched struct {
	name  set.Name
	since time.Duration // when it could first have left the relay
}

func (r *Relay) noteUnvouched(name set.Name) {
	r.unvouched = append(r.unvouched, unvouched{name, r.mesh.Steady()})
}

// overdue reports whether some segment should have had its vouchers by now.
func (r *Relay) overdue() bool {
	r.unvouched = slices.DeleteFunc(r.unvouched, func(u unvouched) bool {
		s := r.mesh.Live(u.name)
		return s == nil || r.enoughVouchers(s)
	})
	if len(r.unvouched) == 0 {
		return false
	}
	oldest, wait := r.unvouched[0], voucherWait
	vouchers, builders := r.vouchersFor(r.mesh.Live(oldest.name)), r.reporting()
	if len(builders) == overlay.MaxBuilderLinks { // a try would take the place of one
		wait += slowWait
	}
	switch {
	case r.slowLinks() || vouchers > len(builders):
		wait += slowWait
	case vouchers == 0 && !slices.ContainsFunc(builders, (*peers.Peer).Serves):
		wait = firstWait
	}
	return r.mesh.Steady()-oldest.since >= r.cfg.Genesis.Tick().Of(wait)
}

// slowLinks reports whether the relay has builders, and a round trip to each takes a tick.
func (r *Relay) slowLinks() bool {
	builders := r.reporting()
	for _, p := range builders {
		if p.RoundTrip < r.cfg.Genesis.Tick().Length() {
			return false
		}
	}
	return len(builders) > 0
}

// pursue is for a few times in a tick. After a stall the relay first reads what came meanwhile.
// And a new link would only add to a full line, until the window has had the time to shut.
func (r *Relay) pursue() {
	stalled := r.mesh.StalledSince(r.mesh.Steady() - r.cfg.Genesis.Tick().Length()/2)
	full := r.undelivered && r.undeliveredFor < shortageOver && r.slowLinks()
	switch {
	case !r.overdue() || stalled || full:
	case r.mesh.Steady()-r.unvouched[0].since < r.cfg.Genesis.Tick().Of(2*voucherWait):
		r.mesh.Peers().Try(slowTry)
	default:
		r.mesh.Peers().Try(voucherWait)
	}
}

// showColumn has each dial of a builder name the segments that wait for vouchers, if those are overdue. That is the relay's claim to a place.
func (r *Relay) showColumn(effects []core.Effect) []core.Effect {
	for i, effect := range effects {
		if dial, ok := effect.(core.Dial); ok && !r.cfg.Genesis.IsRelay(dial.Peer) && r.overdue() {
			for _, u := range r.unvouched {
				dial.Column.Add(u.name.Tick)
			}
			effects[i] = dial
		}
	}
	return effects
}
