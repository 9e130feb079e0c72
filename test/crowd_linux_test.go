//go:build realtime

package test

import (
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/quiet"
)

// This thread stands for a running relay, and works for as long as a fold while others start on its core.
// Only CPU times are compared, so whatever else the machine does changes little.
func TestRelaysThatStartGiveWayToOneThatRuns(t *testing.T) {
	const relays, fold = 8, 45 * time.Millisecond
	s := newSite(t, "--relays", "8")
	runtime.LockOSThread() // for good, since it keeps to one core
	var cores, one unix.CPUSet
	check(t, unix.SchedGetaffinity(0, &cores))
	for core := 0; one.Count() == 0; core++ {
		if cores.IsSet(core) {
			one.Set(core)
		}
	}
	check(t, unix.SchedSetaffinity(0, &one))

	var starting []*exec.Cmd
	for n := range relays {
		starting = append(starting, s.node(n))
		check(t, starting[n].Start())
	}
	for worked := time.Duration(0); worked < fold; {
		worked += quiet.CPUTime(func() {
			for began := time.Now(); time.Since(began) < time.Millisecond; {
			}
		})
	}
	for _, cmd := range starting {
		check(t, cmd.Process.Kill())
	}
	var taken time.Duration
	for _, cmd := range starting {
		_ = cmd.Wait() // it was killed
		taken += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	knownbug.Expect(t, 74, taken > fold, "the starts took %v of the core before a fold of %v had ended", taken, fold)
}
