package outbox

import "github.com/tidewater-chain/tidewater/set"

const (
	// A machine on which folds take crowdedAt times their price has more to do than cores to do it. Its relays then fold
	// fewer peers, though each could still fit them in: the first to miss its ticks would be the one with most items.
	crowdedAt = 2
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
func (o *Outbox) peersToFold(inputs int) int {
	g := o.cfg.Genesis
	if slowdown := o.mesh.Folder().Slowdown(); slowdown > crowdedAt {
		o.crowdedUntil = o.mesh.Steady() + g.Tick().Of(crowdedFor)
		inputs = min(inputs, int(float64(g.Inputs())*crowdedAt/slowdown))
	}
	if o.prefold.planned {
		inputs = min(inputs, o.Inputs()-1)
	}
	least, _ := o.inputShares()
	if g.ShardCount() > 1 && o.mesh.ShortOfCPU() {
		return min(least, 1)
	}
	return max(inputs, least)
}
