//go:build realtime && !race

package quiet

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestASpendYieldsForItsLeisureAndNoLonger(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, done, seen := unix.Gettid(), make(chan struct{}), make(chan []uint32)
	policy := func() uint32 {
		attributes, err := unix.SchedGetAttr(thread, 0)
		if err != nil {
			panic(err)
		}
		return attributes.Policy
	}
	usual := policy()
	want := []uint32{usual}
	if mayYield() {
		want = append(want, unix.SCHED_IDLE, usual)
	}
	go func() { // it stops looking well before the spend can have ended
		policies := []uint32{usual}
		for end := time.Now().Add(700 * time.Millisecond); time.Now().Before(end); time.Sleep(time.Millisecond) {
			policies = append(policies, policy())
		}
		<-done
		seen <- slices.Compact(policies)
	}()
	SpendUntil(ThreadTime()+time.Second, 300*time.Millisecond)
	close(done)
	if got := <-seen; !slices.Equal(got, want) {
		t.Errorf("the thread's policies were %v, want %v", got, want)
	}
	if SpendUntil(ThreadTime()+2*longSpend, time.Hour); policy() != usual {
		t.Errorf("a spend that ended within its leisure left the policy %d", policy())
	}
}
