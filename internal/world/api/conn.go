package api

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
)

// net/http and TLS bound the bytes of what they parse, and not what those become: four make a header
// of sixty, and two a protocol's name of sixteen. They hold all that for as long as a client is slow.
const (
	// maxHeaderLines is about twice what a browser sends through a proxy.
	maxHeaderLines = 64
	// bufferBytes is net/http's read buffer. Longer reads go straight to a body.
	bufferBytes = 4 << 10
	// maxHandshakeBytes is about twice what a browser sends, with a post-quantum key.
	maxHandshakeBytes = 4 << 10
	// maxRecordBytes is the longest record of TLS, and a few of its own messages.
	maxRecordBytes = 17 << 10
)

var (
	errTooManyLines = errors.New("a request has too many lines of headers")
	errOnlyTLS      = errors.New("a client sends much for TLS itself, and nothing through it")
)

// clientListener adds TLS if there is a certificate. It offers no HTTP/2, since the
// bounds on a client are by connection, and take it to make one request at a time.
type clientListener struct {
	net.Listener
	tls *tls.Config // or nil
}

func (s *Server) listenerOn(listener net.Listener) clientListener {
	if s.Certificate == nil {
		return clientListener{listener, nil}
	}
	return clientListener{listener, &tls.Config{Certificates: []tls.Certificate{*s.Certificate}, NextProtos: []string{"http/1.1"}}}
}

func (l clientListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &clientConn{Conn: socket, socket: socket}
	if l.tls != nil {
		under := &rationed{socket, maxHandshakeBytes}
		c.Conn = &secured{Conn: tls.Server(under, l.tls), under: under}
	}
	return c, nil
}

// A clientConn fails in the headers of a request that has too many.
type clientConn struct {
	net.Conn
	socket net.Conn // under any TLS, which unlike TLS's own closes without waiting to write

	serving bool   // a request's headers have all been read
	lines   int    // read since the last request ended
	ahead   []byte // read, and kept back
}

// Read hands out few lines at a time, since net/http may keep what follows one request for the next.
func (c *clientConn) Read(p []byte) (n int, err error) {
	switch {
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

// secured lets TLS read a handshake, and from then on a record for each time that it yields something.
type secured struct {
	*tls.Conn
	under  *rationed
	shaken bool
}

func (c *secured) Read(p []byte) (int, error) {
	if !c.shaken {
		if err := c.Handshake(); err != nil {
			if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
				_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis API is served over HTTPS.\n")
			}
			return 0, err
		}
		c.shaken, c.under.left = true, maxRecordBytes
	}
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.under.left = maxRecordBytes
	}
	return n, err
}

type rationed struct {
	net.Conn
	left int
}

func (c *rationed) Read(p []byte) (int, error) {
	if c.left == 0 {
		return 0, errOnlyTLS
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}
