package store

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const dir = "node/data"

// beforeEachWrite calls hook before every operation that changes the disk,
// syncs included. An error from hook fails that operation.
func beforeEachWrite(disk vfs.FS, hook func(errorfs.Op) error) vfs.FS {
	var hooked sync.Mutex // a file and its name are synced at once
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		hooked.Lock()
		defer hooked.Unlock()
		return hook(op)
	}))
}

// powerLosses returns disks that a power loss could leave now: with none, some
// and all of the blocks and directory entries that were not synced.
func powerLosses(disk *vfs.MemFS, rng *rand.Rand) []*vfs.MemFS {
	var left []*vfs.MemFS
	for _, percent := range []int{0, 50, 95, 100} {
		left = append(left, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rng}))
	}
	return left
}

// contents returns a file's own bytes: changing them changes the file.
func contents(disk *vfs.MemFS, name string) []byte {
	return fixture.Must(disk.UnsafeGetFileDataBuffer(disk.PathJoin(dir, name)))
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}
