package relay

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// estate is what a relay whose term is over hands to the builders: its pending segments for which too few of them have vouched.
// No peer takes those from it any more. They wait for no checkpoint, since their items are in the log until then.
func (r *Relay) estate() (estate []bequest.Asset) {
	if !r.mesh.TermIsOver() {
		return nil
	}
	for _, a := range slices.Concat([]proof.Aggregate{r.saved.Column, r.mesh.Aggregate()}, r.stranded) {
		var pending []*set.Segment
		for s := range r.ownIn(a.Set) {
			if safe := r.enoughVouchers(s) || r.mesh.Chain().Settling(s) != nil; !safe && s.Expiry() > r.mesh.Time() {
				pending = append(pending, s)
			}
		}
		if pending != nil {
			estate = bequest.Under(estate, a.Input(), pending)
		}
	}
	return estate
}
