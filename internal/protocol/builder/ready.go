package builder

import (
	"github.com/tidewater-chain/tidewater/internal/protocol/mesh"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
)

// ReviewClock lets builders that are sure of the time outvote any number of feeds, most of which may be hostile.
// A starting builder waits to hear most of them: those that answer first may be hostile too.
func (b role) ReviewClock(o mesh.Opinions) {
	clock, others := b.mesh.Clock(), len(b.cfg.Genesis.Builders)-1
	switch {
	case !clock.Confirmed() && others > 0 && 2*o.Builders <= others && b.mesh.Ticks() < mesh.BuilderWait:
		return
	case others == 0:
		clock.Learn(o.SureRelays)
	case len(o.SureBuilders) > 1:
		clock.Learn(o.SureBuilders)
	default:
		clock.Learn(o.SureBuilders, o.SureRelays)
	}
	if clock.DecidedBy(o.SureBuilders) {
		o.All = o.SureBuilders
	}
	clock.Review(b.mesh.Now(), o.All)
}

// CaughtUp goes by the feeds in each shard, or where there are none by the other builders.
func (b role) CaughtUp() bool {
	since, _ := b.mesh.Behind()
	for shard := range b.shards {
		tally := b.mesh.TallyInputs(shard, false)
		if tally.Peers == 0 {
			for _, p := range b.builders((*peers.Peer).Live) {
				began := b.cfg.Genesis.Tick().At(b.mesh.Clock().At(max(since, p.Since)))
				tally.Add(b.mesh.HeardSinceBehind(p) && b.backfill.Level(p, shard, began))
			}
		}
		if !b.mesh.Enough(tally) {
			return false
		}
	}
	return true
}
