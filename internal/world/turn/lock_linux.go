package turn

import (
	"os"

	"golang.org/x/sys/unix"
)

// try locks one byte until the file is closed, unless another signer has. A file that is only read takes only shared locks,
// so a signer locks and then looks for rivals: two may both give way, but never both go on.
// Locks of any other kind, which are the caller's own business, hold nobody up. Nor does a file system with no locks.
func try(file *os.File, place int64, _ bool) bool {
	lock := func(command int, kind int16) (unix.Flock_t, error) {
		l := unix.Flock_t{Type: kind, Start: place, Len: 1}
		err := unix.FcntlFlock(file.Fd(), command, &l)
		return l, err
	}
	taken := func() bool {
		l, err := lock(unix.F_OFD_GETLK, unix.F_WRLCK)
		return err == nil && l.Type == unix.F_RDLCK && l.Len == 1
	}
	if taken() {
		return false
	}
	if _, err := lock(unix.F_OFD_SETLK, unix.F_RDLCK); err != nil || !taken() {
		return true
	}
	_, _ = lock(unix.F_OFD_SETLK, unix.F_UNLCK) // at worst the close does it
	return false
}
