package follower

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// searches is where a relay has got to in having builders look for items.
type searches struct {
	searchTurn int    // whom to ask next
	searchAt   uint64 // in ticks: when the search that is under way is late
	random     [32]byte
	way        *peer // by which a search last reached builders, unless one has failed there since
}

// Search has a builder look for some items, of which none expires before a time, unless a search is under way.
// If they are undated, that time is only how far back the clock says that stories go.
// A relay calls it at most once a tick, and asks again for what the findings leave out. With no items, it learns the chain's height, and what is witnessed.
func (h *Follower) Search(ids []item.ID, earliest item.Time, undated bool) bool {
	if h.ticks < h.searchAt {
		return false
	}
	p := h.idleWitness(&h.searchTurn)
	if p == nil {
		return false
	}
	h.searchAt = h.ticks + lateTicks
	h.sendSearch(p, &wire.Inquiry{Expiry: earliest, IDs: ids, Anchor: h.trace(), Undated: undated})
	return true
}

func (h *Follower) sendSearch(p *peer, m *wire.Inquiry) {
	nonce := sha256.Sum256(binary.BigEndian.AppendUint64(append(h.random[:], "search"...), h.ticks))
	m.Search, m.Asker, m.Nonce = true, h.self, binary.BigEndian.Uint64(nonce[:])
	p.inquiry = &inquiry{search: m, by: p, tip: h.tip.Height(), askedAt: h.ticks}
	h.send(p, m)
}

// searched keeps of a peer's findings the batches that were asked for and are the chain's. Builders take turns, so that
// one which doles its answers out is not the only one asked. Relays, which pass a search on, come after a failure.
func (h *Follower) searched(q *inquiry, f *chain.Findings, denials []wire.Denial) *chain.Findings {
	if f == nil {
		f = new(chain.Findings)
	}
	if h.ticks-q.askedAt > lateTicks { // it may have been held back until it was no longer true
		q.tip = h.tip.Height()
	}
	denials = h.valid(q.search, denials)
	for _, d := range denials {
		h.jury.Told(d.Builder, d.Witnessed)
	}
	switch {
	case q.extra:
	case len(denials) >= h.oneIsHonest():
		h.way = q.by
	case h.way == q.by:
		h.way = nil
	}
	denials = slices.DeleteFunc(denials, func(d wire.Denial) bool { return d.Through < max(q.tip, h.relied.Height) })
	if a := h.absence(q.search, denials); a != nil {
		f.Absence, f.Current, f.Fate = *a, true, h.fate(q.search, denials)
	}
	f.Included = slices.DeleteFunc(f.Included, func(found chain.Found) bool {
		asked := slices.ContainsFunc(found.Bodies, func(b item.Body) bool { return slices.Contains(q.search.IDs, b.ID()) })
		if asked && !h.inLineage(found.Head) {
			f.Unplaced = append(f.Unplaced, found)
			return true
		}
		return !asked
	})
	if h.noteUse(q, len(f.Absent) > 0); q.extra {
		return f
	}
	h.searchTurn, h.searchAt = h.searchTurn+1, 0
	if relays, _ := h.find(len(h.genesis.Relays)); (len(f.Absent)+len(f.Included) > 0 || f.Current && len(q.search.IDs) == 0) && relays < len(h.peers) {
		h.searchTurn %= len(h.peers) - relays
	}
	return f
}

// onward is where a relay passes an inquiry, or nil: to a builder that it feeds, or else the way that its own searches go.
// A relay's link carries one at a time, so none can go round in a circle.
func (h *Follower) onward() *peer {
	switch last := h.peers[len(h.peers)-1]; {
	case !h.relay:
	case !h.genesis.IsRelay(last.node):
		return last
	case h.way != nil && h.linked(h.way):
		return h.way
	}
	return nil
}
