package api

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/index"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// archived has one large batch, at height 11, and counts the times that it is read whole.
type archived struct {
	Builder
	batch       *batch.Batch
	certificate []byte
	reads       atomic.Int32
}

func (a *archived) BatchFile(height uint64) ([]byte, error) {
	a.reads.Add(1)
	return a.Builder.BatchFile(height)
}

func (a *archived) Certificate(context.Context, uint64) ([]byte, error) { return a.certificate, nil }

func newArchivedRig(t *testing.T, adjust ...func(*Server)) (*rig, *archived) {
	a := &archived{batch: &batch.Batch{Height: 11, Time: 11_000, Proof: make([]byte, proof.Size)}}
	for origin := range 7 {
		var bodies []byte
		for i := range 150 {
			it := newBody().Decode()
			it.Sender, it.Fee = item.Hash{byte(i)}, uint64(i*origin%17)
			bodies = append(bodies, must(it.Encode())(t)...)
		}
		s := must(set.NewSegment(set.Name{Tick: 100, Origin: origin}, 0, bodies))(t)
		a.batch.Parts = append(a.batch.Parts, batch.NewPart(s, func(id item.ID, _ item.Body) bool { return id[0] > 20 }))
	}
	a.certificate = (&chain.Notice{Head: chain.Head{Height: 11, Included: chain.IncludedIn(a.batch).Root()}}).Certificate()
	disk, file := vfs.NewMem(), must(a.batch.MarshalBinary())(t)
	batches := must(store.OpenBatches(disk, "batches"))(t)
	must(0, batches.Put(11, file))(t)
	r := newRig(t, slices.Insert(adjust, 0, func(s *Server) {
		a.Builder, s.Builder, s.Index = s.Builder, a, index.New(batches, disk, "index", batches.Get, s.Log)
	})...)
	t.Cleanup(func() { _ = r.server.Index.Close() })
	r.files[11] = file
	return r, a
}

func TestEvidenceIsTheSameAsTheWholeBatchGivesAndReadsOnlyItsLeaf(t *testing.T) {
	for _, noted := range []bool{true, false} {
		r, a := newArchivedRig(t)
		wantReads := int32(1)
		if noted {
			r.server.Index.Indexed, wantReads = r.server.Outlines.Note, 0
		}
		whole := chain.IncludedIn(a.batch)
		for id := range a.batch.Items() {
			got := must(r.server.evidence(t.Context(), 11, id))(t)
			if want, _ := whole.Evidence(a.certificate, id); !bytes.Equal(got, want) {
				t.Fatalf("the evidence for item %v differs", id)
			}
		}
		if a.reads.Load() != wantReads {
			t.Errorf("the batch was read whole %d times, want %d", a.reads.Load(), wantReads)
		}
		_, err := r.client.Inclusion(t.Context(), 11, item.ID{1})
		wantProblem(t, err, 404, codeNotFound)
	}
}

func TestPagesOfABatchAreInItsOrderAndReadItWholeOnce(t *testing.T) {
	r, a := newArchivedRig(t)
	want, got := a.batch.Ordered(), 0
	for from, first := uint64(0), true; first || from != 0; first = false {
		page := must(r.client.BatchContents(t.Context(), 11, from, 100))(t)
		for _, it := range page.Items {
			if got++; it.ID != want[got-1].ID || it.Item.Fee != want[got-1].Body.Fee() {
				t.Fatalf("item %d is %+v", got, it)
			}
		}
		from = page.Next
	}
	if beyond := must(r.client.BatchContents(t.Context(), 11, 1<<63, 100))(t); got != len(want) || len(beyond.Items) > 0 || a.reads.Load() != 1 {
		t.Errorf("%d items of %d came, and %d beyond the end, from %d whole reads", got, len(want), len(beyond.Items), a.reads.Load())
	}
}

func TestAPieceOfAFileThatIsDamagedIsNeverServed(t *testing.T) {
	r, a := newArchivedRig(t)
	var ids []item.ID
	var offsets []int
	a.batch.Locate(func(e batch.Entry, offset int) { ids, offsets = append(ids, e.ID), append(offsets, offset) })
	ask := map[string]func() error{
		"evidence": func() error { _, err := r.client.Inclusion(t.Context(), 11, ids[0]); return err },
		"a page":   func() error { _, err := r.client.BatchContents(t.Context(), 11, 0, maxPage); return err },
	}
	for what, ask := range ask {
		must(0, ask())(t)
		before := a.reads.Load()
		r.files[11][offsets[1]+200] ^= 1
		if wantProblem(t, ask(), 503, core.CodeNotReady); a.reads.Load() == before {
			t.Errorf("%s: the builder was not made to read the whole file, and so to mend it", what)
		}
		r.files[11][offsets[1]+200] ^= 1
	}
}
