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
	before := ThreadTime()
	f()
	return ThreadTime() - before
}

// ThreadTime is the CPU time that the calling thread has used.
func ThreadTime() time.Duration {
	var ts unix.Timespec
	if err := ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts); err != nil {
		panic("this system has no per-thread CPU clock: " + err.Error())
	}
	return time.Duration(ts.Nano())
}
