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
	glanceTurn int    // the same, for Glance
	searchAt   uint64 // in ticks: when the search that is under way is late
	slow       bool   // the last that waited for every builder took over a tick, so the next is hasty
	random     [32]byte
	sent       uint64 // searches, so that no two have one nonce
	way        *peer  // by which a search last reached builders, unless one has failed there since
}

// Search has a builder look for some items, of which none expires before a time.
// While a search is under way it asks only an idle builder: clients wait for the findings, and one slow builder must not hold them up.
// If they are undated, that time is only how far back the clock says that stories go.
// A relay calls it at most once a tick, and asks again for what the findings leave out. With no items, it learns the chain's height, and what is witnessed.
func (a *Asker) Search(ids []item.ID, earliest item.Time, undated bool) bool {
	var p *peer
	hasty := a.slow
	if a.follower.ticks >= a.searchAt {
		p = a.idleWitness(&a.searchTurn)
	} else if len(ids) > 0 {
		p, hasty = a.idleBuilder(), true
	}
	if p == nil {
		return false
	}
	a.searchAt, a.slow = a.follower.ticks+lateTicks, false
	a.sendSearch(p, &wire.Inquiry{Expiry: earliest, IDs: ids, Anchor: a.trace(), Undated: undated, Hasty: hasty && !undated})
	return true
}

// Glance has just one builder look for some items, by way of each peer in turn. That can bring evidence of an inclusion, and seldom enough denials.
func (a *Asker) Glance(doubts []Doubt) bool {
	p := a.idleWitness(&a.glanceTurn)
	if p == nil {
		return false
	}
	m := a.inquiryAbout(doubts)
	m.Extra, m.Hasty = true, true
	a.sendSearch(p, m)
	p.inquiry.extra, a.glanceTurn = true, a.glanceTurn+1
	return true
}

// idleBuilder returns one that has no inquiry to answer, or nil.
func (a *Asker) idleBuilder() *peer {
	if p := a.idleWitness(new(int)); p != nil && !a.follower.genesis.IsRelay(p.node) {
		return p
	}
	return nil
}

func (a *Asker) sendSearch(p *peer, m *wire.Inquiry) {
	a.sent++
	nonce := sha256.Sum256(binary.BigEndian.AppendUint64(append(a.random[:], "search"...), a.sent))
	m.Search, m.Asker, m.Nonce = true, a.follower.self, binary.BigEndian.Uint64(nonce[:])
	a.follower.deskFor(m.ForFates()).line(p).inquiry = &inquiry{search: m, by: p, tip: a.follower.tip.Height(), askedAt: a.follower.ticks}
	a.follower.send(p, m)
}

// heard returns the valid denials of any kind of search, and takes their word of what is witnessed.
func (a *Asker) heard(q *inquiry, denials []wire.Denial) []wire.Denial {
	denials = a.follower.valid(q.search, denials)
	for _, d := range denials {
		a.follower.jury.Told(d.Builder, d.Witnessed, d.Lacks)
	}
	return denials
}

// upToDate keeps the denials of builders that had all the batches which the relay knew of.
func (a *Asker) upToDate(q *inquiry, denials []wire.Denial) []wire.Denial {
	if a.follower.ticks-q.askedAt > lateTicks { // it may have been held back until it was no longer true
		q.tip = a.follower.tip.Height()
	}
	return slices.DeleteFunc(denials, func(d wire.Denial) bool { return d.Through < max(q.tip, a.follower.relied.Height) })
}

// searched keeps of a peer's findings the batches that were asked for and are the chain's. Builders take turns, so that
// one which doles its answers out is not the only one asked. Relays, which pass a search on, come after a failure.
func (a *Asker) searched(q *inquiry, f *chain.Findings, denials []wire.Denial) *chain.Findings {
	if f == nil {
		f = new(chain.Findings)
	}
	denials = a.heard(q, denials)
	switch {
	case q.extra:
	case len(denials) >= a.follower.overAThird():
		a.way = q.by
	case a.way == q.by:
		a.way = nil
	}
	level := a.upToDate(q, denials)
	denials = definite(level)
	if sure := absence(q.search, denials, a.follower.deniers()); sure != nil {
		f.Absence, f.Current, f.Never = *sure, true, a.follower.never(q.search, denials)
	} else if f.Likely = absence(q.search, level, a.follower.overAThird()); f.Likely != nil && len(f.Likely.Absent) == 0 && len(q.search.IDs) > 0 {
		f.Level, f.Likely = f.Likely.Through, nil
	}
	for i, id := range q.search.IDs {
		if fate := a.follower.agreed(denials, i); f.Current && fate.Outcome == chain.Pending {
			f.Pending = append(f.Pending, chain.Question{ID: id, Expiry: fate.Expiry})
		}
	}
	denied := f.Denies()
	f.Included = slices.DeleteFunc(f.Included, func(found chain.Found) bool {
		asked := slices.ContainsFunc(found.Bodies, func(b item.Body) bool { return slices.Contains(q.search.IDs, b.ID()) })
		if asked && !a.inLineage(found.Head) {
			f.Unplaced = append(f.Unplaced, found)
			return true
		}
		return !asked
	})
	if a.noteUse(q, denied); q.extra {
		return f
	}
	a.searchTurn, a.searchAt = a.searchTurn+1, 0
	a.slow = !q.search.Hasty && a.follower.ticks-q.askedAt > 1
	if relays, _ := a.follower.find(len(a.follower.genesis.Relays)); (denied || len(f.Included) > 0 || f.Current && len(q.search.IDs) == 0) && relays < len(a.follower.peers) {
		a.searchTurn %= len(a.follower.peers) - relays
	}
	return f
}

// onward is where a relay passes an inquiry, or nil: to a builder that it feeds, or else the way that its own searches go.
// A relay's link carries one at a time, so none can go round in a circle.
func (a *Asker) onward() *peer {
	switch last := a.follower.peers[len(a.follower.peers)-1]; {
	case !a.follower.relay:
	case !a.follower.genesis.IsRelay(last.node):
		return last
	case a.way != nil && a.follower.linked(a.way):
		return a.way
	}
	return nil
}
