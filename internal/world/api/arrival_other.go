//go:build !linux

package api

import (
	"net"
	"time"
)

func sinceArrival(net.Conn) (age time.Duration, known bool) { return 0, false }
