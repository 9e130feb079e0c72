package builder

import "github.com/tidewater-chain/tidewater/internal/format/chain"

// Near reports whether the round trip to a quorum of the builders, this one included, is within chain.NearWithin.
// Consensus tells a slow network from hostile proposers by this. A beat that is overdue counts as a long trip.
func (b *Builder) Near() bool {
	near, tick := 1, b.cfg.Genesis.Tick().Length()
	for _, p := range b.mesh.Peers().Linked() {
		if !b.cfg.Genesis.IsRelay(p.Node) && p.Beat != nil && p.RoundTrip <= chain.NearWithin && b.mesh.Steady()-p.BeatAt <= tick+chain.NearWithin {
			near++
		}
	}
	return near >= chain.Quorum(b.mesh.Roster().Builders())
}
