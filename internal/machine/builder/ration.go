package builder

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// rationedLoad is a little over the 110% of the rating that admission aims at in an overload.
const rationedLoad = 1.15

// A ration keeps secondhand orphans, which have had no credit here, from adding to an overload.
// It is the items that recent blocks have left of rationedLoad. It can always save up for the largest segment.
type ration float64

func (r *ration) tick(g *genesis.Genesis) {
	most := max(10*g.RatedPerTick(), float64(g.SegmentCeiling())) + rationedLoad*float64(g.RatedItemsPerS)*g.BlockInterval().Seconds()
	*r = ration(min(max(float64(*r), -most)+rationedLoad*g.RatedPerTick(), most))
}

// spend counts a batch's items, and the copies and expired items in the orphans that it has settled.
func (r *ration) spend(n *chain.Notice, orphans []*set.Segment) {
	entries, included := 0, map[item.ID]bool{}
	for _, s := range orphans {
		ids := s.IDs()
		for i, body := range s.Items() {
			if entries++; n.Settlement.IncludedAt(s.Name(), i, body.Expiry()) == n.Height() {
				included[ids[i]] = true
			}
		}
	}
	*r -= ration(int(n.Head.Items) + entries - len(included))
}
