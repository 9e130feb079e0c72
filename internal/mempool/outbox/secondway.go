package outbox

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// With shards, a segment's second way is through a peer that feeds another builder, which exports it if the relay's own builder has not.
// Relays spare themselves much of the mesh's work, and nobody can tell a hostile builder until a segment is late. See journal/a-second-way.md.
//
// Invariant: whatever a relay spares itself, that one hop goes last. Nobody spares it once the segment has lacked its vouchers for quietLate.

// restingWays is how many peers a resting relay gives its own segments to: one may be hostile, or feed a hostile builder too.
const restingWays = 2

// secondWays are the peers to which a resting relay offers a segment of its own, if it has one.
func (o *Outbox) secondWays(own *set.Segment) (ways []*peers.Peer) {
	for _, p := range o.mesh.Peers().Linked() {
		if own != nil && len(ways) < restingWays && o.feedsElsewhere(p.Node) && p.Live() && p.Beat.Subscribed {
			ways = append(ways, p)
		}
	}
	return ways
}

// feedsElsewhere reports whether a node is a linked relay whose builder is likely to be another than this relay's.
func (o *Outbox) feedsElsewhere(node genesis.Node) bool {
	p := o.mesh.Peers().Find(node)
	return o.cfg.Genesis.ShardCount() > 1 && p != nil && p.IsRelay() && !p.OnFeedsRing()
}

// hurry is for how many hops from this relay some late segment needs the mesh at its full speed. A segment needs one more for each tick that it is late.
func (o *Outbox) hurry() (hops int) {
	if o.cfg.Genesis.ShardCount() == 1 {
		return 0
	}
	tick := o.cfg.Genesis.Tick()
	for _, u := range o.unvouched {
		if late := o.mesh.Steady() - u.since - tick.Of(quietLate); late >= 0 && o.mesh.Live(u.name) != nil && !o.owner.Replicated(o.mesh.Live(u.name)) {
			hops = max(hops, min(1+int(late/tick.Length()), wire.MaxHurry))
		}
	}
	return max(hops, o.peersHurry(true)-1)
}

// peersHurry is the most that any relay peer says, or any input. Only an input's segments come this way.
func (o *Outbox) peersHurry(inputs bool) (hops int) {
	for _, p := range o.mesh.Peers().Linked() {
		if p.IsRelay() && (p.Subscribed || !inputs) && p.Heard() {
			hops = max(hops, p.Beat.Hurry)
		}
	}
	return hops
}
