package p2p

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

const (
	// prefixBytes is a frame's big-endian length, which the message follows.
	prefixBytes = 4

	// writeTimeout ends a link to a host that has vanished. It is a
	// backstop: the protocol notices a silent peer within a few ticks.
	writeTimeout = 30 * time.Second
)

// Why a link went down, other than a failed connection or [wire.ErrMalformed].
var (
	// ErrBacklog means that the peer does not read what it is sent.
	ErrBacklog = errors.New("send queue is full")

	errHungUp   = errors.New("hung up")
	errReplaced = errors.New("replaced by a newer connection")
)

// Link is one connection with a peer. A message that is meant for it never
// goes out on a later link with that peer, which would not know its context.
type Link struct {
	conn    *conn
	decoder *wire.Decoder
	traffic *Traffic
	since   time.Time
	quota   *ReadQuota    // the peer's
	passed  func(Passage) // or nil
	untuned func(error)   // is told what the kernel refused
	counted int           // of the bytes read from the socket: those that were messages', or have been charged as framing

	ctx    context.Context
	cancel context.CancelCauseFunc
	ended  chan struct{} // closed once Down is delivered
	wake   chan struct{} // the queue is not empty

	// These belong to the writer.
	wrote     func(genesis.Node, wire.Message) // or nil
	spacing   *spacing                         // the peer's, or nil for none
	early     *wire.Proof
	earlyDue  <-chan time.Time
	warmth    warmth
	freshness *Freshness // or nil

	queue sendQueue
}

func newLink(ctx context.Context, c *conn, decoder *wire.Decoder, traffic *Traffic) *Link {
	l := &Link{conn: c, decoder: decoder, traffic: traffic, since: time.Now(), counted: c.socket.read, ended: make(chan struct{}), wake: make(chan struct{}, 1)}
	l.warmth.every = FillerEvery(c.socket.roundTrip)
	if c.socket.roundTrip >= nearRoundTrip && c.socket.untuned == nil {
		l.freshness = new(Freshness)
	}
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	return l
}

// Version returns the version of the protocol that the two ends agreed on.
func (l *Link) Version() int { return int(l.conn.version) }

// Hangup ends the link and discards what is unsent. A [Down] follows.
func (l *Link) Hangup() { l.cancel(errHungUp) }

// Send queues a message, which must not change afterwards. It never blocks and
// skips nothing but a proof that comes too soon after others (see passes): if the
// queue is full, the link goes down. A [Bulk] message may be overtaken by others.
func (l *Link) Send(m wire.Message) {
	if l.ctx.Err() != nil {
		return
	}
	l.quota.Sent(m.Kind())
	if err := l.queue.push(m); err != nil {
		l.cancel(err)
		return
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// run reports the link's whole life to deliver.
func (l *Link) run(deliver func(Event)) {
	defer close(l.ended)
	var helpers sync.WaitGroup
	helpers.Go(func() { l.cancel(l.write()) })
	helpers.Go(func() {
		<-l.ctx.Done()
		l.conn.close()
	})
	deliver(Event{Kind: Up, Peer: l.conn.peer, Link: l})
	for l.ctx.Err() == nil {
		m, err := l.read()
		if err != nil {
			l.cancel(err)
			break
		}
		if m != nil {
			deliver(Event{Kind: Received, Peer: l.conn.peer, Link: l, Message: m})
		}
	}
	helpers.Wait()
	deliver(Event{Kind: Down, Peer: l.conn.peer, Link: l, Err: context.Cause(l.ctx)})
}

// read returns no message for a filler, which the peer's quota pays for all the same.
func (l *Link) read() (wire.Message, error) {
	passage := Passage{Peer: l.conn.peer, In: true, Began: time.Now()}
	var prefix [prefixBytes]byte
	if _, err := io.ReadFull(charged{l}, prefix[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(prefix[:])
	if limit := l.decoder.MaxSize(); size == 0 || uint64(size) > uint64(limit) {
		return nil, fmt.Errorf("%w: %d bytes, want 1 to %d", wire.ErrMalformed, size, limit)
	}
	kind := prefix[:1]
	if _, err := io.ReadFull(charged{l}, kind); err != nil {
		return nil, err
	}
	if early := l.quota.Take(time.Now(), wire.Kind(kind[0]), int(size)); early > 0 && !l.spacing.isLifted() {
		if passage.Held = early; !wait.For(l.ctx, early) {
			return nil, context.Cause(l.ctx)
		}
	}
	if size == 1 && wire.Kind(kind[0]) == fillerKind {
		return nil, nil
	}
	frame := pool.Get(int(size))
	defer pool.Put(frame)
	if _, err := io.ReadFull(charged{l}, frame[copy(frame, kind):]); err != nil {
		return nil, err
	}
	passage.Ended = time.Now()
	m, err := l.decoder.Decode(frame)
	if err != nil {
		return nil, err
	}
	l.traffic.In.count(m)
	l.tell(passage, m)
	return m, nil
}

// charged reads a link's stream, and has the peer's quota pay for what TLS adds to it. The peer
// chooses that: records of one byte, or with padding, cost many times what they hold.
type charged struct{ *Link }

func (l charged) Read(p []byte) (int, error) {
	n, err := l.conn.stream.Read(p)
	l.counted += n
	for l.conn.socket.read-l.counted >= 2*readAheadBytes { // TLS may have read up to half of that ahead
		l.counted += readAheadBytes
		if early := l.quota.TakeFraming(time.Now(), readAheadBytes); early > 0 && !wait.For(l.ctx, early) {
			return n, context.Cause(l.ctx)
		}
	}
	return n, err
}

func (l *Link) write() error {
	for {
		select {
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		case <-l.wake:
		case <-l.warmth.due:
			if err := l.writeFiller(); err != nil {
				return err
			}
		case <-l.earlyDue:
			l.requeueEarly()
		}
		for run, size := l.queue.take(); size > 0; run, size = l.queue.take() {
			if err := l.writeRun(run, size); err != nil {
				return err
			}
			select { // a backlog of bulk must not keep a proof whose time has come
			case <-l.earlyDue:
				l.requeueEarly()
			default:
			}
		}
	}
}

// requeueEarly puts the proof that has waited ahead of any newer offer.
func (l *Link) requeueEarly() {
	l.queue.putBack(l.early)
	l.early, l.earlyDue = nil, nil
}

func (l *Link) writeRun(run []queued, size int) error {
	buf := pool.Get(size)[:0]
	defer pool.Put(buf)
	defer clear(run) // the queue's array outlives the run, and must not keep its bodies
	written, proves := run[:0], false
	for _, q := range run {
		if !l.passes(q.message) {
			continue
		}
		written = append(written, q)
		proves = proves || q.message.Kind() == wire.KindProof
		start := len(buf)
		buf = wire.Append(buf[:start+prefixBytes], q.message)
		binary.BigEndian.PutUint32(buf[start:], uint32(len(buf)-start-prefixBytes))
		l.traffic.Out.count(q.message)
	}
	passage := Passage{Peer: l.conn.peer, Began: time.Now()}
	err := l.writeBytes(buf)
	passage.Ended = time.Now()
	if err == nil {
		for _, q := range written {
			if l.wrote != nil {
				l.wrote(l.conn.peer, q.message)
			}
			l.tell(passage, q.message)
		}
	}
	if proves && l.spacing != nil {
		l.spacing.left(time.Now())
	}
	l.queue.done(size)
	return err
}

func (l *Link) writeBytes(frames []byte) error {
	if err := l.freshness.Before(l.conn.socket.raw, len(frames)); err != nil {
		l.untuned(err)
	}
	_ = l.conn.stream.SetWriteDeadline(time.Now().Add(writeTimeout)) // fails only if the write will
	_, err := l.conn.stream.Write(frames)
	l.warmth.wrote(len(frames))
	return err
}

// Column returns what the peer showed in its hello.
func (l *Link) Column() wire.Column { return l.conn.column }
