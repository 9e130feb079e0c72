package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/mempool/ingress"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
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
	unvouched  []unvouched   // oldest first; at most its live column
	progressAt time.Duration // when one that had waited long last got its vouchers
	builderAt  time.Duration // when the relay last had a builder
}

type unvouched struct {
	name    set.Name
	since   time.Duration // when it could first have left the relay
	backlog bool          // it waited for a link or a start, and comes in bulk with others
}

func (r *Relay) noteUnvouched(name set.Name, backlog bool) {
	r.unvouched = append(r.unvouched, unvouched{name, r.mesh.Steady(), backlog})
}

// reviewUnvouched forgets the segments that need no more vouchers. When a relay has been cut off, the others start their wait again, once.
func (r *Relay) reviewUnvouched() {
	now, tick := r.mesh.Steady(), r.cfg.Genesis.Tick()
	r.unvouched = slices.DeleteFunc(r.unvouched, func(u unvouched) bool {
		s := r.mesh.Live(u.name)
		vouched := r.enoughVouchers(s)
		if vouched && (u.backlog || now-u.since >= tick.Of(voucherWait)) {
			r.progressAt = now
		}
		return s == nil || vouched
	})
	if len(r.mesh.Peers().Reporting()) == 0 {
		return
	}
	for i, u := range r.unvouched {
		if !u.backlog && now-r.builderAt > tick.Of(peers.DeadAfter) {
			r.unvouched[i] = unvouched{u.name, now, true}
		}
	}
	r.builderAt = now
}

// overdue reports whether some segment should have had its vouchers by now. While a backlog is getting them, it has up to slowTry longer.
func (r *Relay) overdue() bool {
	r.reviewUnvouched()
	if len(r.unvouched) == 0 {
		return false
	}
	tick, builders := r.cfg.Genesis.Tick(), r.mesh.Peers().Reporting()
	slow, served := r.slowLinks(), slices.ContainsFunc(builders, (*peers.Peer).Serves)
	return slices.ContainsFunc(r.unvouched, func(u unvouched) bool {
		wait := voucherWait
		if len(builders) == overlay.MaxBuilderLinks { // a try would take the place of one
			wait += slowWait
		}
		if vouchers := r.vouchersFor(r.mesh.Live(u.name)); slow || vouchers > len(builders) {
			wait += slowWait
		} else if vouchers == 0 && !served {
			wait = firstWait
		}
		if u.backlog {
			u.since = max(u.since, min(r.progressAt, u.since+tick.Of(slowTry)))
		}
		return r.mesh.Steady()-u.since >= tick.Of(wait)
	})
}

// slowLinks reports whether the relay has builders, and a round trip to each takes a tick.
func (r *Relay) slowLinks() bool {
	builders := r.mesh.Peers().Reporting()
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
	full := r.undelivered && r.undeliveredFor < ingress.ShortageOver && r.slowLinks()
	switch {
	case !r.overdue() || stalled || full:
	case r.mesh.Steady()-max(r.unvouched[0].since, r.progressAt) < r.cfg.Genesis.Tick().Of(2*voucherWait):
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
