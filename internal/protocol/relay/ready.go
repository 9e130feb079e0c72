package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/mesh"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// soloAfter tells a relay whose shard has gone from one that loses all its peers at once, which it notices within a tick.
const soloAfter set.Ticks = 2

// solitude is about a relay that was going on with builders alone. It knows no less when it has lost those too, and waits for no other relay.
type solitude struct {
	solo    bool
	relayAt time.Duration // when it last heard one, or was behind
}

func (r role) Wake() {
	_, behind := r.mesh.Behind()
	switch now := r.mesh.Steady(); {
	case !r.mesh.HasPeer():
	case behind:
		r.relayAt = now
	case slices.ContainsFunc(r.mesh.Peers().Linked(), func(p *peers.Peer) bool { return p.IsRelay() && p.Heard() }):
		r.solo, r.relayAt = false, now
	default:
		r.solo = r.solo || now-r.relayAt >= r.cfg.Genesis.Tick().Of(soloAfter)
	}
}

// CaughtUp waits even for inputs that have proven nothing, if the relay knows that it has forgotten something.
func (r role) CaughtUp() bool {
	tally := r.mesh.TallyInputs(r.seat.Shard, r.forgotten())
	return tally.Peers == 0 && (r.solo || r.cfg.Genesis.ShardSize(r.seat.Shard) == 1) || r.mesh.Enough(tally)
}

// forgotten reports whether a builder has had a segment of this relay's that it knows nothing of.
func (r *Relay) forgotten() bool {
	return slices.ContainsFunc(r.reporting(), func(p *peers.Peer) bool {
		id := set.RowID{Tick: p.Beat.Report.Reached, Shard: r.seat.Shard}
		return r.mesh.Pool().Current(id) && !r.mesh.Pool().Find(id).Known.Has(r.seat.Origin)
	})
}

// ReviewClock lets builders that are sure of the time outvote any number of relays, since most of a shard may be hostile. One that agrees is enough.
func (r role) ReviewClock(o mesh.Opinions) {
	clock := r.mesh.Clock()
	vouched := slices.ContainsFunc(o.SureBuilders, clock.ConfirmedBy)
	switch {
	case !vouched && len(o.SureBuilders) < 2 && r.mesh.Ticks() < mesh.BuilderWait:
		return
	case len(o.SureBuilders) > 1 || r.cfg.Genesis.ShardSize(r.seat.Shard) == 1:
		clock.Learn(o.SureBuilders)
	default:
		clock.Learn(o.SureBuilders, o.SureRelays)
	}
	if vouched || clock.DecidedBy(o.SureBuilders) {
		o.All = o.SureBuilders
	}
	clock.Review(r.mesh.Now(), o.All)
}
