package api

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/core/fair"
)

const (
	// maxHandshakeBytes is about twice what a browser sends, with a post-quantum key. Two bytes of it can become a protocol's name of sixteen.
	maxHandshakeBytes = 4 << 10
	// maxRecordBytes is the longest record of TLS, and a few of its own messages.
	maxRecordBytes = 17 << 10

	// Over HTTP/2 it is the node, and not the kernel, that holds what a client sends ahead: up to windowBytes, which is eight
	// submissions in a round trip. So maxMultiplexed connections get HTTP/2, and hold 64 MB at worst. The rest get HTTP/1.1.
	windowBytes        = 1 << 20
	maxMultiplexed     = 64
	multiplexedPerHost = 2
	// maxRequestsAtOnce uploads pass that window in four round trips. With more, a busy sender would queue, and not open another connection.
	maxRequestsAtOnce = 32
	// framesPerTurn cost about as much as a request, which a client could otherwise outdo with pings. A submission has ten.
	framesPerTurn = 32

	preface          = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes = 9
)

var (
	errOnlyTLS       = errors.New("a client sends much for TLS itself, and nothing through it")
	errOtherProtocol = errors.New("a client speaks another version of HTTP than it agreed to")
)

// allowHTTP2 has a server look for HTTP/2 in what it reads. It takes that for unencrypted, since a [secured] has dealt with TLS.
func allowHTTP2(server *http.Server) {
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: maxRequestsAtOnce, MaxReadFrameSize: 16 << 10, WriteByteTimeout: writeTimeout,
		MaxReceiveBufferPerConnection: windowBytes, MaxReceiveBufferPerStream: windowBytes / 2,
	}
}

// multiplexers counts the connections that have HTTP/2.
type multiplexers struct {
	mu   sync.Mutex
	from []fair.Source
}

// admit reports whether a connection, which lasts as long as ctx, may be one more.
func (m *multiplexers) admit(ctx context.Context, c *connection) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	own := 0
	for _, from := range m.from {
		if from == c.peer && !c.proxy {
			own++
		}
	}
	if len(m.from) >= maxMultiplexed || own >= multiplexedPerHost {
		return false
	}
	m.from = append(m.from, c.peer)
	context.AfterFunc(ctx, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		i := slices.Index(m.from, c.peer)
		m.from = slices.Delete(m.from, i, i+1)
	})
	return true
}

// offer is what a client is offered in its handshake.
func (s *Server) offer(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	config := &tls.Config{Certificates: []tls.Certificate{*s.Certificate()}, NextProtos: []string{"http/1.1"}}
	if slices.Contains(hello.SupportedProtos, "h2") && hello.Conn.(*rationed).mayMultiplex() {
		config.NextProtos = []string{"h2"}
	}
	return config, nil
}

// secure puts TLS under a connection that has yet to be read.
func (s *Server) secure(ctx context.Context, c *connection) {
	under := &rationed{c.stream.socket, maxHandshakeBytes, func() bool { return s.multiplexers.admit(ctx, c) }}
	c.stream.secured = &secured{Conn: tls.Server(under, s.tls), under: under, takeTurn: func() error { return s.requests.TakeFor(ctx, c.peer, requestTime) }}
	c.stream.Conn = c.stream.secured
}

// secured lets TLS read a handshake, and from then on a record for each time that it yields something.
type secured struct {
	*tls.Conn
	under    *rationed
	takeTurn func() error
	shaken   bool
	http2    bool
	matched  int // bytes of the preface, or -1 once the version of HTTP is settled
	frames   frameCounter
}

func (c *secured) Read(p []byte) (int, error) {
	if !c.shaken {
		if err := c.Handshake(); err != nil {
			if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
				_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis API is served over HTTPS.\n")
				_ = plain.Conn.Close()
			}
			return 0, err
		}
		c.shaken, c.under.left, c.http2 = true, maxRecordBytes, c.ConnectionState().NegotiatedProtocol == "h2"
	}
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.under.left = maxRecordBytes
	}
	rest, asAgreed := c.cutPreface(p[:n])
	if !asAgreed {
		return 0, errors.Join(errOtherProtocol, c.under.Close())
	}
	if c.http2 {
		for c.frames.count(rest); c.frames.unpaid >= framesPerTurn; c.frames.unpaid -= framesPerTurn {
			if err := c.takeTurn(); err != nil {
				return 0, err
			}
		}
	}
	return n, err
}

// cutPreface checks that a client begins with HTTP/2's preface if, and only if, it was given HTTP/2.
func (c *secured) cutPreface(read []byte) (rest []byte, asAgreed bool) {
	if c.matched < 0 {
		return read, true
	}
	n := min(len(read), len(preface)-c.matched)
	if string(read[:n]) != preface[c.matched:][:n] {
		c.matched = -1
		return read, !c.http2
	}
	if c.matched += n; c.matched < len(preface) {
		return nil, true
	}
	c.matched = -1
	return read[n:], c.http2
}

// A frameCounter follows the lengths of HTTP/2's frames through the pieces in which they are read.
type frameCounter struct {
	unpaid  int
	header  int // bytes of the present frame's that have passed
	payload int // bytes that are to come
}

func (f *frameCounter) count(read []byte) {
	for len(read) > 0 {
		if f.header < frameHeaderBytes {
			if f.header++; f.header <= 3 {
				f.payload = f.payload<<8 | int(read[0])
			}
			read = read[1:]
		} else {
			n := min(f.payload, len(read))
			f.payload, read = f.payload-n, read[n:]
		}
		if f.header == frameHeaderBytes && f.payload == 0 {
			f.header, f.unpaid = 0, f.unpaid+1
		}
	}
}

// rationed is the socket as TLS sees it.
type rationed struct {
	net.Conn
	left         int
	mayMultiplex func() bool
}

func (c *rationed) Read(p []byte) (int, error) {
	if c.left == 0 {
		return 0, errOnlyTLS
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}
