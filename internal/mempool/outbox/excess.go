package outbox

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// The relay may have a twin, and not know it. Its replicated segments then depend on the allowance that builders keep for its seat (package orphan).
// They can't tell which segments were vouched for, so a hostile builder could spend that allowance on any others that hostile clients have the relay sign.
//
// Invariant: its segments that some builder may lack take at most half of the allowance. It signs the rest as excess, which takes none.
type exposure struct {
	unsure []*set.Segment // live, and lacking some builder's voucher when last looked at
	// These are weights, which fade. Builders count the first as the relay's load, and may have spent its allowance on the second.
	load, spent int
	fadedAt     uint64 // in ticks
}

// isExcess is for a segment that is about to be signed.
func (o *Outbox) isExcess(weight int) bool {
	g, x := o.mesh.Rated(), &o.own.exposure
	if g.BlockInterval() == 0 {
		return false
	}
	o.fadeExposure()
	x.unsure = slices.DeleteFunc(x.unsure, func(s *set.Segment) bool {
		sure := o.owner.Vouchers(s) >= o.mesh.Roster().Builders()
		if sure {
			x.load += bequest.Weight(s)
		} else if !s.Excess() {
			weight += bequest.Weight(s)
		}
		return sure
	})
	return weight+x.spent > bequest.BaseClaim(g)+x.load/3 // the builders' count may have faded by the time that it is needed
}

func (o *Outbox) fadeExposure() {
	g, x := o.cfg.Genesis, &o.own.exposure
	for ; x.fadedAt < o.mesh.Ticks() && x.load+x.spent > 0; x.fadedAt++ {
		x.load = max(0, x.load-1-x.load/bequest.LoadTicks(g))
		x.spent = max(0, x.spent-1-x.spent/int(item.MaxLifetime/g.Tick().Length()))
	}
	x.fadedAt = o.mesh.Ticks()
}

// endExposure is for a segment that has ceased to be live.
func (o *Outbox) endExposure(s *set.Segment) {
	x := &o.own.exposure
	i := slices.IndexFunc(x.unsure, func(u *set.Segment) bool { return u.Name() == s.Name() })
	if i < 0 {
		return
	}
	o.fadeExposure()
	if x.unsure = slices.Delete(x.unsure, i, i+1); o.owner.Vouchers(s) >= roster.Quorum(o.mesh.Roster().Builders()) {
		x.load += bequest.Weight(s)
	} else if !s.Excess() {
		x.spent += bequest.Weight(s)
	}
}
