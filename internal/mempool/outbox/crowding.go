package outbox

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A machine on which folds take crowdedAt times their price has more to do than cores to do it. Its relays then fold
	// fewer peers, though each could still fit them in: the first to miss its ticks would be the one with most items.
	crowdedAt = 2
	// Fewer peers take a quarter off its work. So until folds are down to easedAt, to take them again would only crowd it again.
	easedAt = crowdedAt * 0.75
	// fewPeers are taken whatever happens: one may be dead.
	fewPeers = 2
	// crowdedFor is how long a relay goes without the others' proofs. A peer that is taken again must describe its whole set.
	crowdedFor set.Ticks = 20
)

// Inputs is how many peers the relay takes proofs from. Those are half of a relay's work, so one on a crowded machine
// gives up most of them before it refuses a client. It does so only in shards, where exports carry the items, and the mesh is their second way.
func (o *Outbox) Inputs() int {
	if g := o.cfg.Genesis; g.ShardCount() > 1 && o.mesh.Steady() < o.crowdedUntil {
		return min(g.Inputs(), fewPeers)
	}
	return o.cfg.Genesis.Inputs()
}

// peersToFold is for each fold. It returns how many peers' proofs to fold, of so many that there is time for.
// After a fold that overran, the relay's own items have lost a tick and its clients are next, so in shards it folds just one.
// If fewer peers have not been enough, it folds one in every other tick, unless one of them needs the mesh.
func (o *Outbox) peersToFold(inputs int) int {
	g, slowdown := o.cfg.Genesis, o.mesh.Folder().Slowdown()
	still := o.mesh.Steady() < o.crowdedUntil && slowdown > easedAt
	if still || slowdown > crowdedAt {
		o.crowdedUntil = o.mesh.Steady() + g.Tick().Of(crowdedFor)
	}
	if slowdown > crowdedAt {
		inputs = min(inputs, int(float64(g.Inputs())*crowdedAt/slowdown))
	}
	if o.prefold.planned {
		inputs = min(inputs, o.foldedPeers())
	}
	switch least, _ := o.inputShares(); {
	case g.ShardCount() > 1 && still && !slices.ContainsFunc(o.mesh.Peers().Linked(), needsMesh):
		return min(least, (int(o.mesh.Ticks())+o.cfg.Self)%2)
	case g.ShardCount() > 1 && o.mesh.ShortOfCPU():
		return min(least, 1)
	default:
		return max(inputs, least)
	}
}

// needsMesh reports whether an input's vouchers are overdue, so that its own builder may have failed it.
func needsMesh(p *peers.Peer) bool { return p.Subscribed && p.Beat != nil && len(p.Beat.Unvouched) > 0 }
