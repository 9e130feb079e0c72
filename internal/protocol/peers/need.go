package peers

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// needEvery is how often a builder believes one relay's need. It bounds the churn that
	// liars can cause, and so gives each relay that gets a place the time to use it.
	needEvery set.Ticks = 4
	// asksPerSegment is how many refusals a relay takes for a receipt. The first may come before the
	// segment is due, or before the builder has missed a nearer one, or within needEvery of the last need.
	asksPerSegment = 8
)

// believeNeed is for a relay that has dialled with a segment that this builder should have, and lacks.
func (t *Table) believeNeed(p *Peer) {
	switch home, until := t.isHome(p), t.now+t.cadence.Of(needEvery); {
	case home && t.now >= p.nextNeed:
		p.needy, p.nextNeed = true, until
	case !home && t.now >= p.nextVisit && !t.delayed():
		p.guestUntil = until
	}
}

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
		if other.IsRelay() || !other.Live() && !delayed {
			return false
		}
		rank, ok := t.shape.Rank(other.Node, relay.Node)
		return ok && rank.Compare(relay.Rank) < 0
	})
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

// HasSegment notes that this relay has a new segment of its own, which its peers may all leave out.
func (t *Table) HasSegment() { t.asks = asksPerSegment }

func (t *Table) hasBuilder() bool {
	return slices.ContainsFunc(t.linked, func(p *Peer) bool { return !p.IsRelay() && p.Live() })
}

// ask dials a relay's home every tick while it has no builder, however long its lane is
// resting. It can't tell whether it is in need: censors may show its segments to it alone.
func (t *Table) ask(builders overlay.Lane) {
	if t.hasBuilder() {
		return
	}
	for step := range builders.Length {
		p := t.peer(builders.Candidate(step))
		if p.dial.unreachable || p.dial.active && !p.awaited() || p.Link != nil && p.Health() == Silent {
			continue
		}
		if astray := slices.ContainsFunc(t.left, (*Peer).left) && t.rationed(p); p.due(true) && !astray { // no need is believed there
			t.dial(p)
			p.dial.asking = true
		}
		return
	}
}

// Seek is for each tick in which this relay has a live segment that too few builders have vouched for.
func (t *Table) Seek() { t.seekUntil = t.now + t.cadence.Of(farEvery) }

// tour has a relay that seeks, and that no builder serves, dial each in turn, however long its lane is resting.
// It starts from a place that is its own secret. One that reaches none is cut off, and would only add to the storm at the heal.
func (t *Table) tour(builders overlay.Lane) {
	if t.now >= t.seekUntil {
		return
	}
	last := t.toured
	if last != nil && last.Link != nil {
		last.dial.wanted, t.wanted = true, append(t.wanted, last)
	}
	if last != nil && (last.awaited() || t.now-last.dial.at < t.cadence.Of(farEvery)) || t.now-t.builderAt > t.cadence.Of(needEvery) ||
		slices.ContainsFunc(t.linked, func(p *Peer) bool { return !p.IsRelay() && (p.Serves() || p.dialled && p.Health() == New) }) {
		return
	}
	var next *Peer
	for step := range builders.Length {
		if p := t.peer(builders.Candidate((step + t.Secret) % builders.Length)); p.due(false) && (next == nil || p.dial.at < next.dial.at) {
			next = p
		}
	}
	if next == nil {
		return
	}
	if t.dialFar([]*Peer{next}); next.dial.active {
		t.toured = next
	}
}

// refused notes a link that ended before a beat. An ask leaves the lane's backoff as it
// is, or the builders after home, which may have room, would never be tried.
func (t *Table) refused(p *Peer) {
	if !p.dialled { // or a peer could put off a whole lane's dials by its own
		return
	}
	if !p.IsRelay() {
		t.asks = max(0, t.asks-1)
	}
	if d := &p.dial; !d.asking {
		d.refusals, d.refusedAt = d.refusals+1, t.now
	}
}
