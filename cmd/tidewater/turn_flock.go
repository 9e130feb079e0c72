//go:build linux || darwin || freebsd

package main

import (
	"errors"
	"os"
	"syscall"
)

// takeTurn locks a file until it is closed, unless another process has. A file system with no locks holds nobody up.
func takeTurn(file *os.File) bool {
	return !errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}
