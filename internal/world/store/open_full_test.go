package store

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// A halt's pending segments have filled the disk. Their items then become final, so no later checkpoint needs them.
func TestADiskThatIsFullOfSettledSegmentsTakesACheckpointAgain(t *testing.T) {
	disk := vfs.NewMem()
	used := func() (bytes int64) {
		for _, name := range files(disk, "") {
			if info, err := disk.Stat(disk.PathJoin(dir, name)); err == nil {
				bytes += info.Size()
			}
		}
		return bytes
	}
	var size atomic.Int64
	l, _ := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && size.Load() > 0 && used() >= size.Load() {
			return syscall.ENOSPC
		}
		return nil
	})))
	nonces := make([]int, 1000)
	for i := range nonces {
		nonces[i] = i
	}
	pending := core.Checkpoint{Column: network.Aggregate(network.Segment(fixture.Tick, 0, nonces...))}
	if err := logCheckpoint(l, pending, fixture.Now); err != nil || len(files(disk, ".segments")) == 0 {
		t.Fatalf("the files are %v, and the error is %v", files(disk, ""), err)
	}
	size.Store(used())

	var err error
	for minute := range 10 {
		err = logCheckpoint(l, core.Checkpoint{Stories: []core.Story{numbered(0, true)}}, fixture.Now.Add(time.Duration(minute)*time.Minute))
		if err == nil {
			break
		}
	}
	knownbug.Expect(t, 2260, err != nil, "after ten minutes it keeps %v, and says %v", files(disk, ".segments"), err)
}
