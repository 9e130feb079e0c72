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

	Outrivalled set.Bitmap // were live when a batch gave their names to other segments
	expired     set.Bitmap // were dropped by the clock

	// words is the memory of the first four, for up to 256 origins. A builder under attack looks
	// at thousands of rows in a tick, and most of that time goes in waiting for memory.
	words [4][4]uint64

	// cells holds each origin's proven segment, or else whichever version came first, for all peers' rows to be opened with. Any
	// other stays with the peer that sent it. It is freed when empty, and the bitmaps outlive it.
	cells []*set.Segment
	held  int

	width       int
	shard       *Shard
	firstExpiry item.Time // no live segment expires sooner
	// expiries has those of the live segments, or 0, once one has expired. Where lives differ, every row of a backlog loses some in each tick.
	expiries []item.Time
}

func newRow(id set.RowID, width int, shard *Shard) *Row {
	r := &Row{ID: id, width: width, shard: shard, firstExpiry: math.MaxInt64}
	r.Known, r.Deferred, r.Live, r.Held = r.words[0][:0], r.words[1][:0], r.words[2][:0], r.words[3][:0]
	return r
}

// News returns those of some cells that are wanted now.
func (r *Row) News(origins set.Bitmap) set.Bitmap {
	if !r.HasNews(origins) {
		return nil
	}
	news := slices.Clone(origins)
	news.Take(r.Known)
	news.Take(r.Deferred)
	return news
}

// HasNews reports whether News would return any.
func (r *Row) HasNews(origins set.Bitmap) bool { return !origins.WithinEither(r.Known, r.Deferred) }

// Cell returns an origin's proven segment, or else some version of it, or nil.
func (r *Row) Cell(origin int) *set.Segment {
	if r.cells == nil {
		return nil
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

// Put offers a version of a cell, on nobody's authority. It is kept only if there is no other.
func (r *Row) Put(s *set.Segment) {
	if r.Cell(s.Name().Origin) == nil {
		r.put(s)
	}
}

func (r *Row) put(s *set.Segment) {
	origin := s.Name().Origin
	if r.cells == nil {
		r.cells = make([]*set.Segment, r.width)
	}
	if r.cells[origin] == nil {
		r.Held.Add(origin)
		r.held++
	}
	r.cells[origin] = s
}

// Prove makes a whole segment the live one of its cell, which must be unknown.
func (r *Row) Prove(s *set.Segment) {
	origin := s.Name().Origin
	r.Deferred.Remove(origin)
	r.put(s)
	r.Live.Add(origin)
	r.Known.Add(origin)
	r.firstExpiry = min(r.firstExpiry, s.Expiry())
	r.count(s, +1)
}

// Defer keeps only the digest of a proven segment, whose cell must be unknown.
func (r *Row) Defer(s *set.Segment) {
	r.put(set.Stub(s.Name(), s.Digest()))
	r.Deferred.Add(s.Name().Origin)
}

// Skip drops a cell that is unknown and whose segment has expired, without its having been live.
func (r *Row) Skip(origin int) {
	r.expired.Add(origin)
	r.Deferred.Remove(origin)
	r.Known.Add(origin)
}

// Resume makes a deferred cell wanted again.
func (r *Row) Resume(origin int) { r.Deferred.Remove(origin) }

func (r *Row) count(s *set.Segment, sign int) {
	r.shard.Segments += sign
	r.shard.Items += sign * s.Len()
	r.shard.Bytes += sign * len(s.Bodies())
}

// drop ends the life of a live cell, and returns its segment.
func (r *Row) drop(origin int) *set.Segment {
	r.Live.Remove(origin)
	r.count(r.cells[origin], -1)
	if r.expiries != nil {
		r.expiries[origin] = 0
	}
	return r.cells[origin]
}

func (r *Row) expire(now item.Time, dropped []*set.Segment) []*set.Segment {
	r.firstExpiry = math.MaxInt64
	if r.expiries == nil && !r.Live.Empty() {
		r.expiries = make([]item.Time, r.width)
	}
	for origin := range r.Live.All() {
		if r.expiries[origin] == 0 {
			r.expiries[origin] = r.cells[origin].Expiry()
		}
		if expiry := r.expiries[origin]; expiry > now {
			r.firstExpiry = min(r.firstExpiry, expiry)
		} else {
			r.expired.Add(origin)
			dropped = append(dropped, r.drop(origin))
		}
	}
	return dropped
}

func (r *Row) forget(s *set.Segment) {
	origin := s.Name().Origin
	if r.Cell(origin) != s || r.Live.Has(origin) || r.Deferred.Has(origin) {
		return
	}
	r.cells[origin] = nil
	r.Held.Remove(origin)
	if r.held--; r.held == 0 {
		r.cells, r.expiries = nil, nil
	}
}
