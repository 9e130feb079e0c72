package validator

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

func TestBuildersOnOldDisksMakeNobodyMissAPrunedBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		for builder := 2; builder <= 3; builder++ {
			restored := newRuin()
			restored.store(t, restored.chain[1])
			restored.join(t, 1)
			r.other(builder).Handle(owedService, restored.v.answerOwed)
		}
		r.join(t, 1)
		defer r.run(t)()
		if time.Sleep(time.Minute); r.v.Missing(0) != 0 || r.v.History().Hole() != 0 {
			t.Errorf("it lacks %d batches, and has %+v", r.v.Missing(0), r.v.History())
		}
	})
}

func TestABuilderThatIsSetToKeepMoreDoesNotMissWhatItHasPruned(t *testing.T) {
	for _, keep := range []int{0, 1000} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			r.store(t, r.chain[1:]...)
			r.v.Witnessed = func() uint64 { return tipHeight }
			r.join(t, 1)
			stop := r.run(t)
			time.Sleep(15 * time.Minute)
			stop()
			r.join(t, keep)
			defer r.run(t)()
			if time.Sleep(time.Minute); r.v.Batches.Has(1) || r.v.Missing(0) != 0 || r.v.History().Hole() != 0 {
				t.Errorf("set to keep %d, it lacks %d batches, and has %+v", keep, r.v.Missing(0), r.v.History())
			}
		})
	}
}

func TestAReadErrorThatPassesDoesNotCostABatchsOnlyCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bad := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.HasSuffix(op.Path, "03.batch") {
				return syscall.EIO
			}
			return nil
		})}
		files := func() *store.Batches { return fixture.Must(store.OpenBatches(errorfs.Wrap(vfs.NewMem(), bad), "/")) }
		r := newRuin()
		r.v.Batches, r.v.Notices = files(), files()
		r.store(t, r.chain[1:]...)
		r.join(t, 0)
		defer r.run(t)()
		bad.On()
		if _, err := r.v.File(3); err == nil || r.v.Notice(3) != nil {
			t.Fatal("the files can be read")
		}
		if time.Sleep(time.Minute); r.v.Missing(0) == 0 {
			t.Error("it can't read a batch, and says that it lacks none")
		}
		bad.Off()
		time.Sleep(3 * maxRepairPause)
		if _, err := r.v.File(3); err != nil || r.v.Notice(3) == nil || r.v.Missing(0) != 0 {
			t.Errorf("it has the batches %v and the notices %v: %v", r.v.Batches.Heights(), r.v.Notices.Heights(), err)
		}
	})
}

func TestABuilderThatIsKilledAsItPrunesDoesNotMissThoseBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.store(t, r.chain[1:]...)
		r.join(t, 1)
		r.v.retention.served.long = tipHeight
		r.v.saveServings()
		r.v.prune(r.chain[tipHeight].Head) // as each block does
		r.join(t, 1000)
		defer r.run(t)()
		if time.Sleep(time.Minute); r.v.Batches.Has(1) || r.v.Missing(0) != 0 || r.v.History().Hole() != 0 {
			t.Errorf("it lacks %d batches, and has %+v", r.v.Missing(0), r.v.History())
		}
	})
}

func TestAReviewHoldsLittleOfASoundFile(t *testing.T) {
	const size = 16 << 20
	v := newRuin().v
	if err := v.Batches.Put(1, make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	before := readMeters()["-MB"]
	if err := v.Batches.Check(v.read, 1); err != nil || readMeters()["-MB"]-before > size/4e6 {
		t.Errorf("it allocated %.0f MB: %v", readMeters()["-MB"]-before, err)
	}
}
