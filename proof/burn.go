package proof

import (
	"crypto/sha256"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/internal/quiet"
)

// burn runs work and then hashes until this thread has used as much CPU time
// as the work's price. Time spent waiting for a core doesn't count, so a busy
// machine makes a proof later and never cheaper.
func burn(work func() time.Duration) (used time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := threadTime()
	price := work()
	var block [16 << 10]byte // about 10 µs between readings of the clock
	for used = threadTime() - start; used < price; used = threadTime() - start {
		sum := sha256.Sum256(block[:])
		copy(block[:], sum[:])
	}
	return used
}

func threadTime() time.Duration {
	var ts unix.Timespec
	if err := quiet.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts); err != nil {
		panic("proof: this system has no per-thread CPU clock: " + err.Error())
	}
	return time.Duration(ts.Nano())
}
