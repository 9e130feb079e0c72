package api

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/tcp"
)

// net/http bounds the bytes of what it parses, and not what those become: over HTTP/1, four make a header
// of sixty. It holds all that for as long as a client is slow.
const (
	// maxHeaderLines is about twice what a browser sends through a proxy.
	maxHeaderLines = 64
	// bufferBytes is net/http's read buffer. Longer reads go straight to a body.
	bufferBytes = 4 << 10
)

var errTooManyLines = errors.New("a request has too many lines of headers")

type clientListener struct {
	net.Listener
	log     *slog.Logger
	untuned sync.Once // its warning
}

func (l *clientListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	switch {
	case errors.Is(err, net.ErrClosed):
		return nil, err
	case err != nil:
		return nil, passingError{err}
	}
	if err := tcp.BearLoss(socket); err != nil { // a stream of bodies or batches needs it as a link does
		l.untuned.Do(func() { l.log.Warn("answers will be slow on lines that lose packets", "err", err) })
	}
	return &clientConn{Conn: socket, socket: socket}, nil
}

// A passingError makes net/http log it, pause and accept again. It would give up at a kernel that is short of memory.
type passingError struct{ error }

func (passingError) Temporary() bool { return true }
func (passingError) Timeout() bool   { return false }

// A clientConn fails in the headers of a request that has too many.
type clientConn struct {
	net.Conn
	socket  net.Conn // under any TLS, which unlike TLS's own closes without waiting to write
	secured *secured // nil without TLS

	serving bool   // a request's headers have all been read
	lines   int    // read since the last request ended
	ahead   []byte // read, and kept back
}

// multiplexed reports whether the connection has HTTP/2, which is known from its first read on.
func (c *clientConn) multiplexed() bool { return c.secured != nil && c.secured.http2 }

// Read hands out few lines at a time, since net/http may keep what follows one request for the next.
func (c *clientConn) Read(p []byte) (n int, err error) {
	switch {
	case c.multiplexed():
		return c.Conn.Read(p)
	case !c.serving && c.lines > maxHeaderLines:
		return 0, errTooManyLines
	case len(c.ahead) > 0:
		n = copy(p, c.ahead)
		c.ahead = c.ahead[n:]
	default:
		n, err = c.Conn.Read(p)
	}
	if len(p) > bufferBytes {
		return n, err
	}
	if few := 3 * maxHeaderLines; n > few && linesIn(p[:n]) > maxHeaderLines { // no header is shorter than three bytes
		c.ahead, n, err = slices.Concat(p[few:n], c.ahead), few, nil
	}
	c.lines += linesIn(p[:n])
	return n, err
}

func linesIn(text []byte) int { return bytes.Count(text, []byte{'\n'}) }

// CloseWrite lets net/http end an answer without resetting a client that is still sending.
func (c *clientConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}
