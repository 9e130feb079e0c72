//go:build sweeps && !realtime

package node

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// A smallDisk tells its free space, and takes no write while it has none.
type smallDisk struct {
	vfs.FS
	mem  vfs.FS
	dir  string
	size uint64
}

func newSmallDisk(dir string, size uint64) *smallDisk {
	d := &smallDisk{mem: vfs.NewMem(), dir: dir, size: size}
	d.FS = errorfs.Wrap(d.mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && d.used(dir) >= size {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *smallDisk) used(path string) (bytes uint64) {
	info, err := d.mem.Stat(path)
	if err != nil { // it has just been deleted
		return 0
	} else if !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := d.mem.List(path)
	for _, name := range names {
		bytes += d.used(d.PathJoin(path, name))
	}
	return bytes
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used := min(d.used(d.dir), d.size)
	return vfs.DiskUsage{AvailBytes: d.size - used, TotalBytes: d.size, UsedBytes: used}, nil
}

func TestARelayWhoseDiskABurstHasFilledComesBackOnceItsItemsAreFinal(t *testing.T) {
	w := networkOf(t, fixture.NewChain(3, 1, 4*time.Second).With(rated(5000)))
	relay, _ := w.start(0, newSmallDisk(w.folder(0), 40<<20))
	second, _ := w.start(1, vfs.NewMem())
	third, _ := w.start(2, vfs.NewMem())
	builder, _ := w.start(juryBuilder, vfs.NewMem())
	w.awaitLaunch(relay, second, third, builder)
	relay = relay.WithAck(client.AckLogged)
	submit := func(nonce int) error {
		body := w.liveBody(nonce)
		return failure(relay.Submit(t.Context(), body, w.Part(body).Proof))
	}
	first := w.sendLiving(relay, 0, time.Minute)
	var clients sync.WaitGroup
	for nonce := range 1000 {
		clients.Go(func() { _ = submit(2 + nonce) })
		time.Sleep(2 * time.Millisecond)
	}
	clients.Wait()
	w.awaitFate(builder, first, client.StateIncluded)
	time.Sleep(time.Minute)
	err := submit(1)
	if err != nil && !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
		t.Fatal(err)
	}
	knownbug.Expect(t, 2261, err != nil, "a minute after a burst of 2 s, it says %v", err)
}
