package p2p

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// roundTrip is the least that the kernel has measured on a TCP connection, and 0 for any other.
func roundTrip(c net.Conn) (least time.Duration) {
	onTCP(c, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > 0 {
			least = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return least
}
