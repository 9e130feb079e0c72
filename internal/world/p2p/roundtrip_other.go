//go:build !linux

package p2p

import (
	"net"
	"time"
)

// roundTrips are known only on Linux, for whose TCP the fillers are timed.
func roundTrips(net.Conn) (recent, least time.Duration) { return 0, 0 }
