package shaper

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/tidewater-chain/tidewater/internal/quiet"
)

const (
	// chunkBytes is the most that one read takes from the socket: half a proof.
	chunkBytes = 64 << 10
	// chunksInFlight is the line's window. When it is full the socket's own
	// buffers fill, and the sender blocks. At 100 ms one way it allows 80 MB/s,
	// several times what a link carries.
	chunksInFlight = 128
)

// A chunk is the result of one read from the socket, on its way to the node.
type chunk struct {
	buffer, unread []byte
	err            error
	due            time.Time
}

// A line is a connection whose reads are delayed. Writes pass straight through:
// the other end's line delays them.
//
// Its work counts as the node's, so a reader sleeps on one alarm, and wakes only when it can return.
type line struct {
	net.Conn
	reading sync.Mutex   // one Read at a time has the alarm
	alarm   *quiet.Alarm // set under mu

	mu       sync.Mutex
	room     sync.Cond // among the chunks
	chunks   []chunk
	deadline time.Time
	closed   bool
}

func newLine(c net.Conn, arrival func(sent time.Time) time.Time) (net.Conn, error) {
	alarm, err := quiet.NewAlarm()
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	l := &line{Conn: c, alarm: alarm}
	l.room.L = &l.mu
	go l.fill(arrival)
	return l, nil
}

// fill reads the socket promptly, so that the time of a read can stand for the
// time of sending.
func (l *line) fill(arrival func(time.Time) time.Time) {
	buffer := pool.Get(chunkBytes)
	for {
		n, err := l.Conn.Read(buffer)
		c := chunk{err: err, due: arrival(time.Now())}
		if n > chunkBytes/4 {
			c.buffer, buffer = buffer, pool.Get(chunkBytes)
		} else { // most messages are small, and a builder has hundreds in flight
			c.buffer = append(pool.Get(n)[:0], buffer[:n]...)
		}
		c.unread = c.buffer[:n]
		if l.add(c); err != nil {
			pool.Put(buffer)
			return
		}
	}
}

func (l *line) add(c chunk) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.chunks) >= chunksInFlight && !l.closed {
		l.room.Wait()
	}
	if l.chunks = append(l.chunks, c); len(l.chunks) == 1 {
		l.setAlarm()
	}
}

// setAlarm sets it for when a Read next has something to return.
func (l *line) setAlarm() {
	switch {
	case len(l.chunks) > 0 && (l.deadline.IsZero() || l.chunks[0].due.Before(l.deadline)):
		l.alarm.Set(l.chunks[0].due)
	case !l.deadline.IsZero():
		l.alarm.Set(l.deadline)
	}
}

func (l *line) Read(p []byte) (n int, err error) {
	l.reading.Lock()
	defer l.reading.Unlock()
	err = net.ErrClosed
	l.alarm.Await(func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		switch now := time.Now(); {
		case l.closed:
		case len(l.chunks) > 0 && !now.Before(l.chunks[0].due):
			n, err = l.take(p)
		case !l.deadline.IsZero() && !now.Before(l.deadline):
			err = os.ErrDeadlineExceeded
		default:
			l.setAlarm()
			return false
		}
		return true
	})
	return n, err
}

// take reads from the first chunk. One with an error stays there for good.
func (l *line) take(p []byte) (int, error) {
	head := &l.chunks[0]
	n := copy(p, head.unread)
	if head.unread = head.unread[n:]; len(head.unread) > 0 {
		return n, nil
	}
	if head.err != nil {
		return n, head.err
	}
	pool.Put(head.buffer)
	l.chunks = slices.Delete(l.chunks, 0, 1)
	l.room.Signal()
	return n, nil
}

func (l *line) SetReadDeadline(t time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.deadline = t
	l.setAlarm()
	return nil
}

func (l *line) SetDeadline(t time.Time) error {
	if err := l.SetWriteDeadline(t); err != nil {
		return err
	}
	return l.SetReadDeadline(t)
}

// NetConn leads to the kernel's socket.
func (l *line) NetConn() net.Conn { return l.Conn }

func (l *line) Close() error {
	l.mu.Lock()
	l.closed = true
	l.room.Signal()
	l.mu.Unlock()
	l.alarm.Close()
	return l.Conn.Close()
}
