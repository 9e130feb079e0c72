package index

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// drawn returns a batch of items among 100,000 accounts.
func drawn(items int) *batch.Batch {
	account := func() (a item.Hash) {
		be.PutUint32(a[:], rand.N[uint32](100_000))
		return a
	}
	entries := make([]batch.Entry, items)
	for i := range entries {
		it := item.Item{Kind: item.Transaction, Sender: account(), Nonce: rand.Uint64(), Target: account()}
		body := fixture.Must(it.Encode())
		entries[i] = batch.Entry{ID: body.ID(), Body: body}
	}
	return &batch.Batch{Parts: []batch.Part{{Entries: entries}}}
}

func emptyDatabase(tb testing.TB) *database {
	db := fixture.Must(openDatabase(vfs.NewMem(), "index", cacheBytes, true, slog.New(slog.DiscardHandler)))
	tb.Cleanup(db.close)
	return db
}

func TestABatchIsLaidOutInTheOrderOfItsKeys(t *testing.T) {
	var last []byte
	for r := emptyDatabase(t).layOut(1, drawn(2000)).Reader(); len(r) > 0; {
		_, key, _, _, err := r.Next()
		if err != nil || bytes.Compare(last, key) >= 0 {
			t.Fatalf("key %x follows %x: %v", key, last, err)
		}
		last = key
	}
}

// BenchmarkAdd leaves out what Pebble does in the background.
func BenchmarkAdd(b *testing.B) {
	for _, items := range []int{20_000, 200_000} {
		b.Run(fmt.Sprint(items), func(b *testing.B) {
			db, block := emptyDatabase(b), drawn(items)
			for b.Loop() {
				if err := db.add(&mark{height: uint64(db.next)}, block); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
