package launch

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Go never ends the main thread, so the tests must not run on it.
func init() { runtime.LockOSThread() }

func TestAChildOutlivesTheThreadThatAskedForIt(t *testing.T) {
	var p *Process
	var err error
	thread := make(chan int)
	go func() {
		runtime.LockOSThread() // for good, so the thread ends with this goroutine
		p, err = Start(exec.Command("sleep", "600"))
		thread <- unix.Gettid()
	}()
	task := fmt.Sprint("/proc/self/task/", <-thread)
	if err != nil {
		t.Fatal(err)
	}
	for _, err := os.Stat(task); err == nil; _, err = os.Stat(task) {
		time.Sleep(time.Millisecond)
	}
	p.Stop(time.Minute)
	if ended := fmt.Sprint(p.Wait()); ended != "signal: terminated" {
		t.Errorf("it had ended before it was stopped: %s", ended)
	}
}
