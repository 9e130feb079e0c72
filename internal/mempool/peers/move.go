package peers

import "slices"

// A builder that is slow asks some of its feeds to leave. Such a relay links to its next builder too, and says that it has moved once that one can take it.
//
// Invariant: the relay keeps its first builder, and says that it has moved only while the other serves it. The layout chooses the other, so no builder can.

// LeastFeeds in each shard are taken by a builder whatever happens: one may be dead.
const LeastFeeds = 2

// askedToLeave heeds only a builder that the layout gave the relay. A thin line has no room for a second.
func (t *Table) askedToLeave() bool {
	return !t.thin() && slices.ContainsFunc(t.linked, func(p *Peer) bool { return !p.IsRelay() && p.Rank.Detour == 0 && p.Heard() && p.Beat.Leave })
}

// Moved reports whether a relay that has been asked to leave has another builder, which has room for it or exports its segments already.
func (t *Table) Moved() bool {
	return t.g.IsRelay(t.self) && t.askedToLeave() && slices.ContainsFunc(t.linked, func(p *Peer) bool {
		return !p.IsRelay() && p.Rank.Detour > 0 && p.Serves() && (p.Beat.Roomy || p.Beat.Wanted)
	})
}

// spares reports whether a robbed builder declines the proofs of a feed that has left it, when it has taken so many of that shard.
// It keeps a few, since the mesh is its own way to what no export brings.
func (t *Table) spares(feed *Peer, taken int) bool {
	return t.Robbed && taken >= LeastFeeds && feed.Rank.Detour == 0 && feed.Beat != nil && feed.Beat.Moved
}
