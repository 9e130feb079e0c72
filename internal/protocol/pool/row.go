package pool

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Row is one row of the pool. Only its methods change its bitmaps.
type Row struct {
	ID       set.RowID
	Live     set.Bitmap // whole, proven, and not dropped
	Known    set.Bitmap // live or dropped: nothing more is wanted
	Held     set.Bitmap // some version is here
	Deferred set.Bitmap // proven, but held as a stub until its origin's turn

	// cells holds each origin's proven segment, or else whichever version came
	// first. It is freed when empty, and the bitmaps outlive it.
	cells  []*set.Segment
	rivals map[int][]*set.Segment // other versions; there are none unless somebody lies
	held   int                    // versions in cells and rivals

	width       int
	shard       *Shard
	firstExpiry item.Time // no live segment expires sooner
}

// News returns those of some cells that are wanted now.
func (r *Row) News(origins set.Bitmap) set.Bitmap {
	if news := origins.Minus(r.Known); news != nil {
		return news.Minus(r.Deferred)
	}
	return nil
}

// Cell returns an origin's proven segment, or else any version of it, or nil.
func (r *Row) Cell(origin int) *set.Segment {
	switch {
	case r.cells == nil:
		return nil
	case r.cells[origin] == nil && r.rivals[origin] != nil:
		return r.rivals[origin][0]
	}
	return r.cells[origin]
}

// Pick returns the segments of some cells, which must be live.
func (r *Row) Pick(origins set.Bitmap) []*set.Segment {
	segments := make([]*set.Segment, 0, origins.Len())
	for origin := range origins.All() {
		segments = append(segments, r.cells[origin])
	}
	return segments
}

// Version returns the version of a cell that has the given print, whole if possible, or nil.
func (r *Row) Version(origin int, printer *set.Printer, want set.Print) (found *set.Segment) {
	if s := r.Cell(origin); s != nil && printer.Print(s) == want {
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

// Versions counts those of a cell that Version may have to look at.
func (r *Row) Versions(origin int) int { return 1 + len(r.rivals[origin]) }

// Contested returns the cells that have more than one version.
func (r *Row) Contested() (origins set.Bitmap) {
	for origin := range r.rivals {
		origins.Add(origin)
	}
	return origins
}

// Put adds a version of a cell, on nobody's authority.
func (r *Row) Put(s *set.Segment) {
	origin := s.Name().Origin
	if r.cells == nil {
		r.cells = make([]*set.Segment, r.width)
	}
	r.held++
	r.Held.Add(origin)
	if r.cells[origin] == nil {
		r.cells[origin] = s
		return
	}
	if r.rivals == nil {
		r.rivals = make(map[int][]*set.Segment)
	}
	r.rivals[origin] = append(r.rivals[origin], s)
}

// Prove makes a whole segment the live one of its cell, which must be unknown.
func (r *Row) Prove(s *set.Segment) {
	origin := s.Name().Origin
	r.Deferred.Remove(origin)
	r.promote(s)
	r.Live.Add(origin)
	r.Known.Add(origin)
	r.firstExpiry = min(r.firstExpiry, s.Expiry())
	r.count(s, +1)
}

// Defer keeps only the digest of a proven segment, whose cell must be unknown.
func (r *Row) Defer(s *set.Segment) {
	r.forget(s)
	r.promote(set.Stub(s.Name(), s.Digest()))
	r.Deferred.Add(s.Name().Origin)
}

// Resume makes a deferred cell wanted again.
func (r *Row) Resume(origin int) { r.Deferred.Remove(origin) }

// promote makes s the first version of its cell, whether or not it was in the pool.
func (r *Row) promote(s *set.Segment) {
	origin := s.Name().Origin
	if r.cells != nil && r.cells[origin] == s {
		return
	}
	r.forget(s)
	if r.Put(s); r.cells[origin] == s {
		return
	}
	first, rivals := r.cells[origin], r.rivals[origin]
	r.cells[origin], rivals[len(rivals)-1] = s, first
	if first.Digest() == s.Digest() {
		r.forget(first)
	}
}

func (r *Row) count(s *set.Segment, sign int) {
	r.shard.Segments += sign
	r.shard.Items += sign * s.Len()
	r.shard.Bytes += sign * len(s.Bodies())
}

// drop ends the life of a live cell, and returns its segment.
func (r *Row) drop(origin int) *set.Segment {
	r.Live.Remove(origin)
	r.count(r.cells[origin], -1)
	return r.cells[origin]
}

func (r *Row) expire(now item.Time, dropped []*set.Segment) []*set.Segment {
	r.firstExpiry = math.MaxInt64
	for origin := range r.Live.All() {
		if expiry := r.cells[origin].Expiry(); expiry > now {
			r.firstExpiry = min(r.firstExpiry, expiry)
		} else {
			dropped = append(dropped, r.drop(origin))
		}
	}
	return dropped
}

func (r *Row) forget(s *set.Segment) {
	origin := s.Name().Origin
	switch i := slices.Index(r.rivals[origin], s); {
	case i >= 0:
		if r.rivals[origin] = slices.Delete(r.rivals[origin], i, i+1); len(r.rivals[origin]) == 0 {
			delete(r.rivals, origin)
		}
	case r.cells != nil && r.cells[origin] == s && !r.Live.Has(origin) && !r.Deferred.Has(origin):
		r.cells[origin] = nil
	default:
		return
	}
	if r.cells[origin] == nil && r.rivals[origin] == nil {
		r.Held.Remove(origin)
	}
	if r.held--; r.held == 0 {
		r.cells, r.rivals = nil, nil
	}
}
