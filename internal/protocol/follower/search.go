package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// searches is where a relay has got to in having builders look for items.
type searches struct {
	searchTurn int    // whom to ask next
	searchAt   uint64 // in ticks: when the search that is under way is late
}

// Search has a builder look for some items, of which none expires before a time, unless a search is under way.
// A relay calls it at most once a tick, and asks again for what the findings leave out.
func (h *Follower) Search(ids []item.ID, earliest item.Time) bool {
	if h.ticks < h.searchAt {
		return false
	}
	p := h.idleWitness(&h.searchTurn)
	if p == nil {
		return false
	}
	p.inquiry, h.searchAt = &inquiry{sought: ids, tip: h.tip.Height()}, h.ticks+lateTicks
	h.send(p, &wire.Inquiry{Expiry: earliest, IDs: ids, Search: true})
	return true
}

// searched keeps of a peer's findings the batches that were asked for and are believed. Builders take turns, so that
// one which denies everything is not the only one asked. Relays, which pass a search on, come after a failure.
func (h *Follower) searched(q *inquiry, f *chain.Findings, trail *chain.Trail) *chain.Findings {
	if f == nil {
		f = new(chain.Findings)
	}
	unasked := func(id item.ID) bool { return !slices.Contains(q.sought, id) }
	f.Absent = slices.DeleteFunc(f.Absent, func(id item.ID) bool { return unasked(id) || f.Through < q.tip })
	f.Included = slices.DeleteFunc(f.Included, func(found chain.Found) bool {
		return !slices.ContainsFunc(found.Bodies, func(b item.Body) bool { return !unasked(b.ID()) }) ||
			!h.believes(found.Head, trail) || h.contradiction(found.Head) != nil
	})
	h.searchTurn, h.searchAt = h.searchTurn+1, 0
	if relays, _ := h.find(len(h.genesis.Relays)); len(f.Absent)+len(f.Included) > 0 && relays < len(h.peers) {
		h.searchTurn %= len(h.peers) - relays
	}
	return f
}
