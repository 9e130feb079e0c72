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
	if t.now >= p.nextNeed && t.isHome(p) {
		p.needy, p.nextNeed = true, t.now+t.cadence.Of(needEvery)
	}
}

// isHome reports whether this builder is the first in a relay's lane that is alive. Need
// can't be checked, and if it counted at every builder, a few liars could take the places of all.
// If most of the others seem late, the delay is this builder's own. To take them for dead would bring it every relay's dials.
func (t *Table) isHome(relay *Peer) bool {
	lead := 0 // of the late builders over the live ones
	for _, other := range t.linked {
		if !other.IsRelay() && other.Live() {
			lead--
		} else if !other.IsRelay() {
			lead++
		}
	}
	return !slices.ContainsFunc(t.linked, func(other *Peer) bool {
		if other.IsRelay() || !other.Live() && lead < 2 {
			return false
		}
		rank, ok := t.shape.Rank(other.Node, relay.Node)
		return ok && rank.Compare(relay.Rank) < 0
	})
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
