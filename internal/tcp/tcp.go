// Package tcp reaches the kernel's socket under a connection, and readies it for a line that loses packets.
package tcp

import (
	"cmp"
	"net"
)

// LossControl is the congestion control that does not take a lost packet for a full line. The usual one, cubic,
// does: at 1% loss it carries less than a proof a tick beyond a round trip of 60 ms. See journal/real-lines.md.
const LossControl = "bbr"

// Bare returns the TCP connection that c is or wraps, or nil. A wrapper has the method NetConn, as TLS has.
func Bare(c net.Conn) *net.TCPConn {
	if wrapper, ok := c.(interface{ NetConn() net.Conn }); ok {
		return Bare(wrapper.NetConn())
	}
	bare, _ := c.(*net.TCPConn)
	return bare
}

// On calls f with c's socket. It does nothing if c has none, or is closed.
func On(c net.Conn, f func(fd int) error) (err error) {
	if bare := Bare(c); bare != nil {
		if raw, closed := bare.SyscallConn(); closed == nil {
			_ = raw.Control(func(fd uintptr) { err = f(int(fd)) })
		}
	}
	return err
}

// BearLoss gives what c sends to LossControl. If the kernel refuses, c works as before, and the error tells an operator what to do.
func BearLoss(c net.Conn) error {
	return On(c, func(fd int) error { return setControl(fd, LossControl) })
}

// StartAfresh has LossControl forget what it has measured of c's line. The congestion window stays.
func StartAfresh(c net.Conn) error {
	// The kernel ignores a change to the same control. Every kernel has reno.
	return On(c, func(fd int) error { return cmp.Or(setControl(fd, "reno"), setControl(fd, LossControl)) })
}
