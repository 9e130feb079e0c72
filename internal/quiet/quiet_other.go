//go:build !linux

package quiet

import (
	"net"

	"golang.org/x/sys/unix"
)

// Conn returns c.
func Conn(c net.Conn) net.Conn { return c }

// ClockGettime is unix.ClockGettime.
func ClockGettime(clock int32, ts *unix.Timespec) error { return unix.ClockGettime(clock, ts) }
