package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// tryDisk starts a node on a disk, and stops it at once.
func (w *network) tryDisk(n genesis.Node, disk vfs.FS, changes ...func(*Options)) error {
	ended, end := context.WithCancel(w.t.Context())
	end()
	opts := Options{
		Genesis: w.Genesis, Key: fixture.Key(n), Dir: w.folder(n), API: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler),
		Seams: Seams{Dial: w.dial, Listen: w.listen, ListenAPI: virtual.ListenAt, FS: disk},
	}
	for _, change := range changes {
		change(&opts)
	}
	return Run(ended, opts)
}

func unopenable(disk vfs.FS, suffix string) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, suffix) {
			return syscall.EIO
		}
		return nil
	}))
}

func TestAFailedLookForAFileIsNeitherAForkNorAnEmptyDisk(t *testing.T) {
	w := newLoneChain(t)
	for file, n := range map[string]genesis.Node{
		"roster/fork/value": theBuilder, "tip/fork/value": 0, "roster/witnessed/value": theBuilder, "roster/checkpoint": theBuilder, "tip/value": 0,
	} {
		if err := w.tryDisk(n, unopenable(vfs.NewMem(), file)); !errors.Is(err, syscall.EIO) {
			t.Errorf("with no way to open %s, the start gives %v", file, err)
		}
	}
}

func TestAStartThatIsRefusedLeavesTheFolderToTheOldRelease(t *testing.T) {
	w := newLoneChain(t)
	old := fixture.Must(os.ReadFile(filepath.Join(unpack(t, "format-1"), "relay0", "FORMAT")))
	portInUse := func(o *Options) {
		o.ListenAPI = func(string) (net.Listener, error) { return nil, syscall.EADDRINUSE }
	}
	for _, n := range []genesis.Node{0, theBuilder} {
		mark := filepath.Join(w.folder(n), "FORMAT")
		fixture.Must(0, errors.Join(os.MkdirAll(w.folder(n), 0o700), os.WriteFile(mark, old, 0o600)))
		try := func(what string, refused bool, changes ...func(*Options)) {
			err := w.tryDisk(n, vfs.Default, changes...)
			if now := fixture.Must(os.ReadFile(mark)); refused != (err != nil) || refused != slices.Equal(now, old) {
				t.Errorf("%s, with %s, leaves %q: %v", w.Genesis.Describe(n), what, now, err)
			}
		}
		try("its port in use", true, portInUse)
		lock := fixture.Must(vfs.Default.Lock(filepath.Join(w.folder(n), "LOCK")))
		try("its folder in use", true)
		fixture.Must(0, lock.Close())
		try("nothing wrong", false)
	}
}

func TestABuilderIsNotSyncedOnceABatchsFileIsGoneOrChanged(t *testing.T) {
	w := newChainOfTwo(t)
	w.start(0, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.Default)
	w.awaitFile(builder, 6)
	for i, harm := range []func(path string, was []byte) error{
		func(path string, _ []byte) error { return os.Remove(path) },
		func(path string, _ []byte) error { return os.Truncate(path, 100) },
		func(path string, was []byte) error {
			return errors.Join(os.WriteFile(path, slices.Concat(was[:100], make([]byte, len(was)-100)), 0o600), os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		},
	} {
		path := filepath.Join(w.folder(theBuilder), fmt.Sprintf("%020d.batch", i+2))
		w.eventually("/syncz", builder.Synced)
		was := fixture.Must(os.ReadFile(path))
		fixture.Must(0, harm(path, was))
		w.eventually("the batch's file", func(ctx context.Context) error {
			err := builder.Synced(ctx)
			if now, _ := os.ReadFile(path); slices.Equal(now, was) {
				return nil
			} else if err == nil && virtual.Active() { // a real review rests for a moment
				t.Fatalf("after harm %d it is synced without the batch", i)
			}
			return errUnready
		})
	}
}

func TestABuilderThatCannotIndexSaysSoAndMendsItself(t *testing.T) {
	w := newChainOfTwo(t)
	full := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpMkdirAll && strings.HasSuffix(op.Path, "lookups") {
			return syscall.ENOSPC
		}
		return nil
	})}
	full.On()
	w.start(0, vfs.NewMem())
	builder, _ := w.start(theBuilder, errorfs.Wrap(vfs.NewMem(), full))
	w.awaitStatus("its reason", builder, func(s client.Status) bool { return strings.Contains(s.NotReady, "cannot index") })
	if builder.Ready(t.Context()) == nil || builder.Synced(t.Context()) == nil {
		t.Error("it passes a probe")
	}
	full.Off()
	w.eventually("/syncz", builder.Synced)
}

func TestAShelfPassesOverAnUnreadableBatchOnlyOnceItsItemsHaveExpired(t *testing.T) {
	s := shelf{Batches: fixture.Must(store.OpenBatches(fixture.Unreadable(vfs.NewMem(), "1.batch"), "shelf"))}
	fixture.Must(0, s.add(&batch.Batch{Time: fixture.Now, Proof: make(proof.Proof, proof.Size)}))
	for after, refused := range map[time.Duration]bool{0: true, chain.Horizon + time.Second: false} {
		if err := s.recall(slog.Default(), item.TimeOf(time.Now().Add(after)), nil); refused != (err != nil) {
			t.Errorf("after %v: %v", after, err)
		}
	}
}

func TestALoggedBundleThatNoSegmentCanHaveStopsTheStartUntilItExpires(t *testing.T) {
	n := fixture.NewNetwork(2, "free")
	body := n.Body(1)
	logged := []core.Log{{Seq: 1, Bodies: slices.Repeat([]item.Body{body}, n.Genesis.SegmentCeiling()+1)}, {Seq: 2, Bodies: []item.Body{body}}}
	if _, err := withinFirstCeiling(n.Genesis, logged, body.Expiry()-1); err == nil || !strings.Contains(err.Error(), "--prover-follows-raises") {
		t.Errorf("while it is alive: %v", err)
	}
	if left, err := withinFirstCeiling(n.Genesis, logged, body.Expiry()); err != nil || len(left) != 1 || left[0].Seq != 2 {
		t.Errorf("once it has expired, %d records are left: %v", len(left), err)
	}
}

func TestARemovedNodeDoesNotTakeADiskThatIsAwayForEmpty(t *testing.T) {
	g := fixture.NewChain(2, 1, time.Second).Genesis
	for _, self := range []genesis.Node{0, theBuilder} {
		n := newNode(Options{Genesis: g, Dir: "node", Seams: Seams{FS: unopenable(vfs.NewMem(), "manifest")}})
		if n.self = self; !n.hasEstate(n.currentRoster()) {
			t.Errorf("%s would say that it has nothing to hand on", g.Describe(self))
		}
	}
}

func TestARemovedNodeDoesNotTakeAFileThatItCannotReadForEmpty(t *testing.T) {
	w, disk := newLoneChain(t), vfs.NewCrashableMem()
	w.start(1, vfs.NewMem())
	relay, stop := w.start(0, disk)
	w.submit(relay.WithAck(client.AckLogged))
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	stop()
	w.vouchedBy(theBuilder)
	for self, unreadable := range map[genesis.Node]vfs.FS{0: fixture.Unreadable(disk, ".items"), theBuilder: fixture.Unreadable(vfs.Default, ".replicas")} {
		n := newNode(Options{Genesis: w.Genesis, Dir: w.folder(self), Seams: Seams{FS: unreadable}})
		if n.self = self; !n.hasEstate(n.currentRoster()) {
			t.Errorf("%s would say that it has nothing to hand on", w.Genesis.Describe(self))
		}
	}
}
