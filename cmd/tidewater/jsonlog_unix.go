//go:build unix

package main

import (
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// wrapStderr gives descriptor 2, to which the runtime and libraries write, to a wrapLogCmd. os.Stderr still leads to the log itself.
func wrapStderr() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	defer writer.Close()
	wrapper := exec.Command(self, "wrap-log")
	wrapper.Stdin, wrapper.Stderr, wrapper.Env = reader, os.Stderr, []string{"GOMAXPROCS=1"}
	if err := wrapper.Start(); err != nil {
		return err
	}
	log, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	os.Stderr = os.NewFile(uintptr(log), "log") // package log keeps the old one from being closed
	return unix.Dup2(int(writer.Fd()), unix.Stderr)
}
