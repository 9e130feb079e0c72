package builder

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// rationedLoad is a little over the 110% of the rating that admission aims at in an overload.
const rationedLoad = 1.15

// A ration keeps the orphans that have had neither credit nor an allowance here from adding to an overload.
type ration struct {
	items     float64 // that recent blocks have left of rationedLoad. It can always save up for the largest segment.
	overdrawn bool    // by the last block, as of its date
}

func (r *ration) tick(g *genesis.Genesis) {
	most := max(10*g.RatedPerTick(), float64(g.SegmentCeiling())) + rationedLoad*float64(g.RatedItemsPerS)*g.BlockInterval().Seconds()
	r.items = min(max(r.items, -most)+rationedLoad*g.RatedPerTick(), most)
}

// spend counts a batch's items, and the copies and expired items in the orphans that it has settled.
func (r *ration) spend(g *genesis.Genesis, now item.Time, n *chain.Notice, orphans []*set.Segment) {
	entries, included := 0, map[item.ID]bool{}
	for _, s := range orphans {
		ids := s.IDs()
		for i, body := range s.Items() {
			if entries++; n.Settlement.IncludedAt(s.Name(), i, body.Expiry()) == n.Height() {
				included[ids[i]] = true
			}
		}
	}
	r.items -= float64(int(n.Head.Items) + entries - len(included))
	r.overdrawn = r.items < rationedLoad*float64(g.RatedItemsPerS)*min(now.Sub(n.Head.Date()), g.BlockInterval()).Seconds()
}
