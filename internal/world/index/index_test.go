package index

import (
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

func account(n int) (h item.Hash) {
	binary.BigEndian.PutUint32(h[:], uint32(n))
	return h
}

func open(disk vfs.FS, dir string) *Index {
	batches, tables := fixture.Must(store.OpenBatches(disk, dir+"/batches")), fixture.Must(store.OpenBatches(disk, dir+"/tables"))
	return New(batches, tables, batches.Get, slog.New(slog.DiscardHandler))
}

// finalize stores a batch of payments among so many accounts, and returns them.
func (x *Index) finalize(height uint64, items, accounts int) []item.Body {
	return x.finalizeAt(item.Time(height), height, items, accounts)
}

func (x *Index) finalizeAt(at item.Time, height uint64, items, accounts int) (bodies []item.Body) {
	b := batch.Batch{Height: height, Time: at, Proof: make([]byte, proof.Size)}
	for i := range items {
		body := fixture.Must(item.Item{
			Kind: item.Transaction, Sender: account(i % accounts), Target: account(i / 2 % accounts),
			Nonce: uint64(i), Amount: height, Payload: make([]byte, i%387),
		}.Encode())
		if i%3 == 0 {
			b.Parts = append(b.Parts, batch.Part{})
		}
		b.Parts[i/3].Entries, bodies = append(b.Parts[i/3].Entries, batch.Entry{Body: body}), append(bodies, body)
	}
	if err := x.batches.Put(height, fixture.Must(b.MarshalBinary())); err != nil {
		panic(err)
	}
	return bodies
}

// damage deletes, truncates or changes one file.
func damage(t *rapid.T, disk vfs.FS, name string) {
	file := fixture.Must(disk.Open(name))
	data := fixture.Must(io.ReadAll(file))
	at := rapid.IntRange(0, len(data)-1).Draw(t, "at")
	switch _ = disk.Remove(name); rapid.IntRange(0, 2).Draw(t, "damage") {
	case 0:
		return
	case 1:
		data = data[:at]
	case 2:
		for ; at < len(data); at += 7 { // so that it falls on what is read
			data[at] ^= 0x40
		}
	}
	fixture.Must(fixture.Must(disk.Create(name, vfs.WriteCategoryUnspecified)).Write(data))
}

// A damaged table is mended. A damaged batch may fail a query, but never shortens or changes its answer.
func TestPagesHaveExactlyTheItemsThatMatchWhateverIsDamaged(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		disk := vfs.NewMem()
		x := open(disk, "")
		var all []item.Body
		for height := range uint64(3) {
			all = append(all, x.finalize(height+1, rapid.IntRange(1, 12).Draw(r, "items"), 3)...)
		}
		q, sample := Query{Field: Field(rapid.IntRange(0, 2).Draw(r, "field"))}, rapid.SampledFrom(all).Draw(r, "sample")
		q.Value = q.Field.of(sample.ID(), sample)
		want := slices.DeleteFunc(all, func(b item.Body) bool { return q.Field.of(b.ID(), b) != q.Value })
		slices.Reverse(want)

		fixture.Must(x.Find(t.Context(), Query{}, 1)) // makes every table
		folder := rapid.SampledFrom([]string{"", "tables", "batches"}).Draw(r, "damaged")
		if folder != "" {
			damage(r, disk, fmt.Sprintf("/%s/%020d.batch", folder, rapid.IntRange(1, 3).Draw(r, "height")))
		}
		var got []item.Body
		for limit := rapid.IntRange(1, 5).Draw(r, "limit"); ; {
			hits, err := x.Find(t.Context(), q, limit)
			if err != nil && folder == "batches" {
				return
			}
			for _, hit := range fixture.Must(hits, err) {
				if got, q.Before = append(got, hit.Body), hit.Place; hit.Height != hit.Body.Decode().Amount {
					r.Fatalf("an item of batch %d is at %+v", hit.Body.Decode().Amount, hit.Place)
				}
			}
			if len(hits) < limit {
				break
			}
		}
		if !slices.EqualFunc(got, want, slices.Equal) {
			r.Fatalf("got %d items, want %d, newest first", len(got), len(want))
		}
	})
}

// BenchmarkRatedBatch indexes 200,000 items, and then looks for an item in that batch and for one in none of 1,000.
func TestABatchThatTakesAnothersPlaceIsIndexed(t *testing.T) {
	x := open(vfs.NewMem(), "")
	x.finalize(1, 3, 3)
	fixture.Must(x.Find(t.Context(), Query{}, 1)) // which makes the table
	x.batches.Discard(1)
	for _, body := range x.finalizeAt(2, 1, 12, 5) {
		if hits, err := x.Find(t.Context(), Query{Field: ID, Value: body.ID()}, 1); len(hits) != 1 {
			t.Fatalf("item %v is in batch 1, and the index finds %v, %v", body.ID(), hits, err)
		}
	}
}

func TestAFullDiskFailsNoQuery(t *testing.T) {
	full := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, "tables") && op.Kind != errorfs.OpFileClose {
			return syscall.ENOSPC
		}
		return nil
	})}
	x := open(errorfs.Wrap(vfs.NewMem(), full), "")
	old := x.finalize(1, 3, 3)
	fixture.Must(x.Find(t.Context(), Query{}, 1))
	last := x.finalize(2, 3, 3)
	full.On()
	loads := 0
	x.load = func(height uint64) ([]byte, error) {
		loads++
		return x.batches.Get(height)
	}
	for _, body := range slices.Concat(old, last) {
		if hits, err := x.Find(t.Context(), Query{Field: ID, Value: body.ID()}, 1); len(hits) != 1 {
			t.Fatalf("%d hits: %v", len(hits), err)
		}
	}
	if loads != 1 {
		t.Errorf("the batch with no table was read %d times", loads)
	}
}

func BenchmarkRatedBatch(b *testing.B) {
	x := open(vfs.Default, b.TempDir())
	for height := range uint64(999) {
		x.finalize(height+1, 10, 10)
	}
	wanted := x.finalize(1000, 200_000, 50_000)[7].ID()
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			fixture.Must(x.build(b.Context(), 1000, true))
		}
	})
	fixture.Must(x.Find(b.Context(), Query{}, 1))
	for name, id := range map[string]item.ID{"hit": wanted, "miss": {}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				fixture.Must(x.Find(b.Context(), Query{Value: id}, 1))
			}
		})
	}
}
