package proof

import (
	"runtime"
	"time"

	"github.com/tidewater-chain/tidewater/internal/quiet"
)

// burn runs work and then computes until this thread has used as much CPU time
// as the work's price. Time spent waiting for a core doesn't count, so a busy
// machine makes a proof later and never cheaper.
func burn(leisure time.Duration, work func() time.Duration) (used time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := quiet.ThreadTime()
	quiet.SpendUntil(start+work(), leisure)
	return quiet.ThreadTime() - start
}
