package peers

import "slices"

// A builder that is slow asks some of its feeds to leave. Such a relay links to its next builder too, and says that it has moved once that one can take it.
//
// Invariant: the relay keeps its first builder, and says that it has moved only while the other serves it. The layout chooses the other, so no builder can.

// askedToLeave heeds only a builder that the layout gave the relay. A thin line has no room for a second.
func (t *Table) askedToLeave() bool {
	return !t.thin() && slices.ContainsFunc(t.linked, func(p *Peer) bool { return !p.IsRelay() && p.Rank.Detour == 0 && p.Live() && p.Beat.Leave })
}

// Moved reports whether a relay that has been asked to leave has another builder, which has room for it or exports its segments already.
func (t *Table) Moved() bool {
	return t.g.IsRelay(t.self) && t.askedToLeave() && slices.ContainsFunc(t.linked, func(p *Peer) bool {
		return !p.IsRelay() && p.Rank.Detour > 0 && p.Serves() && (p.Beat.Roomy || p.Beat.Wanted)
	})
}
