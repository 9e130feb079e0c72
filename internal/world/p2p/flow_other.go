//go:build !linux

package p2p

import "net"

// flowOf is known only on Linux, for whose TCP the fillers are timed.
func flowOf(net.Conn) flow { return flow{} }
