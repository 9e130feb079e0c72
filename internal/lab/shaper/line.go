package shaper

import (
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// chunkBytes is the most that one read takes from the socket: half a proof.
	chunkBytes = 64 << 10
	// chunksInFlight is the line's window. When it is full the socket's own
	// buffers fill, and the sender blocks. At 100 ms one way it allows 80 MB/s,
	// several times what a link carries.
	chunksInFlight = 128
)

var buffers = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// A chunk is the result of one read from the socket, on its way to the node.
type chunk struct {
	buffer *[chunkBytes]byte
	unread []byte
	err    error
	due    time.Time
}

// A line is a connection whose reads are delayed. Writes pass straight through:
// the other end's line delays them.
//
// Its work counts as the node's, so a reader sleeps on one timer, and wakes only when it can return.
type line struct {
	net.Conn
	reading sync.Mutex  // one Read at a time has the alarm
	alarm   *time.Timer // set under mu

	mu       sync.Mutex
	room     sync.Cond // among the chunks
	chunks   []chunk
	deadline time.Time
	closed   bool
}

func newLine(c net.Conn, arrival func(sent time.Time) time.Time) *line {
	l := &line{Conn: c, alarm: time.NewTimer(0)}
	l.room.L = &l.mu
	go l.fill(arrival)
	return l
}

// fill reads the socket promptly, so that the time of a read can stand for the
// time of sending.
func (l *line) fill(arrival func(time.Time) time.Time) {
	for {
		buffer := buffers.Get().(*[chunkBytes]byte)
		n, err := l.Conn.Read(buffer[:])
		if l.add(chunk{buffer, buffer[:n], err, arrival(time.Now())}); err != nil {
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
	case l.closed:
		l.alarm.Reset(0)
	case len(l.chunks) > 0 && (l.deadline.IsZero() || l.chunks[0].due.Before(l.deadline)):
		l.alarm.Reset(time.Until(l.chunks[0].due))
	case !l.deadline.IsZero():
		l.alarm.Reset(time.Until(l.deadline))
	default:
		l.alarm.Stop()
	}
}

func (l *line) Read(p []byte) (int, error) {
	l.reading.Lock()
	defer l.reading.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	for {
		switch now := time.Now(); {
		case l.closed:
			return 0, net.ErrClosed
		case len(l.chunks) > 0 && !now.Before(l.chunks[0].due):
			return l.take(p)
		case !l.deadline.IsZero() && !now.Before(l.deadline):
			return 0, os.ErrDeadlineExceeded
		}
		l.setAlarm()
		l.mu.Unlock()
		<-l.alarm.C
		l.mu.Lock()
	}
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
	buffers.Put(head.buffer)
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

func (l *line) Close() error {
	l.mu.Lock()
	l.closed = true
	l.setAlarm()
	l.room.Signal()
	l.mu.Unlock()
	return l.Conn.Close()
}
