package mesh

import (
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// maxCoversPerLink bounds the proofs that one peer can make us keep. An honest
// peer's newer claims take in its older ones within a few ticks.
const maxCoversPerLink = 16

// harvest opens those rows of a peer's verified claims that hold something new
// and have nothing missing. What they hold becomes live, and the claim is kept
// as a cover until all of that has been folded.
func (m *Mesh) harvest(l *link) {
	for _, c := range slices.Backward(l.verified) {
		if m.premature(c) {
			continue
		}
		var proven []*set.Segment
		c.unopened = slices.DeleteFunc(c.unopened, func(cr claimRow) bool {
			if !m.current(cr.Tick) {
				return cr.Tick < m.Row()
			}
			r := m.pool.row(cr.Tick)
			if cr.origins.Within(r.known) {
				return true
			}
			if len(c.first) == 0 && l.covers >= maxCoversPerLink {
				return false
			}
			opened := m.open(c, cr)
			proven = m.proveAll(r, opened, proven)
			return opened != nil
		})
		m.keep(c, proven)
	}
}

// premature reports whether a claim's cutoff is in the future. It is true all the
// same, but it covers none of the items that expire before then, so it waits.
func (m *Mesh) premature(c *claim) bool { return c.cutoff > m.Time().Add(set.TickLength) }

// proveAll makes live the segments of an opened row whose cells were unknown.
func (m *Mesh) proveAll(r *row, opened *set.Row, proven []*set.Segment) []*set.Segment {
	for _, s := range opened.Pick(opened.Origins().Minus(r.known)) {
		m.pool.prove(r, s)
		proven = append(proven, s)
		if r.tick >= m.Row()-youngTicks {
			m.gained++
			m.feeding.newsAt = m.now.Steady
		}
	}
	return proven
}

func (m *Mesh) keep(c *claim, proven []*set.Segment) {
	if len(proven) == 0 {
		return
	}
	if len(c.first) == 0 {
		c.keptAt = m.ticks
		m.covers = append(m.covers, c)
		if c.link != nil {
			c.link.covers++
		}
	}
	c.first = append(c.first, proven...)
	m.role.Proven(proven)
}

// openable reports whether open is likely to succeed, at the cost of a few words.
func (c *claim) openable(cr claimRow) bool {
	if c.openRow(cr.Tick) != nil {
		return true
	}
	if c.link == nil {
		return false
	}
	pr := c.link.row(cr.Tick)
	return pr != nil && cr.origins.Common(pr.missing) == 0
}

func (c *claim) openRow(t set.Tick) *set.Row {
	for _, r := range c.opened {
		if r.Tick() == t {
			return r
		}
	}
	return nil
}

// open recomputes a claimed row from the pool, or returns nil if that can't be
// done yet. A peer whose root doesn't match its own prints is convicted.
func (m *Mesh) open(c *claim, cr claimRow) *set.Row {
	if opened := c.openRow(cr.Tick); opened != nil || !c.openable(cr) {
		return opened
	}
	l, r := c.link, m.pool.row(cr.Tick)
	segments := make([]*set.Segment, 0, cr.origins.Len())
	var gone set.Bitmap
	for origin := range cr.origins.All() {
		s := r.version(origin, l.printer, cr.prints[len(segments)])
		if s == nil || s.IsStub() && !r.known.Has(origin) {
			gone.Add(origin)
		}
		segments = append(segments, s)
	}
	if gone != nil { // the pool has forgotten them since they were resolved
		pr := l.row(cr.Tick)
		pr.missing = pr.missing.Or(gone.And(pr.origins))
		return nil
	}
	opened, err := set.NewRow(segments)
	if err != nil || opened.Head() != cr.Head {
		m.convict(l, fmt.Errorf("row %d does not have the root that was claimed", cr.Tick))
		return nil
	}
	c.opened = append(c.opened, opened)
	return opened
}

// Adopt makes live the segments of an aggregate that the node has verified, such as its own from disk.
func (m *Mesh) Adopt(a proof.Aggregate) {
	c := &claim{cutoff: a.Cutoff, proof: a.Proof, opened: a.Set.Rows()}
	var proven []*set.Segment
	for _, opened := range c.opened {
		c.rows = append(c.rows, claimRow{Head: opened.Head(), origins: opened.Origins()})
		r := m.pool.row(opened.Tick())
		for _, s := range opened.Pick(opened.Origins().Minus(r.known)) {
			m.pool.put(r, s)
		}
		proven = m.proveAll(r, opened, proven)
	}
	m.keep(c, proven)
}

// releaseCovers lets go of the claims that the node's own aggregate has made needless.
func (m *Mesh) releaseCovers() {
	m.covers = slices.DeleteFunc(m.covers, func(c *claim) bool {
		c.first = m.unfolded(c.first)
		if len(c.first) > 0 {
			return false
		}
		if c.link != nil {
			c.link.covers--
		}
		c.first, c.opened = nil, nil
		return true
	})
}

// unfolded filters segments, in place, down to those that are live and not in the aggregate.
func (m *Mesh) unfolded(segments []*set.Segment) []*set.Segment {
	var live, folded set.Bitmap
	at := set.Tick(-1) // segments come in runs of one row
	return slices.DeleteFunc(segments, func(s *set.Segment) bool {
		name := s.Name()
		if name.Tick != at {
			at, live, folded = name.Tick, nil, m.aggregate.Set.Row(name.Row()).Origins()
			if r := m.pool.find(at); r != nil {
				live = r.live
			}
		}
		return !live.Has(name.Origin) || folded.Has(name.Origin)
	})
}

// Coverage returns the evidence that a live segment is under a verified proof.
func (m *Mesh) Coverage(s *set.Segment) (*batch.Coverage, bool) {
	name := s.Name()
	if a := m.aggregate; a.Set.Segment(name) == s {
		return &batch.Coverage{Proof: a.Proof, Cutoff: a.Cutoff, Heads: a.Set.Heads(), Row: a.Set.Row(name.Row()), Segment: s}, true
	}
	for _, c := range m.covers {
		if r := c.openRow(name.Tick); r.Segment(name.Origin) == s {
			return &batch.Coverage{Proof: c.proof, Cutoff: c.cutoff, Heads: c.heads(), Row: r, Segment: s}, true
		}
	}
	return nil, false
}

// PeerAggregates lists each peer's newest verified aggregate, if the node has all
// that is in it. No node needs them whole; the rival that passes them on does.
func (m *Mesh) PeerAggregates() (aggregates []proof.Aggregate) {
	for _, l := range m.links {
		for _, c := range slices.Backward(l.verified) {
			var rows []*set.Row
			for _, cr := range c.rows {
				if own := m.aggregate.Set.Row(set.RowID{Tick: cr.Tick}); own != nil && own.Head() == cr.Head {
					rows = append(rows, own)
				} else if opened := m.open(c, cr); opened != nil {
					rows = append(rows, opened)
				}
			}
			if len(rows) == len(c.rows) && len(c.unopened) == 0 {
				aggregates = append(aggregates, proof.Aggregate{Set: must(set.FromRows(rows)), Cutoff: c.cutoff, Proof: c.proof})
				break
			}
		}
	}
	return aggregates
}
