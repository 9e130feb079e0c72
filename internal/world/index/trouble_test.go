package index

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// Only a real disk keeps a lock whose folder has been deleted.
func TestAnIndexWhoseLastWriteAtTheStartFailedOpensLater(t *testing.T) {
	full := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".dbtmp") { // Pebble's options
			return syscall.ENOSPC
		}
		return nil
	})}
	x := open(errorfs.Wrap(vfs.Default, full), t.TempDir())
	defer x.Close()
	bodies := x.finalize(1, 3, 3)
	full.On()
	if _, err := x.Find(t.Context(), Query{}, 1); err == nil || x.Trouble() == nil {
		t.Fatalf("on the full disk a query gives %v, and the trouble is %v", err, x.Trouble())
	}
	full.Off()
	if x.want(t, map[uint64][]item.Body{1: bodies}); x.Trouble() != nil {
		t.Error(x.Trouble())
	}
}

func TestAnIndexWhoseFolderIsDeletedIsMadeAgain(t *testing.T) {
	x := open(vfs.Default, t.TempDir())
	defer x.Close()
	all := map[uint64][]item.Body{1: x.finalize(1, 3, 3)}
	x.want(t, all)
	fixture.Must(0, x.disk.RemoveAll(x.dir))
	for x.Save(t.Context()); !x.db.disk.stuck(); {
		time.Sleep(time.Millisecond)
	}
	for height := uint64(2); height <= 3+maxUnwritten; height++ {
		all[height] = x.finalize(height, 3, 3)
		if _, err := x.Find(t.Context(), Query{}, 1); (err == nil) != (x.Trouble() == nil) {
			t.Fatalf("at height %d a query gives %v, and the trouble is %v", height, err, x.Trouble())
		}
	}
	x.want(t, all)
}
