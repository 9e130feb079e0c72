package wire

import (
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Append appends a message's encoding to buf; the transport adds the length.
// It checks nothing: what breaks a limit is encoded as it is, and Decode rejects it.
func Append(buf []byte, m Message) []byte {
	w := codec.AppendTo(buf)
	encode(&w, m)
	return w.Buffer()
}

// Size returns the length of a message's encoding, without making it.
func Size(m Message) int {
	w := codec.Measure()
	encode(&w, m)
	return w.Len()
}

// Bytes is a message's size, by what the bytes are for.
type Bytes struct {
	Proof  int
	Set    int // saying which segments: offers, pulls and stubs
	Bodies int // the items themselves
	Other  int // beats, notices, and the names and lengths of whole segments
}

// Split returns parts that add up to the message's Size.
func Split(m Message) Bytes {
	size := Size(m)
	switch m := m.(type) {
	case *Proof:
		return Bytes{Proof: proof.Size, Other: size - proof.Size}
	case *Pull:
		return Bytes{Set: size}
	case *Offer:
		b := splitSegments(m.Pushed)
		b.Set = size - b.Bodies - b.Other
		return b
	case *Segments:
		b := splitSegments(m.Segments)
		b.Other = size - b.Bodies - b.Set
		return b
	}
	return Bytes{Other: size}
}

func splitSegments(segments []*set.Segment) (b Bytes) {
	for _, s := range segments {
		if s.IsStub() {
			b.Set += len(s.Digest())
		}
		b.Bodies += len(s.Bodies())
	}
	w := codec.Measure()
	w.Segments(segments)
	b.Other = w.Len() - b.Set - b.Bodies
	return b
}

func encode(w *codec.Writer, m Message) {
	w.Byte(byte(m.Kind()))
	switch m := m.(type) {
	case *Beat:
		m.encode(w)
	case *Offer:
		m.encode(w)
	case *Proof:
		w.Proof(m.Proof)
	case *Pull:
		m.encode(w)
	case *Segments:
		w.Bool(m.More)
		w.Segments(m.Segments)
	case *NoticePull:
		w.Uint(m.Height)
	case *Notice:
		writeOpaque(w, m.Encoded)
	case *Inquiry:
		m.encode(w)
	case *Verdict:
		writeOpaque(w, m.Encoded)
	default:
		panic(fmt.Sprintf("wire: %T has no encoding", m))
	}
}

func (m *Beat) encode(w *codec.Writer) {
	w.Int(int64(m.Time))
	w.Int(int64(m.Echo))
	w.Int(int64(m.Held))
	w.Uint(m.Offers)
	w.Bool(m.Wanted)
	w.Uint(uint64(m.Need))
	w.Bool(m.Spare)
	w.Bool(m.Busy)
	w.Uint(m.Height)
}

func (m *Offer) encode(w *codec.Writer) {
	w.Bytes(m.Salt[:])
	w.Int(int64(m.Cutoff))
	w.Count(len(m.Rows))
	var last set.Tick
	for i := range m.Rows {
		row := &m.Rows[i]
		w.Tick(row.Tick, &last)
		w.Bytes(row.Root[:])
		w.Bitmap(row.Added)
		w.Bitmap(row.Dropped)
		w.Prints(row.Prints)
	}
	w.Segments(m.Pushed)
}

func (m *Pull) encode(w *codec.Writer) {
	w.Count(len(m.Rows))
	var last set.Tick
	for _, row := range m.Rows {
		w.Tick(row.Tick, &last)
		w.Bitmap(row.Whole)
		w.Bitmap(row.Stubs)
	}
}
