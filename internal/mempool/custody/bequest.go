package custody

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// estate is what a relay whose term is over hands to the builders: its pending segments for which too few of them have vouched.
// No peer takes those from it any more. They wait for no checkpoint, since their items are in the log until then.
func (c *Custody) estate() (estate []bequest.Asset) {
	if !c.mesh.TermIsOver() {
		return nil
	}
	for _, a := range slices.Concat([]proof.Aggregate{c.saved.Column, c.mesh.Aggregate()}, c.stranded) {
		var pending []*set.Segment
		for s := range c.ownIn(a.Set) {
			if safe := c.replicated(s) || c.mesh.Chain().Settling(s) != nil; !safe && s.Expiry() > c.mesh.Time() {
				pending = append(pending, s)
			}
		}
		if pending != nil {
			estate = bequest.Under(estate, a.Input(), pending)
		}
	}
	return estate
}
