package outbox

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/mempool/ingress"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
)

// Vouching implements ingress.Outbox. No segment counts as waiting if it has expired, or lacks only a quorum.
func (o *Outbox) Vouching() ingress.Vouching {
	v := ingress.Vouching{LateAt: o.progressAt}
	lacks := func(u unvouched) bool {
		s := o.mesh.Live(u.name)
		return s != nil && s.Expiry() > o.mesh.Time() && o.owner.Vouchers(s) < vouch.Enough(o.mesh.Roster().Builders())
	}
	oldest := slices.IndexFunc(o.unvouched, func(u unvouched) bool { return !u.backlog && lacks(u) })
	v.Lacking = slices.ContainsFunc(o.unvouched, lacks)
	if oldest >= 0 {
		v.Waited = o.mesh.Steady() - o.unvouched[oldest].since
	}
	return v
}
