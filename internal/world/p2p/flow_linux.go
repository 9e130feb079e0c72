package p2p

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

func flowOf(c net.Conn) (f flow) {
	onTCP(c, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > 0 {
			f.moved, f.inFlight = info.Bytes_acked+info.Bytes_received, info.Unacked > 0
			f.recent, f.least = time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Min_rtt)*time.Microsecond
		}
	})
	return f
}
