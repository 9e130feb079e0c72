// Package readiness decides when a relay knows enough to accept items: the time (timekeeper.go), and its own earlier segments (catchup.go).
//
// Invariant: most of a relay's peers may be hostile, and so may its builders. Where the two disagree on the time,
// the relay asks one builder after another, until one agrees or an honest one must be among those that don't.
package readiness

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// soloAfter tells a relay whose shard has gone from one that loses all its peers at once, which it notices within a tick.
	soloAfter set.Ticks = 2
	// recallAfter is how long a relay waits for its peers to bring back its column, and then how long for its builders.
	// Both must fit in the 10 s of a start, however long the tick.
	recallAfter = 3 * time.Second
)

// CatchUp tells when a relay that was behind holds what its peers hold.
type CatchUp struct {
	cfg  core.Config
	seat genesis.Seat
	mesh *mesh.Mesh

	once       bool
	recalledAt time.Duration // when it last asked its builders for its column

	// A solo relay was going on with builders alone. It knows no less when it has lost those too, and waits for no other relay.
	solo    bool
	relayAt time.Duration // when it last heard one, or was behind
}

// NewCatchUp is for a relay that has just started.
func NewCatchUp(cfg core.Config, m *mesh.Mesh) *CatchUp {
	return &CatchUp{cfg: cfg, seat: cfg.Genesis.Seat(cfg.Self), mesh: m}
}

// Once reports whether the relay has ever caught up. It then knows its own column, and accepting takes no more than that.
func (c *CatchUp) Once() bool { return c.once }

// Wake is for a few times in a tick. Overloaded says that the network is over its rating.
func (c *CatchUp) Wake(overloaded bool) {
	_, behind := c.mesh.Behind()
	c.once = c.once || !behind
	switch now := c.mesh.Steady(); {
	case !c.mesh.HasPeer():
		if overloaded { // the others will share its credit out, and it would take theirs
			c.mesh.EndGrace()
		}
	case behind:
		c.relayAt = now
	case slices.ContainsFunc(c.mesh.Peers().Linked(), func(p *peers.Peer) bool { return p.IsRelay() && p.Heard() }):
		c.solo, c.relayAt = false, now
	default:
		c.solo = c.solo || now-c.relayAt >= c.cfg.Genesis.Tick().Of(soloAfter)
	}
}

// Done is false while the relay knows that it has forgotten something, until its builders too have had time to bring that back.
func (c *CatchUp) Done() bool {
	since, _ := c.mesh.Behind()
	forgotten := c.forgotten()
	if forgotten && c.recalledAt <= since && c.mesh.Steady()-since >= recallAfter {
		c.recalledAt = c.mesh.Steady()
		for _, p := range c.mesh.Peers().Reporting() {
			p.Send(new(wire.Want))
		}
	}
	recalled := c.recalledAt > since && c.mesh.Steady()-c.recalledAt >= recallAfter
	insists := forgotten && !recalled
	if c.mesh.Outwaited() && !insists && len(c.mesh.Peers().Reporting()) > 0 { // it needs only its own column, and a builder would know of more
		return true
	}
	tally := c.mesh.TallyInputs(c.seat.Shard, insists)
	return tally.Peers == 0 && (c.solo || c.cfg.Genesis.ShardSize(c.seat.Shard) == 1) || c.mesh.Enough(tally)
}

// forgotten reports whether a builder has had a segment of this relay's that it knows nothing of.
func (c *CatchUp) forgotten() bool {
	return slices.ContainsFunc(c.mesh.Peers().Reporting(), func(p *peers.Peer) bool {
		id := set.RowID{Tick: p.Beat.Report.Reached, Shard: c.seat.Shard}
		return c.mesh.Pool().Current(id) && !c.mesh.Pool().Find(id).Known.Has(c.seat.Origin)
	})
}
