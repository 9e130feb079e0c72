package relay

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// With no chain to tell, a pursuit waits for chainlessWait: new links would hinder the repair of the fault that hid the vouchers.
const chainlessWait set.Ticks = 14

// A pursuit is for the relay's own segments that too few builders have vouched for. Vouchers come only once,
// so a relay that missed them, or has left one censor for another, would otherwise never find out.
//
// Invariant: such a segment is shown to a third of the builders, and so to an honest one, unless it is dropped first.
type pursuit struct {
	unvouched []unvouched   // at most its live column
	shown     []*peers.Peer // since shownFrom
	shownFrom item.Time
}

type unvouched struct {
	name  set.Name
	since item.Time // when a builder could first have had it
}

func (r *Relay) noteUnvouched(name set.Name) {
	r.unvouched = append(r.unvouched, unvouched{name, min(r.mesh.Time(), r.cfg.Genesis.Tick().Start(name.Tick))})
}

// pursue is for each tick. With a chain it waits for a block to pass a segment over, so a halt or a cut costs no links.
func (r *Relay) pursue() {
	tick, now := r.cfg.Genesis.Tick(), r.mesh.Time()
	r.unvouched = slices.DeleteFunc(r.unvouched, func(u unvouched) bool { return r.mesh.Live(u.name) == nil })
	if len(r.unvouched) > 0 {
		r.mesh.Peers().Seek()
	}
	if r.shown == nil && len(r.reporting()) == 0 {
		for i := range r.unvouched {
			r.unvouched[i].since = now
		}
	}
	if !slices.ContainsFunc(r.unvouched, r.passedOver) {
		r.shown = nil
		return
	}
	if r.shown == nil {
		r.shownFrom = now
	}
	for _, p := range r.reporting() {
		if p.Beat.Subscribed && r.mesh.Steady()-p.Met >= tick.Of(receiptWithin) && !slices.Contains(r.shown, p) {
			r.shown = append(r.shown, p)
		}
	}
	if 3*len(r.shown) >= r.builders {
		r.unvouched, r.shown = slices.DeleteFunc(r.unvouched, func(u unvouched) bool { return u.since <= r.shownFrom }), nil
	}
	for _, p := range r.shown {
		p.Doubt()
	}
}

func (r *Relay) passedOver(u unvouched) bool {
	g := r.cfg.Genesis
	due := u.since.Add(g.Tick().Of(genesis.Delivery))
	if g.BlockInterval() == 0 {
		return due.Add(g.Tick().Of(chainlessWait)) <= r.mesh.Time()
	}
	tip := r.mesh.Follower().Tip()
	return tip != nil && due <= tip.Head.Date()
}
