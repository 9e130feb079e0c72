package api

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sinceArrival is how long ago a socket last received anything, though the process may not have been running then.
func sinceArrival(socket net.Conn) (age time.Duration, known bool) {
	conn, ok := socket.(syscall.Conn)
	if !ok {
		return 0, false
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, false
	}
	_ = raw.Control(func(fd uintptr) { // it fails only if the socket is closed
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age, known = time.Duration(info.Last_data_recv)*time.Millisecond, true
		}
	})
	return age, known
}
