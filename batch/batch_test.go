package batch_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const tick = fixture.Tick

var (
	network = fixture.NewNetwork(3, "free")
	// Item 2 was sent to two relays, and item -60,000 expires exactly at the batch's time.
	segments  = []*set.Segment{network.Segment(tick, 0, 1, 2), network.Segment(tick, 2, 2, -60_000), network.Segment(tick+1, 1, 3)}
	aggregate = network.Aggregate(segments...)
)

// sealed includes items 1, 2 and 3.
func sealed() *batch.Batch {
	b := &batch.Batch{Network: network.ID, Height: 300, Builder: 1, Time: aggregate.Cutoff, Proof: slices.Clone(aggregate.Proof)}
	for _, s := range segments {
		b.Parts = append(b.Parts, batch.NewPart(s, func(item.ID, item.Body) bool { return s != segments[1] }))
	}
	return b
}

func entry(nonce int) batch.Entry {
	return batch.Entry{ID: network.Body(nonce).ID(), Body: network.Body(nonce)}
}

func TestOnlyProvenItemsVerify(t *testing.T) {
	if b := sealed(); b.Verify(network.ID, network.Prover) != nil || b.Len() != 3 {
		t.Fatalf("an honest batch of %d: %v", b.Len(), b.Verify(network.ID, network.Prover))
	}
	for name, c := range map[string]struct {
		change func(*batch.Batch)
		want   error
	}{
		"a repeated item":   {func(b *batch.Batch) { b.Parts[1].Entries[0] = entry(2) }, batch.ErrRepeated},
		"an expired item":   {func(b *batch.Batch) { b.Parts[1].Entries[1] = entry(-60_000) }, batch.ErrExpired},
		"an earlier time":   {func(b *batch.Batch) { b.Time-- }, proof.ErrInvalid},
		"a swapped body":    {func(b *batch.Batch) { b.Parts[0].Entries[0].Body = network.Body(9) }, batch.ErrMalformed},
		"a truncated body":  {func(b *batch.Batch) { b.Parts[0].Entries[0].Body = network.Body(1)[:5] }, item.ErrTruncated},
		"a swapped item":    {func(b *batch.Batch) { b.Parts[0].Entries[0] = entry(9) }, proof.ErrInvalid},
		"an added item":     {func(b *batch.Batch) { b.Parts[2].Entries = append(b.Parts[2].Entries, entry(9)) }, proof.ErrInvalid},
		"a segment removed": {func(b *batch.Batch) { b.Parts = b.Parts[1:] }, proof.ErrInvalid},
		"a rival behind a proven segment": {func(b *batch.Batch) {
			b.Parts = append(b.Parts, batch.Part{Name: b.Parts[2].Name, Entries: []batch.Entry{entry(9)}})
		}, batch.ErrMalformed},
		"a changed proof": {func(b *batch.Batch) { b.Proof[1000]++ }, proof.ErrInvalid},
		"another network": {func(b *batch.Batch) { b.Network[0]++ }, proof.ErrOtherNetwork},
	} {
		b := sealed()
		c.change(b)
		if err := b.Verify(network.ID, network.Prover); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestAFileReadsAsItWasWritten(t *testing.T) {
	var file bytes.Buffer
	fixture.Must(sealed().WriteTo(&file))
	data := file.Bytes()
	if got, err := batch.Read(&file); err != nil || !reflect.DeepEqual(got, sealed()) {
		t.Fatalf("it changed: %v", err)
	}
	for size := proof.Size; size < len(data); size++ {
		if _, err := batch.Read(bytes.NewReader(data[:size])); !errors.Is(err, batch.ErrMalformed) {
			t.Fatalf("%d bytes of %d: %v", size, len(data), err)
		}
	}
}

func TestAChangedFileFailsUnlessOnlyALabelChanged(t *testing.T) {
	data := fixture.Must(sealed().MarshalBinary())
	proofAt := bytes.Index(data, aggregate.Proof)
	for at := range data {
		if at > proofAt && at < proofAt+proof.Size-1 {
			continue // package proof tests these
		}
		data[at] ^= 2
		var b batch.Batch
		if b.UnmarshalBinary(data) == nil && b.Verify(network.ID, network.Prover) == nil {
			if b.Height, b.Builder = sealed().Height, sealed().Builder; !reflect.DeepEqual(&b, sealed()) {
				t.Fatalf("byte %d changed, and another batch verified", at)
			}
		}
		data[at] ^= 2
	}
}

func coverage(s *set.Segment) *batch.Coverage {
	return &batch.Coverage{
		Proof: aggregate.Proof, Cutoff: aggregate.Cutoff, Heads: aggregate.Set.Heads(),
		Row: aggregate.Set.Row(s.Name().Row()), Segment: s,
	}
}

func TestCoverageOpensAProofDownToOneItem(t *testing.T) {
	rival := network.Segment(tick, 0, 9)
	inOwnRow := coverage(rival)
	inOwnRow.Row = fixture.Must(set.NewRow([]*set.Segment{rival}))
	underOwnRoot := *inOwnRow
	underOwnRoot.Heads = []set.Head{inOwnRow.Row.Head()}
	for name, c := range map[string]struct {
		coverage *batch.Coverage
		nonce    int
		want     error
	}{
		"a covered item":           {coverage(segments[0]), 2, nil},
		"another segment's item":   {coverage(segments[0]), 3, batch.ErrMalformed},
		"an expired item":          {coverage(segments[1]), -60_000, batch.ErrExpired},
		"a segment not in the row": {coverage(rival), 9, batch.ErrMalformed},
		"a row not in the heads":   {inOwnRow, 9, batch.ErrMalformed},
		"heads not in the proof":   {&underOwnRoot, 9, proof.ErrInvalid},
	} {
		var sent batch.Coverage
		if err := sent.UnmarshalBinary(fixture.Must(c.coverage.MarshalBinary())); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if err := sent.Verify(network.Body(c.nonce).ID(), network.Prover); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// aroundProof fuzzes the bytes before and after a good proof. Mutations would
// otherwise nearly all fall inside its 128 KB.
func aroundProof(f *testing.F, seed []byte, check func(*testing.T, []byte)) {
	before, after, _ := bytes.Cut(seed, aggregate.Proof)
	f.Add(before, after)
	f.Fuzz(func(t *testing.T, before, after []byte) { check(t, slices.Concat(before, aggregate.Proof, after)) })
}

func FuzzBatch(f *testing.F) {
	aroundProof(f, fixture.Must(sealed().MarshalBinary()), func(t *testing.T, data []byte) {
		var b batch.Batch
		if b.UnmarshalBinary(data) != nil {
			return
		}
		if !bytes.Equal(fixture.Must(b.MarshalBinary()), data) {
			t.Fatal("one batch has two files")
		}
		if b.Verify(network.ID, network.Prover) != nil {
			return
		}
		for id, body := range b.Items() {
			if !slices.Contains([]item.ID{entry(1).ID, entry(2).ID, entry(3).ID}, id) {
				t.Fatalf("a batch verified with %+v", body.Decode())
			}
		}
	})
}

func FuzzCoverage(f *testing.F) {
	aroundProof(f, fixture.Must(coverage(segments[0]).MarshalBinary()), func(t *testing.T, data []byte) {
		var c batch.Coverage
		if c.UnmarshalBinary(data) != nil {
			return
		}
		proven := aggregate.Set.Segment(c.Segment.Name())
		if c.Verify(c.Segment.IDs()[0], network.Prover) == nil && (proven == nil || proven.Digest() != c.Segment.Digest()) {
			t.Fatalf("segment %v was never proven", c.Segment.Name())
		}
	})
}
