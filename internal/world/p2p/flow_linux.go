package p2p

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/internal/tcp"
)

func flowOf(c net.Conn) (f flow) {
	_ = tcp.On(c, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.Rtt > 0 {
			f.moved, f.inFlight = info.Bytes_acked+info.Bytes_received, info.Unacked > 0
			f.recent, f.least = time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Min_rtt)*time.Microsecond
			f.resentShare = float64(info.Bytes_retrans) / float64(max(1, info.Bytes_sent))
		}
		return err
	})
	return f
}
