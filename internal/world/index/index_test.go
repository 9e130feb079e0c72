package index

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"maps"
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
	batches := fixture.Must(store.OpenBatches(disk, dir+"/batches"))
	return New(batches, disk, dir+"/tables", batches.Get, slog.New(slog.DiscardHandler))
}

// reopen returns the index of a builder's next life.
func (x *Index) reopen(meanwhile func()) *Index {
	fixture.Must(0, errors.Join(x.Close(), x.batches.Close()))
	meanwhile()
	return open(x.disk, strings.TrimSuffix(x.dir, "/tables"))
}

// damaged spoils a file of one folder, while the index is open or between two lives.
func (x *Index) damaged(r *rapid.T, folder string) *Index {
	spoil := func() {
		if folder != "" {
			names := slices.DeleteFunc(fixture.Must(x.disk.List("/"+folder)), func(name string) bool { return strings.EqualFold(name, "lock") })
			damage(r, x.disk, "/"+folder+"/"+rapid.SampledFrom(slices.Sorted(slices.Values(names))).Draw(r, "file"))
		}
	}
	if folder != "batches" && rapid.Bool().Draw(r, "restart") { // a batch that goes between two lives is simply not stored
		return x.reopen(spoil)
	}
	fixture.Must(0, x.db.Flush())
	spoil()
	return x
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
	at := rapid.IntRange(0, max(0, len(data)-1)).Draw(t, "at")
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
		x = x.damaged(r, folder)
		defer x.Close()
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
	x.db.save(0)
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
	x = x.reopen(full.Off)
	defer x.Close()
	x.want(t, map[uint64][]item.Body{1: old, 2: last})
}

// want takes the items of each height. Those of height 0 are in no batch.
func (x *Index) want(t rapid.TB, all map[uint64][]item.Body) {
	t.Helper()
	for height, bodies := range all {
		hits := fixture.Must(x.Locate(context.Background(), item.IDs(bodies)))
		for _, body := range bodies {
			if got := hits[body.ID()].Height; got != height {
				t.Fatalf("an item of batch %d is found at %d", height, got)
			}
		}
	}
}

// An earlier life's database may lack batches, or have some that were since pruned, replaced, or pruned and fetched again.
func TestNoPastOfTheIndexChangesAnAnswer(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		files, disk := vfs.NewMem(), vfs.NewCrashableMem()
		start := func() *Index {
			batches := fixture.Must(store.OpenBatches(files, "/batches"))
			return New(batches, disk, "/", batches.Get, slog.New(slog.DiscardHandler))
		}
		x, old := start(), disk.CrashClone(vfs.CrashCloneCfg{})
		defer func() { x.Close() }()
		stored, ever := map[uint64][]item.Body{}, map[item.ID]item.Body{}
		restart := func(on *vfs.MemFS) {
			fixture.Must(0, errors.Join(x.Close(), x.batches.Close()))
			disk = on
			x = start()
		}
		r.Repeat(map[string]func(*rapid.T){
			"store": func(r *rapid.T) {
				height := rapid.Uint64Range(1, 4).Draw(r, "height")
				stored[height] = x.finalize(height, rapid.IntRange(1, 3).Draw(r, "items"), 2)
				for _, body := range stored[height] {
					ever[body.ID()] = body
				}
			},
			"prune": func(r *rapid.T) {
				oldest := rapid.Uint64Range(1, 5).Draw(r, "oldest")
				x.batches.Prune(oldest)
				maps.DeleteFunc(stored, func(height uint64, _ []item.Body) bool { return height < oldest })
			},
			"save": func(*rapid.T) {
				fixture.Must(0, x.write(t.Context(), func(v *view) error {
					v.db.save(v.least)
					return v.db.Compact(t.Context(), []byte{0}, []byte{255}, false)
				}))
			},
			"back up": func(*rapid.T) { old = disk.CrashClone(vfs.CrashCloneCfg{}) },
			"restore": func(*rapid.T) { restart(old.CrashClone(vfs.CrashCloneCfg{})) },
			"crash":   func(*rapid.T) { restart(disk.CrashClone(vfs.CrashCloneCfg{})) },
			"ask": func(r *rapid.T) {
				gone := maps.Clone(ever)
				for _, bodies := range stored {
					for _, body := range bodies {
						delete(gone, body.ID())
					}
				}
				x.want(r, stored)
				x.want(r, map[uint64][]item.Body{0: slices.Collect(maps.Values(gone))})
			},
		})
	})
}

func TestARestartReadsNoBatchAgain(t *testing.T) {
	x := open(vfs.NewMem(), "")
	all := map[uint64][]item.Body{1: x.finalize(1, 9, 3), 2: x.finalize(2, 9, 3)}
	x.want(t, all)
	x = x.reopen(func() {})
	defer x.Close()
	x.load = nil
	x.want(t, all)
}

func TestPruningFreesTheIndexToo(t *testing.T) {
	x := open(vfs.NewMem(), "")
	defer x.Close()
	for height := uint64(1); height <= 20; height++ {
		x.finalize(height, 3000, 700)
		x.batches.Prune(height)
		if hits := fixture.Must(x.Find(t.Context(), Query{Field: Sender, Value: account(int(height))}, 100)); len(hits) != 5 {
			t.Fatalf("the sender has 5 items in batch %d, and %d are found", height, len(hits))
		}
		x.db.save(x.view.Load().least)
		fixture.Must(0, x.db.Compact(t.Context(), []byte{0}, []byte{255}, false))
	}
	x.db.floor.Store(0) // so that a read shows all that the disk has
	print := x.db.printOf(Sender, new(account(1)))
	if entries, page := fixture.Must(x.db.entries(print)), fixture.Must(x.db.EstimateDiskUsage([]byte{keyPage}, []byte{keyBucket})); len(entries) > 2 || page > 200<<10 {
		t.Errorf("one batch is stored. An account has %d entries, and the pages take %d bytes", len(entries), page)
	}
}

func TestAQueryDoesNotWaitForABatchAboveThoseThatAreServed(t *testing.T) {
	x, served := open(vfs.NewMem(), ""), uint64(1)
	defer x.Close()
	x.Served = func() uint64 { return served }
	count := func() int { return len(fixture.Must(x.Find(t.Context(), Query{Field: Sender, Value: account(0)}, 9))) }
	x.finalize(1, 1, 1)
	count()
	x.finalize(2, 1, 1)
	x.Indexed = func(*batch.Batch) { // so it is in the middle of a write
		if n := count(); n != 1 {
			t.Errorf("meanwhile it finds %d items", n)
		}
	}
	fixture.Must(0, x.Add(t.Context(), 2))
	x.Indexed, served = nil, 3
	if x.finalize(3, 1, 1); count() != 3 {
		t.Error("it passes over a batch that is served")
	}
}
