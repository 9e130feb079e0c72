package store

import (
	"errors"
	"math"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestHeadsOutliveACrashOnceSyncedAndDamageCostsOnePage(t *testing.T) {
	disk, damage := vfs.NewCrashableMem(), 0
	open := func() *Heads {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		return fixture.Must(OpenHeads(disk, "/", func(error) { damage++ }))
	}
	want := func(h *Heads, height uint64, items uint32, found bool) {
		t.Helper()
		if head, has := h.Get(height); has != found || head.Items != items {
			t.Errorf("at height %d it has %+v", height, head)
		}
	}
	h := open()
	for height := uint64(1); height < 3*pageHeads; height++ {
		h.Put(chain.Head{Height: height, Items: 1})
	}
	if err := h.SyncBelow(2 * pageHeads); err != nil || h.Unsynced() != pageHeads {
		t.Fatalf("%d heads are not synced: %v", h.Unsynced(), err)
	}
	h = open()
	want(h, 2*pageHeads, 0, false)
	h.Put(chain.Head{Height: 7, Items: 2})
	if err := h.SyncBelow(math.MaxUint64); err != nil {
		t.Fatal(err)
	}
	h = open()
	want(h, 7, 2, true)
	want(h, 8, 1, true)

	if err := h.pages.dir.write(batchName(1), []byte("junk")); err != nil {
		t.Fatal(err)
	}
	want(h, pageHeads, 0, false)
	want(h, pageHeads+1, 0, false)
	if want(h, pageHeads-1, 1, true); damage != 1 {
		t.Errorf("damage was reported %d times", damage)
	}
	h.Prune(pageHeads)
	want(h, 8, 0, false)
}

func TestAHeadIsTakenWhileAReadHangs(t *testing.T) {
	hung, resume := make(chan struct{}), make(chan struct{})
	h := fixture.Must(OpenHeads(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			close(hung)
			<-resume
		}
		return nil
	})), "/", nil))
	if err := h.pages.Put(0, chain.Head{Height: 1}.Append(nil)); err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	defer running.Wait()
	defer close(resume)
	running.Go(func() { h.Get(1) })
	<-hung
	taken := make(chan struct{})
	running.Go(func() {
		h.Put(chain.Head{Height: 2})
		close(taken)
	})
	select {
	case <-taken:
	case <-time.After(20 * time.Second):
		t.Error("it waits for the disk")
	}
}

func TestAPageThatCannotBeReadIsNotLostToAWriteOfOneHead(t *testing.T) {
	disk, bad := vfs.NewMem(), &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.Contains(op.Path, "00000") {
			return syscall.EIO
		}
		return nil
	})}
	for height := uint64(1); height <= 2; height++ {
		h := fixture.Must(OpenHeads(errorfs.Wrap(disk, bad), "/", func(error) {}))
		h.Put(chain.Head{Height: height})
		fixture.Must(0, errors.Join(h.SyncBelow(pageHeads), h.Close()))
		bad.On()
	}
	h := fixture.Must(OpenHeads(disk, "/", nil))
	for height := uint64(1); height <= 2; height++ {
		if _, found := h.Get(height); !found {
			t.Errorf("head %d is gone", height)
		}
	}
}
