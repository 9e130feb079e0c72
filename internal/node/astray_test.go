package node

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// A rollback is a node's disk, and what a kill or a power cut would leave of that at each write, from when it first goes back until it has started again.
type rollback struct {
	*vfs.MemFS
	mu      sync.Mutex
	awaited []string // in its log: that it is astray, that it has stopped, and that it has started
	crashes []*vfs.MemFS
}

func newRollback() *rollback {
	return &rollback{MemFS: vfs.NewCrashableMem(), awaited: []string{`msg="starting again"`, "msg=stopped", "msg=started"}}
}

// Write takes the node's log.
func (r *rollback) Write(line []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.awaited) > 0 && bytes.Contains(line, []byte(r.awaited[0])) {
		r.awaited = r.awaited[1:]
	}
	return len(line), nil
}

func (r *rollback) start(w *network, n genesis.Node, changes ...func(*Options)) (*client.Node, func()) {
	disk := errorfs.Wrap(r.MemFS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.awaited) == 1 && (op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpRename) {
			killed := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
			r.crashes = append(r.crashes, r.CrashClone(vfs.CrashCloneCfg{}), r.CrashClone(killed))
		}
		return nil
	}))
	return w.start(n, disk, append(changes, func(o *Options) { o.Log = slog.New(slog.NewTextHandler(io.MultiWriter(r, w.t.Output()), nil)) })...)
}

// someCrashes is the one in the middle, since each takes seconds to recover from, or else all of them.
// Set TIDEWATER_EVERY_CRASH after a change to the rollback; what more it finds was not measured. See journal/bugs/bug-94-unwitnessed-branch.md.
func (r *rollback) someCrashes(t *testing.T) []*vfs.MemFS {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.Logf("it could have crashed in %d ways", len(r.crashes)); len(r.crashes) == 0 || os.Getenv("TIDEWATER_EVERY_CRASH") != "" {
		return r.crashes
	}
	return r.crashes[len(r.crashes)/2:][:1]
}

// The builder took up a rival's tip, and stored what led to that above its own batches. Then operators chose its branch.
func TestABuilderStartsFromItsWitnessedBatchesAndNotFromARivalAboveThem(t *testing.T) {
	w := newLoneChain(t)
	rival := serialNetwork(t, w.Network)
	run := func(w *network, height uint64) (batches, notices *store.Batches) {
		var stops [3]func()
		var builder *client.Node
		for n := range stops {
			builder, stops[n] = w.start(n, vfs.Default)
		}
		w.awaitFile(builder, height)
		for _, stop := range slices.Backward(stops[:]) {
			stop()
		}
		folder := w.folder(theBuilder)
		return fixture.Must(store.OpenBatches(vfs.Default, folder)), fixture.Must(store.OpenBatches(vfs.Default, filepath.Join(folder, "chain", "notices")))
	}
	batches, notices := run(w, 3)
	tip := slices.Max(notices.Heights())
	own := fixture.Must(notices.Get(tip))
	theirBatches, theirNotices := run(rival, tip+3)
	theirs := fixture.Must(theirNotices.Get(tip + 1))
	for to, from := range map[*store.Batches]*store.Batches{batches: theirBatches, notices: theirNotices} {
		for height := tip + 1; height <= tip+3; height++ {
			if err := to.Put(height, fixture.Must(from.Get(height))); err != nil {
				t.Fatal(err)
			}
		}
		_, _ = to.Close(), from.Close()
	}

	batches, notices = run(w, 3)
	defer batches.Close()
	defer notices.Close()
	last, _ := notices.Get(tip)
	next, _ := notices.Get(tip + 1)
	if !bytes.Equal(last, own) || bytes.Equal(next, theirs) {
		t.Errorf("it has its own batch %d: %v, and the rival's next: %v", tip, bytes.Equal(last, own), bytes.Equal(next, theirs))
	}
}
