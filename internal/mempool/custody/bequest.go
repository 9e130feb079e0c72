package custody

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Owes reports whether the relay may have accepted a live item that no open story stands for: one of a file or folder that this start has not read, or of a relay whose term is over.
// An empty folder looks like a first start, and an old copy like a restart. So after any start, only the steady clock shows that what the relay took before has expired.
func (c *Custody) Owes() bool {
	return c.Recovering() || !c.outbox.Outlived() || c.mesh.TermIsOver() && slices.ContainsFunc(c.holdings(), c.hasLive)
}

// holdings are the aggregates that have the relay's segments.
func (c *Custody) holdings() []proof.Aggregate {
	return slices.Concat([]proof.Aggregate{c.saved.Column, c.mesh.Aggregate()}, c.stranded)
}

// hasLive reports whether some segment of the relay's has neither expired nor been ended by the chain.
func (c *Custody) hasLive(a proof.Aggregate) bool {
	for s := range c.ownIn(a.Set) {
		if s.Expiry() > c.mesh.Time() && !c.status.Decided(s.EachID()) {
			return true
		}
	}
	return false
}

// estate is what a relay whose term is over hands on: its pending segments for which too few builders have vouched.
// The builders take those of its term, and all of a retired key's. It submits the items of the void ones to other relays in any case, since it would not hear of being revoked.
// No peer takes those from it any more. They wait for no checkpoint, since their items are in the log until then.
func (c *Custody) estate() (good, void []bequest.Asset) {
	if !c.mesh.TermIsOver() {
		return nil, nil
	}
	for _, a := range c.holdings() {
		var pending []*set.Segment
		for s := range c.ownIn(a.Set) {
			if safe := c.replicated(s) || c.mesh.Chain().Settling(s) != nil; !safe && s.Expiry() > c.mesh.Time() {
				pending = append(pending, s)
			}
		}
		for _, asset := range bequest.Under(nil, a.Input(), pending) {
			if c.mesh.Roster().Void(asset.Segment) {
				void = append(void, asset)
			}
			if !c.mesh.Roster().ShutOut(asset.Segment) {
				good = append(good, asset)
			}
		}
	}
	return good, void
}
