package batch

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
)

// stretchBytes of a file are made at a time. They are still in the core's cache as they are checked and written.
const stretchBytes = 256 << 10

// WriteChecked writes the batch's file, and never holds all of it. It fails, perhaps after it has written a part, unless
// the file decodes to this very batch, and no item is expired or for another network. It leaves the rest of Verify to whoever made the batch.
func (b *Batch) WriteChecked(to io.Writer) error {
	w := codec.AppendTo(make([]byte, 0, 2*stretchBytes))
	b.encodeStart(&w)
	r := codec.NewReader(w.Buffer())
	if read := decodeStart(&r); r.Uint() != uint64(len(b.Parts)) || r.Finish() != nil || !b.startsAs(read) {
		return fmt.Errorf("%w: the start of its file does not decode to it", ErrMalformed)
	}
	var read Part
	for i := range b.Parts {
		from := len(w.Buffer())
		b.encodePart(&w, i, nil)
		r = codec.NewReader(w.Buffer()[from:])
		if read.decode(&r, read.Name.Tick); r.Finish() != nil || !b.Parts[i].decodedAs(&read) {
			return fmt.Errorf("%w: segment %v does not decode to itself", ErrMalformed, b.Parts[i].Name)
		}
		if err := b.checkPart(i, &b.Parts[i]); err != nil {
			return err
		}
		if len(w.Buffer()) >= stretchBytes {
			if _, err := to.Write(w.Buffer()); err != nil {
				return err
			}
			w = codec.AppendTo(w.Buffer()[:0])
		}
	}
	order := b.Order.Bytes()
	if _, err := ParseOrder(order); err != nil {
		return err
	}
	_, err := to.Write(append(w.Buffer(), order...))
	return err
}

func (b *Batch) startsAs(read *Batch) bool {
	return b.Network == read.Network && b.Height == read.Height && b.Builder == read.Builder && b.Time == read.Time && bytes.Equal(b.Proof, read.Proof)
}

// decodedAs passes over the IDs of included items, which a file does not have.
func (p *Part) decodedAs(read *Part) bool {
	same := func(e, read Entry) bool { return bytes.Equal(e.Body, read.Body) && (e.Body != nil || e.ID == read.ID) }
	return p.Name == read.Name && p.Title == read.Title && p.Demand == read.Demand && slices.Equal(p.Links, read.Links) && slices.EqualFunc(p.Entries, read.Entries, same)
}
