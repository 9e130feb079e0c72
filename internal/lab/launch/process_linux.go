package launch

import (
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// startChild passes the slack on. A process can't set its own in time: the monitor starts before main.
// The caller has locked its thread.
func startChild(cmd *exec.Cmd) error {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // without it, a node only costs more
	defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)                 // 0 is this thread's default
	return cmd.Start()
}

// childAttributes has the kernel kill the child when its parent dies, however
// it dies, and even if the child is paused.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
