package relay

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
)

// A warning is of an overload that a relay in one mesh can't see, since its peers pass on too little.
//
// Invariant: a relay heeds one only when a third of the builders have given it, one after another, so that an
// honest one has. Likewise it takes a third to dismiss it, if the relay is one of the few that are busy enough to be worth the links.
// One that takes its warning back has the others asked again, once. No one builder sets the level, or keeps it: the relay
// hears two, and leaves both if they are far apart.
type warning struct {
	warners, deniers []*peers.Peer
	disputants       []*peers.Peer // have named levels that were far apart
	began, warnedAt  time.Duration // by the first builder, and by the last
}

// heedWarnings is heedBuilders for one mesh, where a relay otherwise goes by what it hears itself.
func (r *Relay) heedWarnings() {
	now, tick := r.mesh.Steady(), r.cfg.Genesis.Tick()
	level, warned := r.hearWarnings()
	if now-r.warnedAt > tick.Of(genesis.Delivery) || 3*len(r.deniers) >= r.builders || len(r.deniers) > 0 && !r.ledger.Notable(0) {
		r.warning = warning{}
	}
	// For a while, its builders may only have heard sooner than it has, or later.
	lasting, enough := now-r.began > tick.Of(termsLast), 3*len(r.warners) >= max(1, r.builders)
	if r.builders > 3 && (r.ledger.Weighty() || lasting && enough) { // its only builder might hide the overload, or its end
		r.mesh.Peers().WantPair()
	}
	switch {
	case !lasting || !enough:
		r.ledger.Unwarn()
	case warned: // or else it is between two builders
		r.ledger.Warn(level)
	}
	if !lasting || len(r.warners) == 0 { // nobody warns it any more
		return
	}
	for _, p := range r.deniers {
		p.Doubt()
	}
	for _, p := range r.warners {
		if !enough || slices.Contains(r.disputants, p) {
			p.Doubt()
		}
	}
}

// hearWarnings sorts the relay's builders by their reports, and returns the highest level of those that warn it.
func (r *Relay) hearWarnings() (level float64, warned bool) {
	var denying, naming []*peers.Peer
	lowest := math.Inf(1)
	for _, h := range r.hearsay() {
		switch p := r.mesh.Peers().Find(h.Builder); {
		case slices.Contains(r.deniers, p):
		case !r.ledger.Overlooks(termsOf(h).Level):
			denying = append(denying, p)
		default:
			if r.warnedAt = r.mesh.Steady(); r.began == 0 {
				r.began = r.warnedAt
			}
			level, lowest = max(level, termsOf(h).Level), min(lowest, termsOf(h).Level)
			if naming = append(naming, p); !slices.Contains(r.warners, p) {
				r.warners = append(r.warners, p)
			}
		}
	}
	if 2*lowest < level {
		r.dispute(naming)
	}
	for _, p := range denying {
		if slices.Contains(r.warners, p) { // the overload may be over, which the earlier warners can't say
			r.warners = nil
		}
		r.deniers = append(r.deniers, p)
	}
	if len(r.warners) == 0 && r.warnedAt-r.began <= r.cfg.Genesis.Tick().Of(termsLast) {
		r.warning = warning{}
	}
	return level, len(naming) > 0
}

// dispute sets aside two builders of which one may lie. That leaves two others, unless honest ones have differed.
func (r *Relay) dispute(builders []*peers.Peer) {
	for _, p := range builders {
		if !slices.Contains(r.disputants, p) {
			r.disputants = append(r.disputants, p)
		}
	}
	if r.builders-len(r.disputants) < overlay.MaxBuilderLinks {
		r.disputants = nil
	}
}
