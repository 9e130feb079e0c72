package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// needEvery is how often a builder believes one relay's need. It bounds the churn that
	// liars can cause, and so gives each relay that gets a place the time to use it.
	needEvery set.Ticks = 4
	// neededFor is how long a builder keeps a link for a relay's need, if nothing shows that the need has ended.
	neededFor = 10 * time.Minute
)

// believeNeed is for a relay that has dialled in need.
func (t *Table) believeNeed(p *Peer) {
	p.Need(true)
	switch home, until := t.isHome(p), t.now+t.cadence.Of(needEvery); {
	case home && t.now >= p.nextNeed:
		p.needy, p.nextNeed = true, until
	case !home && t.now >= p.nextVisit && !t.delayed():
		p.guestUntil = until
	}
}

// Need records whether a feed's segments seem to have no other way to the builders. If so, this builder keeps the link.
func (p *Peer) Need(needed bool) {
	if p.neededUntil = 0; needed {
		p.neededUntil = p.table.now + neededFor
	}
}

// Needed reports whether a linked feed's segments seem to have no other way to the builders.
func (p *Peer) Needed() bool { return p.Link != nil && p.table.now < p.neededUntil }

// Stranger reports whether a feed has a nearer builder that is alive, and that the layout would have it use instead.
func (p *Peer) Stranger() bool { return p.Rank.Detour > 0 && !p.table.isHome(p) }

// guest reports whether a relay has lately come in need, though this builder is not its home. That may be hostile.
func (p *Peer) guest() bool { return p.table.now < p.guestUntil }

// noteVisit is for a relay that has got a place. It can be some builder's guest all the time, but on average no more than one's.
func (t *Table) noteVisit(p *Peer) {
	if p.guest() {
		p.nextVisit = t.now + t.cadence.Of(needEvery*set.Ticks(len(t.g.Builders)))
	}
}

// byVisit puts guests first, and of those the earliest, so that each has its time.
func byVisit(a, b *Peer) int {
	if a.guest() && b.guest() {
		return cmp.Compare(a.guestUntil, b.guestUntil)
	}
	return falseFirst(b.guest(), a.guest())
}

// isHome reports whether this builder is the first in a relay's lane that is alive. Need
// can't be checked, and if it counted in full at every builder, a few liars could take the places of all.
func (t *Table) isHome(relay *Peer) bool {
	delayed := t.delayed()
	return !slices.ContainsFunc(t.linked, func(other *Peer) bool {
		return !other.IsRelay() && (other.Live() || delayed) && relay.Nearer(other.Node)
	})
}

// HomeOf is isHome, for a relay that need not be linked.
func (t *Table) HomeOf(relay genesis.Node) bool {
	p := t.peer(relay)
	return p != nil && t.isHome(p)
}

// Nearer reports whether some builder comes before this one in a feed's lane.
func (p *Peer) Nearer(builder genesis.Node) bool {
	rank, ok := p.table.shape.Rank(builder, p.Node)
	return ok && rank.Compare(p.Rank) < 0
}

// delayed reports whether most of the other builders seem late. The delay is then this one's own. To take them for dead would bring it every relay's dials.
func (t *Table) delayed() bool {
	lead := 0 // of the late builders over the live ones
	for _, other := range t.linked {
		if !other.IsRelay() && other.Live() {
			lead--
		} else if !other.IsRelay() {
			lead++
		}
	}
	return lead >= 2
}

// byNeed puts the newest need first, and the links with none last.
func byNeed(a, b *Peer) int {
	if a.needy && b.needy {
		return cmp.Compare(b.nextNeed, a.nextNeed)
	}
	return falseFirst(b.needy, a.needy)
}

func (t *Table) hasBuilder() bool {
	return slices.ContainsFunc(t.linked, func(p *Peer) bool { return !p.IsRelay() && p.Live() })
}

// refused notes a link that ended before a beat.
func (t *Table) refused(p *Peer) {
	if p.dialled { // or a peer could put off a whole lane's dials by its own
		p.dial.refusals, p.dial.refusedAt = p.dial.refusals+1, t.now
		if !p.IsRelay() {
			t.appeals.turnedAwayAt = t.now
		}
	}
}
