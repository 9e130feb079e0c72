package quiet

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// CPUTime runs f, and returns the CPU time that its thread used meanwhile.
// Waiting for a core does not count, so a busy machine changes it little.
func CPUTime(f func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := threadTime()
	f()
	return threadTime() - before
}

func threadTime() time.Duration {
	var ts unix.Timespec
	_ = ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts) // a prover panics without this clock
	return time.Duration(ts.Nano())
}
