package p2p

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/internal/quiet"
	"github.com/tidewater-chain/tidewater/internal/tcp"
)

const (
	// readAheadBytes is four TLS records. TLS alone reads one a system call.
	readAheadBytes = 64 << 10

	// maxHandshakeBytes is all that is read from a stranger: a hello, and as much again for TLS.
	maxHandshakeBytes = 2 * maxHelloBytes
	// maxKnockBytes of those may come before its turn. A member's ClientHello has 1.5 KB, and a stranger's can parse to ten times its size.
	maxKnockBytes = 2 << 10

	// unsentBytes is about how much may wait in the kernel, where nothing can overtake it: 20 ms of
	// a line of 25 Mbit/s. Bytes that are in flight don't count, so it does not limit a link's rate.
	unsentBytes = 64 << 10
)

// tune readies a connection for a real line. Where the kernel refuses, a link is only slower.
func tune(c net.Conn) error {
	return errors.Join(tcp.BearLoss(c), tcp.On(c, func(fd int) error {
		return os.NewSyscallError("TCP_NOTSENT_LOWAT", unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes))
	}))
}

// warnUntuned tells the operator once.
func (h *Host) warnUntuned(err error) {
	h.untuned.Do(func() { h.cfg.Log.Warn("links will be slow on lines that lose packets", "err", err) })
}

// socket is a raw connection that counts its bytes and saves system calls.
type socket struct {
	net.Conn
	raw    net.Conn // for the kernel's measurements
	source io.Reader
	ration io.LimitedReader // the source, until the handshake has ended
	read   int              // bytes, for the one reader
	meter  atomic.Pointer[Meter]
	own    atomic.Pointer[Meter] // has all of its bytes: see CountIn
	// roundTrip is by the kernel, or 0.
	roundTrip time.Duration
	untuned   error // what the kernel refused

	// mu orders writes: TLS also writes, on its own account, while it reads.
	mu sync.Mutex
	// held is what was written since cork, and nil when not corked.
	held []byte
}

func newSocket(raw net.Conn, meter *Meter) *socket {
	s := &socket{Conn: quiet.Conn(raw), raw: raw, untuned: tune(raw)}
	s.roundTrip = flowOf(raw).least
	s.ration = io.LimitedReader{R: s.Conn, N: maxHandshakeBytes}
	s.source = &s.ration
	s.meter.Store(meter)
	s.own.Store(new(Meter))
	return s
}

// trust ends the handshake's limit on reading. Only a member gets a buffer.
func (s *socket) trust() { s.source = bufio.NewReaderSize(s.Conn, readAheadBytes) }

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.source.Read(p)
	s.read += n
	s.meter.Load().In.Add(uint64(n))
	s.own.Load().In.Add(uint64(n))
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
	s.own.Load().Out.Add(uint64(n))
	return n, err
}

// Close has the kernel drop what is unsent, if that ends in a write which is being cut short. On a thin line it would hold up all else for seconds.
func (s *socket) Close() error {
	if s.mu.TryLock() {
		s.mu.Unlock()
	} else if bare := tcp.Bare(s.raw); bare != nil {
		_ = bare.SetLinger(0) // or else it only takes longer
	}
	return s.Conn.Close()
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
	mu     sync.Mutex // one Write at a time has the cork
}

func (c *corkedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.socket.cork(len(p) + len(p)/512 + 32) // a record adds 22 bytes
	n, err := c.Conn.Write(p)
	if flushErr := c.socket.uncork(); flushErr != nil {
		return 0, flushErr
	}
	return n, err
}
