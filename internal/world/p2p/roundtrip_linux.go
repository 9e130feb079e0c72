package p2p

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// roundTrips are what the kernel has measured on a TCP connection, and 0 for any other.
func roundTrips(c net.Conn) (recent, least time.Duration) {
	onTCP(c, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > 0 {
			recent, least = time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Min_rtt)*time.Microsecond
		}
	})
	return recent, least
}
