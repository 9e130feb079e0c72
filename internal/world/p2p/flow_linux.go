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
			f.sentBytes, f.resentBytes, f.busy = info.Bytes_sent, info.Bytes_retrans, info.Notsent_bytes > 0 || info.Ca_state != 0
		}
		return err
	})
	return f
}
