package client

import (
	"context"
	"io"
	"net"
	"sync/atomic"
)

// A payload is the body of an upload: the caller's own bytes, which are never copied on a plain connection.
// net/http would pass them through two new buffers of 32 KB, and that garbage stalls a wallet whose machine is short of CPU.
type payload struct {
	unsent net.Buffers
	begun  *atomic.Int32 // counts the first read, unless it is nil
}

func (p *payload) begin() {
	if p.begun != nil {
		p.begun.Add(1)
		p.begun = nil
	}
}

func (p *payload) Read(to []byte) (int, error) {
	p.begin()
	return p.unsent.Read(to)
}

func (*payload) Close() error { return nil }

// An uploadConn hands a payload to the kernel in one system call.
type uploadConn struct{ *net.TCPConn }

// ReadFrom gets each body from net/http, limited to the length that its request declares.
func (c uploadConn) ReadFrom(body io.Reader) (int64, error) {
	if limited, ok := body.(*io.LimitedReader); ok {
		if p, ok := limited.R.(*payload); ok {
			p.begin()
			n, err := p.unsent.WriteTo(c.TCPConn)
			limited.N -= n
			return n, err
		}
	}
	return c.TCPConn.ReadFrom(body)
}

type dialler = func(ctx context.Context, network, address string) (net.Conn, error)

// forUploads returns a dialler whose TCP connections are uploadConns.
func forUploads(dial dialler) dialler {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if tcp, ok := conn.(*net.TCPConn); ok {
			return uploadConn{tcp}, err
		}
		return conn, err
	}
}
