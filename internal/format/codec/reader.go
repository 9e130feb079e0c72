package codec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// MaxTick is some 17,000 years away. Below it, no arithmetic on a tick or on
// its start overflows.
const MaxTick = 1 << 40

// Reader takes fields off bytes that nobody vouches for. The first error
// sticks, and every later read gives a zero, so a decoder checks once, with
// Finish. Only Bytes, Rest and SharedBody return memory that is shared with the input.
type Reader struct {
	rest []byte
	size int
	err  error
}

// NewReader reads data.
func NewReader(data []byte) Reader { return Reader{rest: data, size: len(data)} }

// Failf stops the reader, unless it has already failed.
func (r *Reader) Failf(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("at byte %d of %d: %w", r.size-len(r.rest), r.size, fmt.Errorf(format, args...))
		r.rest = nil
	}
}

// OK reports whether every read so far succeeded.
func (r *Reader) OK() bool { return r.err == nil }

// More reports whether there are bytes left to read.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Finish returns the first error, or one if bytes are left over.
func (r *Reader) Finish() error {
	if len(r.rest) > 0 {
		r.Failf("%d bytes follow the end", len(r.rest))
	}
	return r.err
}

// Bytes returns the next n bytes of the input, or nil.
func (r *Reader) Bytes(n int) []byte {
	if n > len(r.rest) {
		r.Failf("%d bytes are missing", n-len(r.rest))
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Rest returns all the bytes that are left.
func (r *Reader) Rest() []byte { return r.Bytes(len(r.rest)) }

// Fill reads len(dst) bytes.
func (r *Reader) Fill(dst []byte) { copy(dst, r.Bytes(len(dst))) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	var b [1]byte
	r.Fill(b[:])
	return b[0]
}

// Bool reads 0 or 1.
func (r *Reader) Bool() bool { return r.Index("flag", 2) == 1 }

// Hash reads 32 bytes.
func (r *Reader) Hash() (h item.Hash) {
	r.Fill(h[:])
	return h
}

// Uint reads an unsigned LEB128 integer, in its shortest form only.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n != uintBytes(v) {
		r.Failf("an integer is cut short, too large or padded")
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int reads a signed integer in zigzag form.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Index reads a number that must be below end.
func (r *Reader) Index(what string, end int) int {
	v := r.Uint()
	if v >= uint64(end) {
		r.Failf("%s: %d, at most %d", what, v, end-1)
		return 0
	}
	return int(v)
}

// Count reads the length of a list whose elements take at least eachBytes. It
// fails if they can't all be there, so it is safe to allocate by the result.
func (r *Reader) Count(what string, limit, eachBytes int) int {
	return r.Index(what, min(limit, len(r.rest)/eachBytes)+1)
}

// Tick reads a tick as a difference from *last, which it then sets.
func (r *Reader) Tick(last *set.Tick) set.Tick {
	t := *last + set.Tick(r.Int()) // on overflow this is negative
	if t < 0 || t > MaxTick {
		r.Failf("tick: %d, want 0 to %d", t, int64(MaxTick))
		return 0
	}
	*last = t
	return t
}

// Row reads a row's name.
func (r *Reader) Row(last *set.Tick, shards int) set.RowID {
	return set.RowID{Tick: r.Tick(last), Shard: r.Index("shard", shards)}
}

// Name reads a cell's name, whose origin must be below origins.
func (r *Reader) Name(last *set.Tick, origins int) set.Name {
	tick, seat := r.Tick(last), r.Index("seat", set.MaxShards*set.MaxOrigins)
	name := set.Name{Tick: tick, Shard: seat / set.MaxOrigins, Origin: seat % set.MaxOrigins}
	if name.Origin >= origins {
		r.Failf("origin: %d, at most %d", name.Origin, origins-1)
	}
	return name
}

// Label reads what a segment says beside its name and its items.
func (r *Reader) Label() (title set.Title, demand uint16, links []set.Link) {
	v := r.Uint()
	if v>>linksShift > set.MaxLinks {
		r.Failf("links: %d, at most %d", v>>linksShift, set.MaxLinks)
		return title, 0, nil
	}
	if title.Term = set.Term(v>>16) & set.MaxTerm; title.Term != 0 {
		r.Fill(title.Key[:])
	}
	return title, uint16(v), set.ParseLinks(r.Bytes(int(v>>linksShift) * set.LinkBytes))
}

// Proof reads a proof's length and its bytes.
func (r *Reader) Proof() proof.Proof {
	return bytes.Clone(r.Bytes(r.Count("bytes in the proof", genesis.LargestProof, 1)))
}

// Body reads one item.
func (r *Reader) Body() item.Body { return bytes.Clone(r.SharedBody()) }

// SharedBody is Body without the copy.
func (r *Reader) SharedBody() item.Body {
	size, err := item.Size(r.rest)
	if err != nil {
		r.Failf("%w", err)
		return nil
	}
	return r.Bytes(size)
}

// Prints reads n prints.
func (r *Reader) Prints(n int) []set.Print {
	b := r.Bytes(4 * n)
	if len(b) == 0 {
		return nil
	}
	prints := make([]set.Print, n)
	for i := range prints {
		prints[i] = set.Print(binary.BigEndian.Uint32(b[4*i:]))
	}
	return prints
}

// Bitmap reads a set of origins, all of which must be below origins.
func (r *Reader) Bitmap(origins int) set.Bitmap {
	header := r.Index("bitmap header", 2*origins+2)
	var b set.Bitmap
	switch n := header / 2; {
	case n == 0:
	case header%2 == 0:
		b = make(set.Bitmap, 0, (origins+63)/64)
		for next := 0; n > 0 && r.OK(); n-- {
			next += r.Index("gap to the next origin", origins-next)
			b.Add(next)
			next++
		}
	case n > (origins+7)/8:
		r.Failf("bitmap: %d bytes, at most %d", n, (origins+7)/8)
	default:
		b = make(set.Bitmap, (n+7)/8)
		for i, bits := range r.Bytes(n) {
			b[i/8] |= uint64(bits) << (i % 8 * 8)
		}
		if b.End() > origins {
			r.Failf("origin: %d, at most %d", b.End()-1, origins-1)
		}
	}
	return b
}

// SegmentLimits bounds a list of segments.
type SegmentLimits struct {
	Origins int // each origin is below this
	Items   int // in one segment
	Bytes   int // of all bodies and stubs' digests together
	Count   int // of segments, or 0 for as many as Bytes has room for
}

// minSegmentBytes is a stub's three one-byte numbers and its digest.
const minSegmentBytes = 3 + len(item.Hash{})

// Segments reads a list of segments, and hashes the whole ones. Each gets its
// own copy of its bodies, so that a small one that lives long pins no more.
func (r *Reader) Segments(limits SegmentLimits) []*set.Segment {
	return r.segments(limits, func(name set.Name, title set.Title, demand uint16, bodies []byte, links ...set.Link) (*set.Segment, error) {
		return set.NewTitledSegment(name, title, demand, bytes.Clone(bodies), links...)
	})
}

// ListedSegments is Segments for a builder: see set.NewListedSegment.
func (r *Reader) ListedSegments(limits SegmentLimits) []*set.Segment {
	return r.segments(limits, set.NewListedSegment)
}

// PackedSegments is Segments for a list that is likely to be kept whole: see set.Pack.
func (r *Reader) PackedSegments(limits SegmentLimits, cadence set.Cadence) []*set.Segment {
	segments := r.segments(limits, set.NewTitledSegment)
	set.Pack(segments, cadence)
	return segments
}

type segmentMaker func(name set.Name, title set.Title, demand uint16, bodies []byte, links ...set.Link) (*set.Segment, error)

func (r *Reader) segments(limits SegmentLimits, newSegment segmentMaker) []*set.Segment {
	count := r.Count("segments", cmp.Or(limits.Count, limits.Bytes/len(item.Hash{})), minSegmentBytes)
	if count == 0 {
		return nil
	}
	segments := make([]*set.Segment, count)
	var last set.Tick
	var total int
	for i := range segments {
		name := r.Name(&last, limits.Origins)
		size := r.Count("bytes in a segment", limits.Items*item.MaxSize, 1)
		if total += max(size, len(item.Hash{})); total > limits.Bytes {
			r.Failf("bytes in all segments: %d, at most %d", total, limits.Bytes)
		}
		if segments[i] = r.segment(name, size, limits.Items, newSegment); !r.OK() {
			return nil
		}
	}
	return segments
}

func (r *Reader) segment(name set.Name, size, ceiling int, newSegment segmentMaker) *set.Segment {
	if size == 0 {
		return set.Stub(name, r.Hash())
	}
	title, demand, links := r.Label()
	s, err := newSegment(name, title, demand, r.Bytes(size), links...)
	if err != nil {
		r.Failf("%w", err)
	} else if s.Len() > ceiling {
		r.Failf("segment %v: %d items, at most %d", name, s.Len(), ceiling)
	}
	return s
}
