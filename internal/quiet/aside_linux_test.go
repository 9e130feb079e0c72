//go:build !race

package quiet

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestALongSpendIsPaidInFullAndNeverPutToSleep(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	done := make(chan struct{})
	defer close(done)
	go func() { // each collection stops every thread that Go schedules, twice
		for {
			select {
			case <-done:
				return
			case <-time.After(5 * time.Millisecond):
				runtime.GC()
			}
		}
	}()
	const price = 400 * time.Millisecond
	var before, after unix.Rusage
	used := CPUTime(func() {
		_ = unix.Getrusage(unix.RUSAGE_THREAD, &before)
		SpendUntil(ThreadTime()+price, 0)
		_ = unix.Getrusage(unix.RUSAGE_THREAD, &after)
	})
	if sleeps := after.Nvcsw - before.Nvcsw; used < price || sleeps > 8 { // it may wait as it leaves the scheduler, and as it comes back
		t.Errorf("it used %v of %v, and slept %d times", used, price, sleeps)
	}
}
