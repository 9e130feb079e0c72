package builder

import (
	"github.com/tidewater-chain/tidewater/internal/protocol/mesh"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// ReviewClock lets builders that are sure of the time outvote any number of feeds, most of which may be hostile.
// A starting builder waits to hear most of them: those that answer first may be hostile too.
func (b role) ReviewClock(o mesh.Opinions) {
	clock, others := b.mesh.Clock(), len(b.cfg.Genesis.Builders)-1
	switch {
	case !clock.Confirmed() && others > 0 && 2*(len(o.All)-len(o.Relays)) <= others && b.mesh.Ticks() < mesh.BuilderWait:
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

// backlogPatience bounds the wait for old segments to stop coming, since a hostile relay could keep them coming.
const backlogPatience set.Ticks = 10

// CaughtUp goes by the feeds in each shard, or where there are none by the other builders. After a halt they
// are all catching up too, and show little. Then old segments keep coming, in each tick's exports.
func (b role) CaughtUp() bool {
	since, _ := b.mesh.Behind()
	if tick, now := b.cfg.Genesis.Tick(), b.mesh.Steady(); b.oldAt > since && now-b.oldAt < tick.Length() && now-since < tick.Of(backlogPatience) {
		return false
	}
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
