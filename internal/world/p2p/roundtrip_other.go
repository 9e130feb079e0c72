//go:build !linux

package p2p

import (
	"net"
	"time"
)

// roundTrip is known only on Linux, for whose TCP the fillers are timed.
func roundTrip(net.Conn) time.Duration { return 0 }
