package outbox

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/mempool/ingress"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
)

// Vouching implements ingress.Outbox. No segment counts as waiting if it has expired, or lacks only a quorum.
func (o *Outbox) Vouching() ingress.Vouching {
	v := ingress.Vouching{LateAt: o.progressAt}
	oldest := slices.IndexFunc(o.unvouched, func(u unvouched) bool {
		s := o.mesh.Live(u.name)
		return s != nil && !u.backlog && s.Expiry() > o.mesh.Time() && o.owner.Vouchers(s) < vouch.Enough(o.mesh.Roster().Builders())
	})
	if oldest >= 0 {
		v.Waited = o.mesh.Steady() - o.unvouched[oldest].since
	}
	return v
}
