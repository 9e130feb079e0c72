package outbox

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// prefolding has an aligned relay join its peers' proofs shortly before it closes its segment. Every item waits for the
// fold that follows the closing, and that fold then has one input for all the peers. See journal/short-critical-path.md.
//
// Invariant: a tick has no more inputs for it, since the prefold takes the place of one peer's proof. That slows the mesh,
// so a relay prefolds only while exports carry its shard's segments, and no item waits for the mesh.
type prefolding struct {
	planned bool          // in this tick
	due     bool          // and has yet to begin
	rested  bool          // the last tick offered the builder nothing
	longest time.Duration // the longest that recent ones took
}

// A prefold is one more input. That is worth it for worthPrefold parts, or for fewer at a relay that is pressed.
const worthPrefold = 3

// planPrefold is for each tick. A builder could hide that the mesh is needed, so the relay also goes by its own segments' vouchers.
func (o *Outbox) planPrefold() {
	const onTheirWay = 2 // segments, when all is well
	_, behind := o.mesh.Behind()
	exported := o.home != nil && o.home.Live() && o.home.Beat.Report != nil && !o.home.Beat.Report.Strays && len(o.unvouched) <= onTheirWay
	unhurried := exported && !behind && o.Inputs() > fewPeers
	o.prefold.planned, o.prefold.due = unhurried, unhurried
	o.publisher.Unhurried, o.mesh.Fetcher().Unhurried = unhurried, unhurried
}

// foldedPeers is how many peers' proofs this tick takes in.
func (o *Outbox) foldedPeers() int {
	if o.prefold.planned {
		return o.Inputs() - 1
	}
	return o.Inputs()
}

// prefoldsAt is as late as may be, since a peer's proof that comes afterwards waits a tick.
func (o *Outbox) prefoldsAt() time.Duration {
	const lateWake = 0.02 // of a tick
	return o.closesAt() - max(o.prefold.longest, o.mesh.FoldTime(o.Inputs()), o.cfg.Genesis.Tick().Of(lateWake))*5/4
}

// pressed reports whether the proof might land after the last slot, but for a prefold.
func (o *Outbox) pressed() bool {
	lands := o.closesAt() + o.likelyFold(min(len(o.waiting), o.mostParts()), false) + o.steering.slow
	return lands >= o.closesBy+o.cfg.Genesis.Tick().Of(overlay.LandBy)
}

func (o *Outbox) prefoldInTime() {
	if !o.prefold.due {
		return
	}
	if at := o.prefoldsAt(); o.mesh.Steady() < at {
		o.mesh.WakeBy(at)
	} else if o.prefold.due = false; (len(o.waiting) >= worthPrefold || len(o.waiting) > 0 && o.pressed()) && !o.mesh.Folder().Folding() {
		inputs := o.peersToFold(o.mesh.InputBudget())
		o.mesh.Prefold(fold.Plan{Usual: inputs, Most: inputs, Rewrites: o.rewrites()})
	}
}

// offerees leaves the builder out of a tick with no items, but never twice in a row. The proof would only get in the way of other feeds'.
func (o *Outbox) offerees(own *set.Segment) []*peers.Peer {
	linked := o.mesh.Peers().Linked()
	if o.crowding.resting {
		return slices.DeleteFunc(slices.Clone(linked), (*peers.Peer).IsRelay)
	}
	if o.prefold.rested = o.prefold.planned && own == nil && !o.prefold.rested; !o.prefold.rested {
		return linked
	}
	return slices.DeleteFunc(slices.Clone(linked), func(p *peers.Peer) bool { return p == o.home })
}

func (o *Outbox) prefolded(e fold.Prefolded) {
	o.prefold.longest = max(o.mesh.Folder().Prefolded(o.mesh.Steady(), e), o.prefold.longest*7/8)
}
