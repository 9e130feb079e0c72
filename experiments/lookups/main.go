// Command lookups races indexes of a builder's batches: what each costs to keep up, and how fast it finds items. See journal/one-index.md.
//
//	go run ./experiments/lookups -design buckets -items 200000 -batches 120 -keep 80
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
	"github.com/tidewater-chain/tidewater/internal/world/index"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

var (
	name    = flag.String("design", "buckets", "buckets, which builders use, or keys, which has a key of Pebble's for each item and field")
	items   = flag.Int("items", 200_000, "in a batch")
	batches = flag.Uint64("batches", 120, "to index")
	keep    = flag.Uint64("keep", 80, "batches")
)

// A design indexes the newest stored batch, and counts the IDs that it finds.
type design interface {
	add(*batch.Batch)
	count([]item.ID) int
}

type buckets struct{ *index.Index }

func (x buckets) add(b *batch.Batch) {
	x.Recent = func(uint64) *batch.Batch { return b }
	x.count([]item.ID{{}})
	if b.Height%3 == 0 { // every 30 s
		x.Save(context.Background())
	}
}

func (x buckets) count(ids []item.ID) int {
	return len(fixture.Must(x.Locate(context.Background(), ids)))
}

// bodyOf has one of a million senders, by Zipf's law, and a recipient of its own. It has no payload, which no index reads.
func bodyOf(height uint64, i int) item.Body {
	it, draw := item.Item{Kind: item.Transaction, Nonce: uint64(i), Amount: height}, rand.New(rand.NewPCG(height, uint64(i)))
	binary.BigEndian.PutUint64(it.Sender[:], uint64(math.Pow(1e6, draw.Float64()))*0x9e3779b97f4a7c15)
	binary.BigEndian.PutUint64(it.Target[:], draw.Uint64())
	return fixture.Must(it.Encode())
}

func batchOf(height uint64) *batch.Batch {
	b := &batch.Batch{Height: height, Time: item.Time(height), Proof: make([]byte, proof.Size), Parts: make([]batch.Part, (*items+9)/10)}
	for i := range *items {
		body := bodyOf(height, i)
		b.Parts[i/10].Entries = append(b.Parts[i/10].Entries, batch.Entry{ID: body.ID(), Body: body})
	}
	return b
}

// settle waits for the work in the background, as the time between two blocks would.
func settle() {
	for before := time.Duration(0); usage.ProcessCPU()-before > 2*time.Millisecond; time.Sleep(50 * time.Millisecond) {
		before = usage.ProcessCPU()
	}
}

var written atomic.Int64

type countingFS struct{ vfs.FS }

func (fs countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return countingFile{file}, err
}

type countingFile struct{ vfs.File }

func (f countingFile) Write(data []byte) (int, error) {
	written.Add(int64(len(data)))
	return f.File.Write(data)
}

func main() {
	flag.Parse()
	dir := fixture.Must(os.MkdirTemp("", "lookups"))
	defer os.RemoveAll(dir)
	stored, disk := fixture.Must(store.OpenBatches(vfs.Default, dir+"/batches")), countingFS{vfs.Default}
	var x design = buckets{index.New(stored, disk, dir+"/index", stored.Get, slog.Default())}
	if *name == "keys" {
		x = openKeys(disk, dir+"/index")
	}
	var spent time.Duration
	var allocated uint64
	var before, after runtime.MemStats
	for height := uint64(1); height <= *batches; height++ {
		b := batchOf(height)
		fixture.Must(0, stored.Put(height, fixture.Must(b.MarshalBinary())))
		stored.Prune(height + 1 - min(height, *keep))
		runtime.GC()
		runtime.ReadMemStats(&before)
		began := usage.ProcessCPU()
		x.add(b)
		settle()
		spent += usage.ProcessCPU() - began
		runtime.ReadMemStats(&after)
		if allocated += after.TotalAlloc - before.TotalAlloc; height == 20 || height%(*batches/4+1) == 0 || height == *batches {
			fmt.Printf("height %d: %.0f hits, or %.0f misses, in a second of a core\n", height, rate(x, stored.Heights(), 0), rate(x, stored.Heights(), *items))
		}
	}
	all := float64(*batches) * float64(*items)
	runtime.GC()
	runtime.ReadMemStats(&after)
	fmt.Printf("each item: %.2f µs, %.0f bytes written, %.0f allocated; %d MB of heap\n",
		float64(spent.Microseconds())/all, float64(written.Load())/all, float64(allocated)/all, after.HeapAlloc>>20)
	runtime.KeepAlive(x)
}

// rate looks for random items of the stored batches, from some position on, and checks how many are found.
func rate(x design, heights []uint64, from int) float64 {
	const atOnce = 64
	var spent time.Duration
	asked := 0
	for ; spent < time.Second/2; asked += atOnce {
		ids := make([]item.ID, atOnce)
		for i := range ids {
			ids[i] = bodyOf(heights[rand.IntN(len(heights))], from+rand.IntN(*items/atOnce)*atOnce+i).ID() // no two alike
		}
		began := usage.ProcessCPU()
		found := x.count(ids)
		if spent += usage.ProcessCPU() - began; from == 0 && found != atOnce || from != 0 && found != 0 {
			panic(fmt.Sprintf("%d of %d are found", found, atOnce))
		}
	}
	return float64(asked) / spent.Seconds()
}
