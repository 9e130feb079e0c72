package mesh

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/set"
)

// overdueAfter is how long after its relay closed it a builder expects a segment. Of the six ticks,
// one goes before that, over one between asks, and up to three on the new link and the patches to other
// builders. So a place sometimes changes hands for a segment that was on its way.
const overdueAfter set.Ticks = 1

// emitForPeers has a relay show its column to each builder that it dials.
func (m *Mesh) emitForPeers(effect core.Effect) {
	if dial, ok := effect.(core.Dial); ok && m.isRelay() && !m.cfg.Genesis.IsRelay(dial.Peer) {
		effect = core.Dial{Peer: dial.Peer, Column: m.column()}
	}
	m.Emit(effect)
}

func (m *Mesh) column() (c wire.Column) {
	origin := m.cfg.Genesis.Seat(m.cfg.Self).Origin
	for _, r := range m.pool.Rows() {
		if r.Live.Has(origin) {
			c.Add(r.ID.Tick)
		}
	}
	return c
}

// lacks reports whether this is a builder that is overdue for any segment of a relay's column.
// The newest would not do, since censors could pass on some and leave out the rest.
func (m *Mesh) lacks(relay genesis.Node, column wire.Column) bool {
	if m.isRelay() || !m.cfg.Genesis.IsRelay(relay) {
		return false
	}
	seat, closed := m.cfg.Genesis.Seat(relay), m.Time().Add(-m.cadence.Of(overdueAfter)-m.shape.Phase(relay))
	for id := (set.RowID{Tick: m.cadence.At(closed), Shard: seat.Shard}); m.pool.Current(id); id.Tick-- {
		if r := m.pool.Find(id); column.Has(id.Tick) && !r.Known.Has(seat.Origin) && !r.Deferred.Has(seat.Origin) {
			return true
		}
	}
	return false
}
