package mesh

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// lingerTicks is how long a dropped segment is kept: peers may still pull it on
// an earlier offer, and their rows still need its digest until they drop it too.
const lingerTicks = 4

// pool is every segment that a node has, proven or not.
type pool struct {
	origins   int
	rows      []*row // by rising tick
	lingering []lingering
	padding   padding

	items, segments, bytes int // of live segments
}

// row is one tick of the pool. A cell goes from unknown, to live, to dropped,
// or straight to dropped, and never back.
type row struct {
	tick set.Tick
	// cells holds each origin's proven segment, or else whichever version came
	// first. It is freed when empty, and the bitmaps outlive it.
	cells  []*set.Segment
	rivals map[int][]*set.Segment // other versions; there are none unless somebody lies
	held   int                    // versions in cells and rivals

	live  set.Bitmap // whole, proven, and not dropped
	known set.Bitmap // live or dropped: nothing more is wanted
	asked set.Bitmap // some peer has been asked, and is not late yet

	firstExpiry item.Time // no live segment expires sooner
}

type lingering struct {
	until    uint64
	segments []*set.Segment
}

func (p *pool) search(t set.Tick) (int, bool) {
	return slices.BinarySearchFunc(p.rows, t, func(r *row, t set.Tick) int { return cmp.Compare(r.tick, t) })
}

// find returns the row of a tick, or nil.
func (p *pool) find(t set.Tick) *row {
	if i, found := p.search(t); found {
		return p.rows[i]
	}
	return nil
}

// row returns the row of a tick, making it if need be.
func (p *pool) row(t set.Tick) *row {
	i, found := p.search(t)
	if !found {
		p.rows = slices.Insert(p.rows, i, &row{tick: t, firstExpiry: math.MaxInt64})
	}
	return p.rows[i]
}

func (r *row) cell(origin int) *set.Segment {
	if r == nil || r.cells == nil {
		return nil
	}
	return r.cells[origin]
}

// version returns the version of a cell that has the given print, whole if possible.
func (r *row) version(origin int, printer *set.Printer, want set.Print) (found *set.Segment) {
	if s := r.cell(origin); s != nil && printer.Print(s) == want {
		if found = s; !s.IsStub() {
			return s
		}
	}
	for _, s := range r.rivals[origin] {
		if printer.Print(s) == want && (found == nil || found.IsStub()) {
			found = s
		}
	}
	return found
}

// put adds a version of a cell.
func (p *pool) put(r *row, s *set.Segment) {
	origin := s.Name().Origin
	if r.cells == nil {
		r.cells = make([]*set.Segment, p.origins)
	}
	r.held++
	if r.cells[origin] == nil {
		r.cells[origin] = s
		return
	}
	if r.rivals == nil {
		r.rivals = make(map[int][]*set.Segment)
	}
	r.rivals[origin] = append(r.rivals[origin], s)
}

// prove makes a whole version of an unknown cell the live one. The pool may have
// thrown out that version, or the one that came first, since its row was opened.
func (p *pool) prove(r *row, s *set.Segment) {
	origin := s.Name().Origin
	if first := r.cell(origin); first != s {
		p.forget(s)
		p.put(r, s)
		if first != nil {
			rivals := r.rivals[origin]
			r.cells[origin], rivals[len(rivals)-1] = s, first
		}
	}
	r.live.Add(origin)
	r.known.Add(origin)
	r.firstExpiry = min(r.firstExpiry, s.Expiry())
	p.count(s, +1)
	p.padding.count(s, -1)
}

func (p *pool) count(s *set.Segment, sign int) {
	p.segments += sign
	p.items += sign * s.Len()
	p.bytes += sign * len(s.Bodies())
}

// drop ends the life of a live cell, and returns its segment.
func (p *pool) drop(r *row, origin int) *set.Segment {
	r.live.Remove(origin)
	p.count(r.cells[origin], -1)
	return r.cells[origin]
}

// expire drops the segments whose items have all expired, and forgets the rows before oldest.
func (p *pool) expire(now item.Time, oldest set.Tick) (dropped []*set.Segment) {
	for _, r := range p.rows {
		if r.firstExpiry > now && r.tick >= oldest {
			continue
		}
		r.firstExpiry = math.MaxInt64
		for origin := range r.live.All() {
			if expiry := r.cells[origin].Expiry(); expiry > now && r.tick >= oldest {
				r.firstExpiry = min(r.firstExpiry, expiry)
			} else {
				dropped = append(dropped, p.drop(r, origin))
			}
		}
	}
	p.rows = slices.DeleteFunc(p.rows, func(r *row) bool { return r.tick < oldest })
	return dropped
}

// isLive reports whether s is the live version of its cell.
func (p *pool) isLive(s *set.Segment) bool {
	r, origin := p.find(s.Name().Tick), s.Name().Origin
	return r.cell(origin) == s && r.live.Has(origin)
}

// linger has segments forgotten in a few ticks, unless they are live then.
func (p *pool) linger(segments []*set.Segment, ticks uint64) {
	if len(segments) > 0 {
		p.lingering = append(p.lingering, lingering{ticks + lingerTicks, segments})
	}
}

func (p *pool) sweep(ticks uint64) {
	due := 0
	for ; due < len(p.lingering) && p.lingering[due].until <= ticks; due++ {
		for _, s := range p.lingering[due].segments {
			p.forget(s)
		}
	}
	p.lingering = slices.Delete(p.lingering, 0, due)
}

// forget frees a version, if it is there and not live.
func (p *pool) forget(s *set.Segment) {
	r, origin := p.find(s.Name().Tick), s.Name().Origin
	if r == nil {
		return
	}
	switch i := slices.Index(r.rivals[origin], s); {
	case i >= 0:
		if r.rivals[origin] = slices.Delete(r.rivals[origin], i, i+1); len(r.rivals[origin]) == 0 {
			delete(r.rivals, origin)
		}
	case r.cell(origin) == s && !r.live.Has(origin):
		r.cells[origin] = nil
	default:
		return
	}
	if r.held--; r.held == 0 {
		r.cells, r.rivals = nil, nil
	}
}
