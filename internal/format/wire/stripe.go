package wire

import (
	"bytes"

	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// MaxStripes is as many as a Reed-Solomon code over bytes can have.
	MaxStripes = 256
	// MaxStripeBytes bounds a stripe's data.
	MaxStripeBytes = 1 << 20
)

// Striped takes the place of a large Export, whose encoding comes in stripes by way of other builders. The export's Proof follows it.
type Striped struct {
	Bytes   int         // of that encoding
	Stripes []item.Hash // in the order of the code
}

// Needed is how many of the stripes rebuild the export: all but a third.
func (m *Striped) Needed() int { return len(m.Stripes) - len(m.Stripes)/3 }

// StripeBytes is the size of each.
func (m *Striped) StripeBytes() int { return (m.Bytes + m.Needed() - 1) / m.Needed() }

// A Stripe is a part of a Striped export. It is known by its hash alone, so it needs no trust in whoever brings it.
type Stripe struct {
	// For are the builders, by index, to which the receiver is asked to pass it on.
	For  set.Bitmap
	Data []byte
	Hash item.Hash // of the data. It is not sent
}

// NewStripe hashes some data, and keeps the slice.
func NewStripe(data []byte) *Stripe { return &Stripe{Data: data, Hash: blake3.Sum256(data)} }

// StripePull asks the builder that sent a Striped for stripes that have not come.
type StripePull struct{ Stripes []item.Hash }

// Kind implements Message.
func (*Striped) Kind() Kind { return KindStriped }

// Kind implements Message.
func (*Stripe) Kind() Kind { return KindStripe }

// Kind implements Message.
func (*StripePull) Kind() Kind { return KindStripePull }

func writeStripeHashes(w *codec.Writer, hashes []item.Hash) {
	w.Count(len(hashes))
	for i := range hashes {
		w.Bytes(hashes[i][:])
	}
}

func (d *Decoder) stripeHashes(r *codec.Reader) (hashes []item.Hash) {
	for range r.Count("stripes", min(d.builders, MaxStripes), len(item.Hash{})) {
		hashes = append(hashes, r.Hash())
	}
	if hashes == nil {
		r.Failf("it names no stripe")
	}
	return hashes
}

func (d *Decoder) striped(r *codec.Reader) *Striped {
	m := &Striped{Bytes: r.Index("bytes of an export", d.MaxSize()+1), Stripes: d.stripeHashes(r)}
	if r.OK() && (m.Bytes == 0 || m.StripeBytes() > MaxStripeBytes) {
		r.Failf("stripes of %d bytes, want 1 to %d", m.StripeBytes(), MaxStripeBytes)
	}
	return m
}

func (d *Decoder) stripe(r *codec.Reader) *Stripe {
	to := r.Bitmap(d.builders)
	m := NewStripe(bytes.Clone(r.Bytes(r.Count("bytes of a stripe", MaxStripeBytes, 1))))
	m.For = to
	return m
}
