package batch

import (
	"bytes"
	"fmt"
	"io"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// MaxFileBytes bounds what Read takes. It is above the bodies of the largest default pool.
const MaxFileBytes = 1 << 30

// Each kind of file starts with its magic, whose last byte is the format's version.
const (
	batchMagic     = "TWB1"
	finalMagic     = "TWF1" // a certificate, and then a batch's file
	attestedMagic  = "TWA1" // an attestation, and then a file that has a certificate
	CoverageMagic  = "TWC1"
	InclusionMagic = "TWI1"
)

// A file is read without its genesis, so these are the limits of any network.
var anyNetwork = codec.SegmentLimits{Origins: set.MaxOrigins, Items: 1 << 16, Bytes: MaxFileBytes}

// MarshalBinary returns the batch's file. A batch has exactly one.
func (b *Batch) MarshalBinary() ([]byte, error) {
	size, starts := codec.Measure(), make([]int, len(b.Parts))
	b.encodeStart(&size)
	for i := range b.Parts {
		starts[i] = size.Len()
		b.encodePart(&size, i, nil)
	}
	order := b.Order.Bytes()
	file := append(make([]byte, size.Len(), size.Len()+len(order)), order...)
	b.encodeStart(new(codec.AppendTo(file[:0])))
	return file, b.eachPart(func(i int, _ *Part) error {
		w := codec.AppendTo(file[:starts[i]])
		b.encodePart(&w, i, nil)
		return nil
	})
}

// Locate calls found for each included item, with where its body is in the batch's file.
func (b *Batch) Locate(found func(e Entry, offset int)) {
	w := codec.Measure()
	b.encodeStart(&w)
	for i := range b.Parts {
		b.encodePart(&w, i, found)
	}
}

func (b *Batch) encodeStart(w *codec.Writer) {
	w.Bytes([]byte(batchMagic))
	w.Bytes(b.Network[:])
	w.Uint(b.Height)
	w.Count(b.Builder)
	w.Int(int64(b.Time))
	w.Proof(b.Proof)
	w.Count(len(b.Parts))
}

func (b *Batch) encodePart(w *codec.Writer, index int, found func(Entry, int)) {
	p, last := &b.Parts[index], set.Tick(0)
	if index > 0 {
		last = b.Parts[index-1].Name.Tick
	}
	w.Name(p.Name, &last)
	w.Label(p.Title, p.Demand, p.Links)
	w.Count(len(p.Entries))
	for i := range p.Entries {
		e := &p.Entries[i]
		if w.Bool(e.Body != nil); e.Body == nil {
			w.Bytes(e.ID[:])
			continue
		}
		if found != nil {
			found(*e, w.Len())
		}
		w.Bytes(e.Body)
	}
}

// Certify returns what goes before a finalized batch's file to show that a quorum committed it.
func Certify(certificate []byte) []byte { return prefix(finalMagic, certificate) }

// Attest returns what goes before a certified batch, or evidence of inclusion, to show that the batch is final.
func Attest(attestation []byte) []byte { return prefix(attestedMagic, attestation) }

func prefix(magic string, content []byte) []byte {
	w := codec.AppendTo([]byte(magic))
	w.Count(len(content))
	w.Bytes(content)
	return w.Buffer()
}

// CutAttestation splits a file into its attestation, or nil, and the rest, which every release can read.
func CutAttestation(file []byte) (attestation, rest []byte, err error) {
	attestation, rest, err = cutPrefix(attestedMagic, "bytes in the attestation", file)
	if attestation != nil && !bytes.HasPrefix(rest, []byte(finalMagic)) && !bytes.HasPrefix(rest, []byte(InclusionMagic)) {
		return nil, nil, fmt.Errorf("%w: no certificate follows the attestation", ErrMalformed)
	}
	return attestation, rest, err
}

// CutCertificate splits a file into its certificate, or nil, and the bare batch. That is the same at every
// builder, while each may have another quorum's signatures in its certificate. It passes over an attestation.
func CutCertificate(file []byte) (certificate, bare []byte, err error) {
	if _, file, err = CutAttestation(file); err != nil {
		return nil, nil, err
	}
	return cutPrefix(finalMagic, "bytes in the certificate", file)
}

func cutPrefix(magic, what string, file []byte) (content, rest []byte, err error) {
	rest, found := bytes.CutPrefix(file, []byte(magic))
	if !found {
		return nil, file, nil
	}
	r := codec.NewReader(rest)
	if content = r.Bytes(r.Count(what, len(rest), 1)); !r.OK() {
		return nil, nil, fmt.Errorf("%w: %w", ErrMalformed, r.Finish())
	}
	return content, r.Rest(), nil
}

// TimeWithin is how much of a bare file TimeOf needs. No batch is shorter.
const TimeWithin = 48

// TimeOf returns the time of the batch whose bare file begins so, and checks nothing.
func TimeOf(start []byte) item.Time {
	r := codec.NewReader(start)
	r.Bytes(len(batchMagic) + len(item.Network{}))
	r.Uint() // the height
	r.Uint() // the builder
	return item.Time(r.Int())
}

// UnmarshalBinary reads a batch's file, and passes over its certificate if it has one.
// It checks the form only: call Verify next, or see package verify for finality.
func (b *Batch) UnmarshalBinary(file []byte) error {
	read, err := decode(bytes.Clone(file), nil)
	if err == nil {
		*b = *read
	}
	return err
}

// Decode is UnmarshalBinary with no copy: the batch shares the file's memory.
func Decode(file []byte) (*Batch, error) { return decode(file, nil) }

// decode keeps the file. For hashed, which may be nil, see Open.
func decode(file []byte, hashed *Batch) (*Batch, error) {
	const minPartBytes = 4 + minEntryBytes
	_, data, err := CutCertificate(file)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(data)
	read := decodeStart(&r)
	read.Parts = make([]Part, r.Count("parts", MaxFileBytes, minPartBytes))
	var last set.Tick
	for i := 0; i < len(read.Parts) && r.OK(); i++ {
		read.Parts[i].decode(&r, last)
		last = read.Parts[i].Name.Tick
	}
	order := r.Rest()
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if read.Order, err = ParseOrder(order); err != nil {
		return nil, err
	}
	return read, read.eachPart(func(i int, p *Part) error {
		for j := range p.Entries {
			p.Entries[j].identify(hashed.entry(i, j))
		}
		return nil
	})
}

// decodeStart reads all that comes before the count of parts.
func decodeStart(r *codec.Reader) *Batch {
	expect(r, batchMagic)
	read := new(Batch)
	r.Fill(read.Network[:])
	read.Height = r.Uint()
	read.Builder = r.Index("builder", 2*set.MaxOrigins)
	read.Time = item.Time(r.Int())
	read.Proof = r.Proof()
	return read
}

const minEntryBytes = 1 + len(item.ID{})

// decode is given the tick of the part before. It uses the room of any entries that p has, and gives no ID to an included item.
func (p *Part) decode(r *codec.Reader, last set.Tick) {
	p.Name = r.Name(&last, anyNetwork.Origins)
	p.Title, p.Demand, p.Links = r.Label()
	count := r.Count("entries", anyNetwork.Items, minEntryBytes)
	if cap(p.Entries) < count {
		p.Entries = make([]Entry, count)
	}
	p.Entries = p.Entries[:count]
	for j := range p.Entries {
		if r.Bool() {
			p.Entries[j] = Entry{Body: r.SharedBody()}
		} else {
			p.Entries[j] = Entry{ID: r.Hash()}
		}
	}
}

// entry returns the zero value if there is no such entry, or no batch.
func (b *Batch) entry(part, position int) Entry {
	if b == nil || part >= len(b.Parts) || position >= len(b.Parts[part].Entries) {
		return Entry{}
	}
	return b.Parts[part].Entries[position]
}

// identify gives an entry its body's ID.
func (e *Entry) identify(hashed Entry) {
	switch {
	case e.Body == nil:
	case bytes.Equal(e.Body, hashed.Body):
		e.ID = hashed.ID
	default:
		e.ID = e.Body.ID()
	}
}

func expect(r *codec.Reader, magic string) {
	if got := r.Bytes(len(magic)); string(got) != magic {
		r.Failf("the file starts with %q, not %q", got, magic)
	}
}

// WriteTo writes the batch's file.
func (b *Batch) WriteTo(w io.Writer) (int64, error) {
	data, err := b.MarshalBinary()
	if err != nil {
		return 0, err
	}
	n, err := w.Write(data)
	return int64(n), err
}

// Read reads a batch's file to its end. It checks the form only: call Verify next.
func Read(r io.Reader) (*Batch, error) {
	data, err := io.ReadAll(io.LimitReader(r, MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("%w: it is longer than %d bytes", ErrMalformed, MaxFileBytes)
	}
	return decode(data, nil)
}

// MarshalBinary encodes the evidence. The row goes as digests only.
func (c *Coverage) MarshalBinary() ([]byte, error) {
	w := codec.AppendTo([]byte(CoverageMagic))
	w.Int(int64(c.Cutoff))
	w.Proof(c.Proof)
	w.Count(len(c.Heads))
	var last set.Tick
	for _, h := range c.Heads {
		w.Row(h.RowID, &last)
		w.Bytes(h.Root[:])
	}
	stubs := make([]*set.Segment, len(c.Row.Segments()))
	for i, s := range c.Row.Segments() {
		stubs[i] = set.Stub(s.Name(), s.Digest())
	}
	w.Segments(stubs)
	w.Segments([]*set.Segment{c.Segment})
	return w.Buffer(), nil
}

// UnmarshalBinary decodes the evidence. It checks the form only: call Verify next.
func (c *Coverage) UnmarshalBinary(data []byte) error {
	const minHeadBytes = 33
	r := codec.NewReader(data)
	expect(&r, CoverageMagic)
	read := Coverage{Cutoff: item.Time(r.Int()), Proof: r.Proof()}
	read.Heads = make([]set.Head, r.Count("heads", MaxFileBytes, minHeadBytes))
	var last set.Tick
	for i := range read.Heads {
		read.Heads[i] = set.Head{RowID: r.Row(&last, set.MaxShards), Root: r.Hash()}
	}
	var err error
	if read.Row, err = set.NewRow(r.Segments(anyNetwork)); err != nil {
		r.Failf("%w", err)
	}
	if whole := r.Segments(anyNetwork); len(whole) == 1 && !whole[0].IsStub() {
		read.Segment = whole[0]
	} else {
		r.Failf("want exactly one whole segment")
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	*c = read
	return nil
}
