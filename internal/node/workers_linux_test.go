//go:build realtime

package node

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/quiet"
	"github.com/tidewater-chain/tidewater/proof"
)

// A builder's fold, export and two patches have one core with this thread, which stands
// for its loop. Only CPU times are compared, so whatever else the machine does changes little.
func TestALoopDoesNotWaitForACoreBehindItsOwnFolds(t *testing.T) {
	const steps = 50 * time.Millisecond
	lanes := []core.Lane{core.LaneTick, core.LaneTick, core.LaneSpare, core.LaneSpare}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(len(lanes) + spareThreads))
	var cores, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		t.Fatal(err)
	}
	for n := 0; one.Count() == 0; n++ {
		if cores.IsSet(n) {
			one.Set(n)
		}
	}
	pin := func() {
		runtime.LockOSThread() // for good
		if err := unix.SchedSetaffinity(0, &one); err != nil {
			t.Error(err)
		}
	}
	work := func() time.Duration {
		return quiet.CPUTime(func() {
			for began := time.Now(); time.Since(began) < 200*time.Microsecond; {
			}
		})
	}
	var pinned sync.WaitGroup
	var folded atomic.Int64
	var done atomic.Bool
	w := newWorkers(nil, 2, func(core.Event) {}, func(core.Lane, time.Duration) {})
	for _, lane := range lanes {
		pinned.Add(1)
		w.start(core.Task{Lane: lane, Run: func(proof.System) core.Event {
			pin()
			for pinned.Done(); !done.Load(); {
				folded.Add(int64(work()))
			}
			return nil
		}})
	}
	pin()
	pinned.Wait()
	folded.Store(0)
	for worked := time.Duration(0); worked < steps; {
		worked += work()
	}
	waited := time.Duration(folded.Load())
	done.Store(true)
	w.running.Wait()
	knownbug.Expect(t, 73, waited > steps, "steps of %v waited for %v of folds", steps, waited)
}
