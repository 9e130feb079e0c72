//go:build !linux

package quiet

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Conn returns c.
func Conn(c net.Conn) net.Conn { return c }

// ClockGettime is unix.ClockGettime.
func ClockGettime(clock int32, ts *unix.Timespec) error { return unix.ClockGettime(clock, ts) }

// spendAside leaves it all to its caller.
func (*scratch) spendAside(until, leisure time.Duration) {}
