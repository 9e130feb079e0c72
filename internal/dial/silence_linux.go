package dial

import (
	"cmp"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// EndAfterSilence has the kernel end a TCP connection whose other end has taken nothing that it was sent for some time.
// Without that it tries for a quarter of an hour. A listener passes this on to its connections.
func EndAfterSilence(c syscall.Conn, silence time.Duration) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	var refused error
	err = raw.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silence.Milliseconds()))
	})
	return cmp.Or(err, refused)
}
