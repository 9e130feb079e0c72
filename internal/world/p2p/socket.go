package p2p

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/tidewater-chain/tidewater/internal/quiet"
)

// readAheadBytes is four TLS records. TLS alone reads one a system call.
const readAheadBytes = 64 << 10

// socket is a raw connection that counts its bytes and saves system calls.
type socket struct {
	net.Conn
	ahead *bufio.Reader
	meter atomic.Pointer[Meter]

	// mu orders writes: TLS also writes, on its own account, while it reads.
	mu sync.Mutex
	// held is what was written since cork, and nil when not corked.
	held []byte
}

func newSocket(raw net.Conn, meter *Meter) *socket {
	raw = quiet.Conn(raw)
	s := &socket{Conn: raw, ahead: bufio.NewReaderSize(raw, readAheadBytes)}
	s.meter.Store(meter)
	return s
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.ahead.Read(p)
	s.meter.Load().In.Add(uint64(n))
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held != nil {
		s.held = append(s.held, p...)
		return len(p), nil
	}
	return s.send(p)
}

func (s *socket) send(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	s.meter.Load().Out.Add(uint64(n))
	return n, err
}

// cork holds writes, of about size bytes in all, until uncork.
func (s *socket) cork(size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = pool.Get(size)[:0]
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.send(s.held)
	pool.Put(s.held)
	s.held = nil
	return err
}

// corkedConn is a TLS connection whose every Write is one system call, where
// TLS alone makes one for each 16 KB record.
type corkedConn struct {
	net.Conn
	socket *socket
}

func (c corkedConn) Write(p []byte) (int, error) {
	// A record adds 22 bytes, and a new connection's are as short as 1,200.
	c.socket.cork(len(p) + len(p)/32 + 32)
	n, err := c.Conn.Write(p)
	if flushErr := c.socket.uncork(); flushErr != nil {
		return 0, flushErr
	}
	return n, err
}
