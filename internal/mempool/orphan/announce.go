package orphan

import (
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/set"
)

// Givers can offer more than a builder has room for, and it then forgets some orphans (inherit.go). But clients may ask for the proof of any that it has announced.
//
// Invariant: it forgets no orphan that it has announced as covered. Those that have no room reserved take half of the inherited room at most, and the others are announced later.

// pins is what the announced orphans take of that room. It is counted afresh in each tick.
type pins struct {
	gifts          map[*gift]bool
	bytes, orphans int
}

func (ps *pins) add(o *Orphan) {
	if ps.orphans++; !ps.gifts[o.gift] {
		ps.gifts[o.gift], ps.bytes = true, ps.bytes+o.bytes
	}
}

func (ps *pins) fit(g *gift) bool {
	return ps.orphans < inheritedOrphans/2 && (ps.gifts[g] || ps.bytes+g.bytes <= inheritedBytes/2)
}

// pinned reports whether an orphan must stay only because it has been announced.
func (p *Pool) pinned(o *Orphan) bool {
	return o.announced && !o.Own() && !o.Reserved && !p.isLive(o.Segment)
}

// announce tells clients of those of some orphans that are new to them, and that the builder can keep.
func (p *Pool) announce(orphans []*Orphan) {
	var covered []*set.Segment
	for _, o := range orphans {
		if o.announced || o.Own() || !o.Reserved && !p.pins.fit(o.gift) {
			continue
		}
		if o.announced, covered = true, append(covered, o.Segment); p.pinned(o) {
			p.pins.add(o)
		}
	}
	if covered != nil {
		p.mesh.Emit(core.Covered{Segments: covered})
	}
}

func (p *Pool) tickPins() {
	p.pins = pins{gifts: map[*gift]bool{}}
	for _, o := range p.orphans {
		if p.pinned(o) {
			p.pins.add(o)
		}
	}
	p.announce(p.orphans)
}
