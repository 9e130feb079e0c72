package shaper

import (
	"net"
	"os"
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
type line struct {
	net.Conn
	chunks chan chunk
	closed chan struct{}
	close  func() error

	reading sync.Mutex
	head    chunk // taken from chunks, and not yet read to its end

	mu       sync.Mutex
	deadline time.Time
	moved    chan struct{} // wakes a blocked Read when the deadline changes
}

func newLine(c net.Conn, arrival func(sent time.Time) time.Time) *line {
	l := &line{
		Conn:   c,
		chunks: make(chan chunk, chunksInFlight),
		closed: make(chan struct{}),
		moved:  make(chan struct{}, 1),
	}
	l.close = sync.OnceValue(func() error {
		close(l.closed)
		return c.Close()
	})
	go l.fill(arrival)
	return l
}

// fill reads the socket promptly, so that the time of a read can stand for the
// time of sending.
func (l *line) fill(arrival func(time.Time) time.Time) {
	for {
		buffer := buffers.Get().(*[chunkBytes]byte)
		n, err := l.Conn.Read(buffer[:])
		select {
		case l.chunks <- chunk{buffer, buffer[:n], err, arrival(time.Now())}:
		case <-l.closed:
			return
		}
		if err != nil {
			return
		}
	}
}

func (l *line) Read(p []byte) (int, error) {
	l.reading.Lock()
	defer l.reading.Unlock()
	for l.head.buffer == nil || time.Until(l.head.due) > 0 {
		if err := l.wait(); err != nil {
			return 0, err
		}
	}
	n := copy(p, l.head.unread)
	l.head.unread = l.head.unread[n:]
	if len(l.head.unread) > 0 {
		return n, nil
	}
	if l.head.err != nil {
		return n, l.head.err
	}
	buffers.Put(l.head.buffer)
	l.head = chunk{}
	return n, nil
}

// wait blocks until there is a head, the head is due, or the deadline moves.
func (l *line) wait() error {
	var next <-chan chunk
	var due, expired <-chan time.Time
	if l.head.buffer == nil {
		next = l.chunks
	} else {
		due = time.After(time.Until(l.head.due))
	}
	l.mu.Lock()
	if !l.deadline.IsZero() {
		expired = time.After(time.Until(l.deadline))
	}
	l.mu.Unlock()

	select {
	case l.head = <-next:
	case <-due:
	case <-l.moved:
	case <-expired:
		return os.ErrDeadlineExceeded
	case <-l.closed:
		return net.ErrClosed
	}
	return nil
}

func (l *line) SetReadDeadline(t time.Time) error {
	l.mu.Lock()
	l.deadline = t
	l.mu.Unlock()
	select {
	case l.moved <- struct{}{}:
	default:
	}
	return nil
}

func (l *line) SetDeadline(t time.Time) error {
	if err := l.SetWriteDeadline(t); err != nil {
		return err
	}
	return l.SetReadDeadline(t)
}

func (l *line) Close() error { return l.close() }
