package ingress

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
func (t *terms) heedWarnings() {
	now, tick := t.mesh.Steady(), t.genesis.Tick()
	level, warned := t.hearWarnings()
	if now-t.warnedAt > tick.Of(genesis.Delivery) || 3*len(t.deniers) >= t.builders || len(t.deniers) > 0 && !t.ledger.Notable(0) {
		t.warning = warning{}
	}
	// For a while, its builders may only have heard sooner than it has, or later.
	lasting, enough := now-t.began > tick.Of(termsLast), 3*len(t.warners) >= max(1, t.builders)
	if t.builders > 3 && (t.ledger.Weighty() || lasting && enough) { // its only builder might hide the overload, or its end
		t.mesh.Peers().WantPair()
	}
	switch {
	case !lasting || !enough:
		t.ledger.Unwarn()
	case warned: // or else it is between two builders
		t.ledger.Warn(level)
	}
	if !lasting || len(t.warners) == 0 { // nobody warns it any more
		return
	}
	for _, p := range t.deniers {
		if p.Doubt(); enough { // or the relay would go back to those that hid the overload, and be blind in the next
			t.mesh.Peers().Shun(p.Node)
		}
	}
	for _, p := range t.warners {
		if !enough || slices.Contains(t.disputants, p) {
			p.Doubt()
		}
	}
}

// seekWarning has a busy relay ask another builder, if there are so many that both of its own might hide an overload.
// It is for each tick, and never for a beat: it may end the link that the beat came on.
func (t *terms) seekWarning() {
	if t.genesis.ShardCount() == 1 && t.builders > 3*overlay.MaxBuilderLinks && t.ledger.Weighty() && len(t.warners) == 0 {
		t.mesh.Peers().Sample()
	}
}

// hearWarnings sorts the relay's builders by their reports, and returns the highest level of those that warn it.
func (t *terms) hearWarnings() (level float64, warned bool) {
	var denying, naming []*peers.Peer
	lowest := math.Inf(1)
	for _, h := range t.hearsay() {
		switch p := t.mesh.Peers().Find(h.Builder); {
		case slices.Contains(t.deniers, p):
		case !t.ledger.Overlooks(termsOf(h).Level):
			denying = append(denying, p)
		default:
			if t.warnedAt = t.mesh.Steady(); t.began == 0 {
				t.began = t.warnedAt
			}
			level, lowest = max(level, termsOf(h).Level), min(lowest, termsOf(h).Level)
			if naming = append(naming, p); !slices.Contains(t.warners, p) {
				t.warners = append(t.warners, p)
			}
		}
	}
	if 2*lowest < level {
		t.dispute(naming)
	}
	for _, p := range denying {
		if slices.Contains(t.warners, p) { // the overload may be over, which the earlier warners can't say
			t.warners = nil
		}
		t.deniers = append(t.deniers, p)
	}
	if len(t.warners) == 0 && t.warnedAt-t.began <= t.genesis.Tick().Of(termsLast) {
		t.warning = warning{}
	}
	return level, len(naming) > 0
}

// dispute sets aside two builders of which one may lie. That leaves two others, unless honest ones have differed.
func (t *terms) dispute(builders []*peers.Peer) {
	for _, p := range builders {
		if !slices.Contains(t.disputants, p) {
			t.disputants = append(t.disputants, p)
		}
	}
	if t.builders-len(t.disputants) < overlay.MaxBuilderLinks {
		t.disputants = nil
	}
}
