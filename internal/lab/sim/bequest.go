package sim

import (
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
)

// bequeath has a builder's offer cost both ends a handshake and its bytes. It takes no time on a line, and a hostile heir ignores it.
func (p *process) bequeath(offer bequest.Offer) {
	heir, giver := p.hosts[offer.Heir], p.host
	if p.plan.Cut(p.node, heir.node, p.now) || p.plan.Cut(heir.node, p.node, p.now) {
		return
	}
	bytes := handshakeLegs*handshakeBytes/2 + replicaBytes(core.Replica{Input: offer.Input, Segments: offer.Segments()})
	p.countOut(heir, bytes)
	p.network.start(p.charge(cost.Handshake, 1), nothing)
	p.post(heir.actor, (handshakeLegs+1)*p.plan.RoundTrip(p.node, heir.node)/2, func() {
		if to := heir.process; to != nil && !heir.plan.HostileAt(heir.node, heir.now) {
			heir.countIn(giver, bytes)
			to.network.start(heir.charge(cost.Handshake, 1), func() {
				to.do(func() { to.relay.Inherit(giver.node, offer.Bequest, nil) })
			})
		}
	})
}

// replicaBytes is what a replica takes on a disk.
func replicaBytes(r core.Replica) int {
	w := codec.Measure()
	w.Opening(codec.OpeningOf(r.Input, r.Segments))
	return w.Len() + r.Proof.Size()
}
