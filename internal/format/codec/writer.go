// Package codec reads and writes the fields that peer messages, log records
// and batch files are made of. docs/protocol.md specifies each of them.
package codec

import (
	"encoding/binary"
	"math/bits"

	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Writer appends fields to a buffer, or only measures them. One piece of code
// does both, so a size can't disagree with its encoding.
type Writer struct {
	buf     []byte
	length  int
	measure bool
}

// AppendTo returns a writer that extends buf.
func AppendTo(buf []byte) Writer { return Writer{buf: buf} }

// Measure returns a writer that keeps only its length.
func Measure() Writer { return Writer{measure: true} }

// Buffer returns the extended buffer.
func (w *Writer) Buffer() []byte { return w.buf }

// Len counts the bytes written.
func (w *Writer) Len() int { return w.length }

// Bytes writes b with no length.
func (w *Writer) Bytes(b []byte) {
	w.length += len(b)
	if !w.measure {
		w.buf = append(w.buf, b...)
	}
}

// Byte writes one byte.
func (w *Writer) Byte(b byte) { w.Bytes([]byte{b}) }

// Bool writes 0 or 1.
func (w *Writer) Bool(v bool) {
	if v {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// Uint writes an unsigned LEB128 integer.
func (w *Writer) Uint(v uint64) {
	w.length += uintBytes(v)
	if !w.measure {
		w.buf = binary.AppendUvarint(w.buf, v)
	}
}

func uintBytes(v uint64) int { return (bits.Len64(v|1) + 6) / 7 }

// Int writes a signed integer in zigzag form.
func (w *Writer) Int(v int64) { w.Uint(uint64(v<<1 ^ v>>63)) }

// Count writes a length or an index.
func (w *Writer) Count(n int) { w.Uint(uint64(n)) }

// Tick writes t as a difference from *last, which it then sets to t.
func (w *Writer) Tick(t set.Tick, last *set.Tick) {
	w.Int(int64(t - *last))
	*last = t
}

// Row writes a row's name, with its tick as Tick does.
func (w *Writer) Row(id set.RowID, last *set.Tick) {
	w.Tick(id.Tick, last)
	w.Count(id.Shard)
}

// Name writes a cell's name, with its tick as Tick does.
func (w *Writer) Name(name set.Name, last *set.Tick) {
	w.Tick(name.Tick, last)
	w.Count(name.Shard*set.MaxOrigins + name.Origin)
}

// linksShift is the bits of a term and a demand.
const linksShift = 22 + 16

// Label writes the count of links, the term and the demand as one number, so that zeros take no room. Any key and the links follow.
func (w *Writer) Label(title set.Title, demand uint16, links []set.Link) {
	if w.Uint(uint64(len(links))<<linksShift | uint64(title.Term)<<16 | uint64(demand)); title.Term != 0 {
		w.Bytes(title.Key[:])
	}
	for i := range links {
		w.Bytes(links[i][:])
	}
}

// Proof writes a proof's length and its bytes.
func (w *Writer) Proof(p proof.Proof) {
	w.Count(len(p))
	w.LastProof(p)
}

// LastProof writes a proof that nothing follows, and so needs no length.
// A simulator's is measured as the bytes that it stands for.
func (w *Writer) LastProof(p proof.Proof) {
	w.Bytes(p)
	if w.measure {
		w.length += p.Size() - len(p)
	}
}

// Prints writes prints with no count.
func (w *Writer) Prints(prints []set.Print) {
	w.length += 4 * len(prints)
	if !w.measure {
		for _, p := range prints {
			w.buf = binary.BigEndian.AppendUint32(w.buf, uint32(p))
		}
	}
}

// Bitmap writes b as plain bits or as a list of gaps, whichever is shorter. A
// young row gains most of its origins at once; an old one loses a few a tick.
func (w *Writer) Bitmap(b set.Bitmap) {
	count, plain := b.Len(), (b.End()+7)/8
	if count <= plain { // or else the list can't win: each gap takes a byte
		list := Measure()
		if list.gaps(b, count); list.length <= uintBytes(uint64(2*plain+1))+plain {
			w.gaps(b, count)
			return
		}
	}
	w.Count(2*plain + 1)
	w.length += plain
	for i := 0; i < plain && !w.measure; i++ {
		w.buf = append(w.buf, byte(b[i/8]>>(i%8*8)))
	}
}

func (w *Writer) gaps(b set.Bitmap, count int) {
	w.Count(2 * count)
	next := 0
	for origin := range b.All() {
		w.Count(origin - next)
		next = origin + 1
	}
}

// Segments writes a list of segments, whole or stubs, in any order.
func (w *Writer) Segments(segments []*set.Segment) {
	w.Count(len(segments))
	var last set.Tick
	for _, s := range segments {
		w.Name(s.Name(), &last)
		w.Count(len(s.Bodies()))
		if s.IsStub() {
			digest := s.Digest()
			w.Bytes(digest[:])
		} else {
			w.Label(s.Title(), s.Demand(), s.Links())
			w.Bytes(s.Bodies())
		}
	}
}
