//go:build !linux

package launch

import (
	"os/exec"
	"syscall"
)

func startChild(cmd *exec.Cmd) error { return cmd.Start() }

// childAttributes can't tie a child's life to its parent's here, so a parent
// that is killed outright leaves its children running.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}

// SlackenTimers does nothing here.
func SlackenTimers() {}
