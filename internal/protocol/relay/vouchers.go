package relay

import (
	"maps"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

// vouchers is which builders have vouched for the relay's live segments.
type vouchers struct {
	by map[wire.Version]set.Bitmap // by builder
}

// vouchersFor counts the builders that have synced one of the relay's live segments.
func (r *Relay) vouchersFor(s *set.Segment) int { return r.vouchers.by[wire.VersionOf(s)].Len() }

// enoughVouchers reports whether over a third of the builders have synced one of the relay's live segments. It is false of nil.
func (r *Relay) enoughVouchers(s *set.Segment) bool {
	return s != nil && 3*r.vouchersFor(s) > r.mesh.Roster().Builders()
}

// takeVouchers counts those that are true.
func (r *Relay) takeVouchers(vouchers []wire.Voucher) {
	maps.DeleteFunc(r.vouchers.by, func(v wire.Version, _ set.Bitmap) bool { return r.own(v.Tick) == nil })
	for _, v := range vouchers {
		if tag, ok := r.keys.Tag(v.Node, v.Row); ok && tag == v.Tag && r.own(v.Row) != nil {
			version := wire.VersionOf(r.own(v.Row))
			by := r.vouchers.by[version]
			by.Add(v.Node - len(r.cfg.Genesis.Relays))
			r.vouchers.by[version] = by
		}
	}
}

// own returns the relay's live segment of a tick, or nil.
func (r *Relay) own(tick set.Tick) *set.Segment {
	return r.mesh.Live(set.Name{Tick: tick, Shard: r.seat.Shard, Origin: r.seat.Origin})
}
