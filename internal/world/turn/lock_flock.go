//go:build darwin || freebsd

package turn

import (
	"errors"
	"os"
	"syscall"
)

// try locks the whole file until it is closed, unless another process has. That holds up unequal payments too,
// so only a command's first item takes a turn. A file system with no locks holds nobody up.
func try(file *os.File, _ int64, first bool) bool {
	return !first || !errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}
