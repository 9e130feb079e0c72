// Package shaper puts distance, cuts, thin lines and byte counters between real processes
// without root, by wrapping the TCP connections that a node dials and accepts.
//
// Each end holds back what it reads until the moment at which it would have
// arrived. So a cut looks as it does on a real network: nothing fails, bytes and
// the peer's close stall, the sender's socket fills, and dials hang. Bytes that
// left a process before it was killed still arrive.
package shaper

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/internal/quiet"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// A Meter counts the bytes that crossed a node's sockets.
type Meter struct{ In, Out atomic.Int64 }

// An End is one node's end of all its shapers.
type End struct {
	// Self is the node's ID.
	Self int
	// Nodes gives the node that listens at each address.
	Nodes map[string]int
	// Arrival gives the time at which bytes sent at the given time arrive. If it
	// is nil they arrive at once, and cost no copy.
	Arrival func(from, to int, sent time.Time) time.Time
	// Down and Up are the node's line, or both nil if it has no limit.
	Down, Up *Throttle
	// Meter gives the meter for the traffic with a peer.
	Meter func(peer int) *Meter
}

// Dial connects to the node at addr. It takes a round trip, so across a cut it
// hangs until the cut heals or ctx ends.
func (e *End) Dial(ctx context.Context, addr string) (net.Conn, error) {
	peer, ok := e.Nodes[addr]
	if !ok {
		return nil, fmt.Errorf("no node of this run listens at %s", addr)
	}
	if e.Arrival != nil {
		answered := e.Arrival(peer, e.Self, e.Arrival(e.Self, peer, time.Now()))
		if !wait.For(ctx, time.Until(answered)) {
			return nil, ctx.Err()
		}
	}
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	// An address doesn't tell the other end who is calling, so the call opens with a name.
	if _, err := raw.Write(binary.BigEndian.AppendUint32(nil, uint32(e.Self))); err != nil {
		raw.Close()
		return nil, err
	}
	return e.wrap(raw, func() (int, error) { return peer, nil })
}

// Listen accepts the connections that other Ends dial.
func (e *End) Listen(addr string) (net.Listener, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	return listener{l, func(raw net.Conn) (net.Conn, error) {
		// The name is read on first use, so that a paused caller can't hold up Accept.
		return e.wrap(raw, sync.OnceValues(func() (int, error) {
			var name [4]byte
			_, err := io.ReadFull(raw, name[:])
			return int(binary.BigEndian.Uint32(name[:])), err
		}))
	}}, nil
}

// Metered counts the bytes of whoever connects to l, and does nothing else.
func Metered(l net.Listener, m *Meter) net.Listener {
	return listener{l, func(raw net.Conn) (net.Conn, error) {
		return &metered{raw.(*net.TCPConn), raw, func() (*Meter, error) { return m, nil }}, nil
	}}
}

type listener struct {
	net.Listener
	wrap func(net.Conn) (net.Conn, error)
}

// File lets a node lend its socket to another server, as it would a bare one.
func (l listener) File() (*os.File, error) {
	if socket, ok := l.Listener.(*net.TCPListener); ok {
		return socket.File()
	}
	return nil, errors.ErrUnsupported
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(raw)
}

func (e *End) wrap(raw net.Conn, peer func() (int, error)) (net.Conn, error) {
	bare := quiet.Conn(raw).(socket) // as a node would do itself
	if e.Down != nil {
		bare = throttle(bare, e.Down, e.Up)
	}
	c := &metered{bare, raw, func() (*Meter, error) {
		other, err := peer()
		return e.Meter(other), err
	}}
	if e.Arrival == nil {
		return c, nil
	}
	return newLine(c, func(sent time.Time) time.Time {
		from, err := peer()
		if err != nil {
			return sent
		}
		return e.Arrival(from, e.Self, sent)
	})
}

// socket is a TCP connection without the shortcuts, such as ReadFrom, that would
// pass a meter by. An HTTP server needs CloseWrite to get an early answer across.
type socket interface {
	net.Conn
	CloseWrite() error
}

// metered counts a connection's bytes, leaving out the caller's name.
type metered struct {
	socket
	raw   net.Conn
	meter func() (*Meter, error)
}

// NetConn lets a node tune and measure the kernel's socket, as it would outside the lab.
func (c *metered) NetConn() net.Conn { return c.raw }

func (c *metered) Read(p []byte) (int, error) {
	meter, err := c.meter()
	if err != nil {
		return 0, err
	}
	n, err := c.socket.Read(p)
	meter.In.Add(int64(n))
	return n, err
}

func (c *metered) Write(p []byte) (int, error) {
	meter, err := c.meter()
	if err != nil {
		return 0, err
	}
	n, err := c.socket.Write(p)
	meter.Out.Add(int64(n))
	return n, err
}
