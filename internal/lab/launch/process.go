// Package launch runs nodes as child processes of this one. It finds them ports,
// waits until they are ready, and makes sure that none outlives its parent.
package launch

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

// A Process is a running child, or one that has ended.
type Process struct {
	cmd  *exec.Cmd
	done chan struct{}
	err  error
}

// Start starts cmd in a process group of its own, so that Ctrl-C reaches only
// the parent, which then decides in what order things stop.
func Start(cmd *exec.Cmd) (*Process, error) {
	cmd.SysProcAttr = childAttributes()
	p, started := &Process{cmd: cmd, done: make(chan struct{})}, make(chan error)
	go func() {
		// To Linux the parent is a thread. If this one were let go, another goroutine could end it, and so kill the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := startChild(cmd)
		if started <- err; err == nil {
			p.err = cmd.Wait()
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", cmd.Path, err)
	}
	return p, nil
}

// Done is closed once the process has ended and all its output has been copied.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait returns how the process ended.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Pause freezes the process.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// AwaitFrozen waits until a Pause has reached every thread, which on busy cores is not at once. Without /proc it can't tell.
func (p *Process) AwaitFrozen() {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.cmd.Process.Pid))
	for _, path := range threads {
		for {
			status, err := os.ReadFile(path)
			if err != nil || bytes.Contains(status, []byte("State:\tT")) || bytes.Contains(status, []byte("State:\tZ")) {
				break
			}
			time.Sleep(time.Millisecond)
		}
	}
}

// Resume wakes a paused process.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// Kill ends the process as a crash would, and waits until its files are released.
func (p *Process) Kill() {
	p.signal(syscall.SIGKILL)
	<-p.done
}

// Stop asks the process to end, and kills it if it hasn't after grace.
func (p *Process) Stop(grace time.Duration) {
	p.signal(syscall.SIGTERM)
	select {
	case <-p.done:
	case <-time.After(grace):
		p.Kill()
	}
}

// HandOn has a relay whose folder has the file for that refuse new items, and go on with the rest.
func (p *Process) HandOn() { p.signal(syscall.SIGUSR1) }

// signal has nothing to report: signalling one's own child fails only once it has ended.
func (p *Process) signal(s os.Signal) { _ = p.cmd.Process.Signal(s) }
