// Package backbone is how builders talk among themselves: calls, each a request
// and a reply on a connection of its own, and the streams of the chain's engine.
// It names a builder by its index among the builders.
package backbone

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

const (
	// A caller can have a service hold all but the last byte of a request. So most take only maxRequestBytes,
	// which is ample. maxFileRequestBytes holds the names of all of a batch's segments.
	maxRequestBytes, maxFileRequestBytes = 64 << 10, 4 << 20
	// MaxCallsEach bounds one builder's calls to one service, of which all but one are waiting.
	MaxCallsEach = 6
	// stallTimeout ends a call on which no byte moves. A slow call is not a stalled one.
	stallTimeout = 5 * time.Second
	// Patience is ample for any small reply. A large one has as long as it keeps up leastBytesPerS, so that forty can share 5 Mbit/s.
	Patience       = 10 * time.Second
	leastBytesPerS = 16 << 10
)

var errBusy = errors.New("the caller has had its share")

// ErrRefused is a builder's answer that it won't serve a request.
var ErrRefused = errors.New("refused")

// A frame is a status, a big-endian uint32 length, and that many bytes.
const (
	statusOK      = 0
	statusRefused = 1 // the bytes say why
)

// Host makes authenticated connections between builders. A p2p.Host is one.
type Host interface {
	Open(ctx context.Context, peer genesis.Node, service string) (net.Conn, error)
	Handle(service string, handler func(peer genesis.Node, c net.Conn))
}

// Backbone is one builder's way to the others.
type Backbone struct {
	host     Host
	first    genesis.Node // builder 0
	builders int
	self     int
	share    atomic.Int64 // of a service, for each builder, in bytes a second
}

// New returns the backbone of the builder that is node self.
func New(g *genesis.Genesis, self genesis.Node, host Host) *Backbone {
	b := &Backbone{host: host, first: len(g.Relays), builders: len(g.Builders), self: self - len(g.Relays)}
	b.Rate(g)
	return b
}

// Rate sizes every budget for a rating.
func (b *Backbone) Rate(g *genesis.Genesis) {
	b.share.Store(int64(chain.ForRating(g, serviceBytesPerS) / b.builders))
}

// Self returns this builder's index.
func (b *Backbone) Self() int { return b.self }

// Others returns the other builders, beginning with the one after this, so
// that builders that ask in this order do not all ask the same one first.
func (b *Backbone) Others() []int {
	others := make([]int, b.builders-1)
	for i := range others {
		others[i] = (b.self + 1 + i) % b.builders
	}
	return others
}

// Open opens a stream to a builder's service.
func (b *Backbone) Open(ctx context.Context, to int, service string) (net.Conn, error) {
	return b.host.Open(ctx, b.first+to, service)
}

// HandleStreams takes the streams of a service, and closes each when handle returns.
func (b *Backbone) HandleStreams(service string, handle func(from int, stream net.Conn)) {
	b.host.Handle(service, func(peer genesis.Node, c net.Conn) {
		defer c.Close()
		handle(peer-b.first, c)
	})
}

// Handle answers the calls to a service: each builder's one at a time, and within its Budget.
func (b *Backbone) Handle(service string, answer func(from int, request []byte) ([]byte, error)) {
	b.HandleLarge(service, maxRequestBytes, answer)
}

// HandleLarge is Handle for requests of up to limit bytes.
func (b *Backbone) HandleLarge(service string, limit int, answer func(from int, request []byte) ([]byte, error)) {
	b.handle(service, limit, func(from int, request []byte) (File, error) {
		reply, err := answer(from, request)
		return InMemory(reply), err
	})
}

// A File is a reply that need not be in memory while the caller takes its time over it.
type File interface {
	io.ReadCloser
	Size() int64
}

// InMemory returns a File of some bytes.
func InMemory(reply []byte) File { return inMemory{bytes.NewReader(reply)} }

type inMemory struct{ *bytes.Reader }

func (inMemory) Close() error { return nil }

// HandleFiles is Handle for large replies, which it closes.
func (b *Backbone) HandleFiles(service string, answer func(from int, request []byte) (File, error)) {
	b.handle(service, maxFileRequestBytes, answer)
}

func (b *Backbone) handle(service string, limit int, answer func(from int, request []byte) (File, error)) {
	budgets, callers := b.Budgets(), make([]caller, b.builders)
	for i := range callers {
		callers[i].turn, callers[i].budget = make(chan struct{}, 1), &budgets[i]
	}
	b.HandleStreams(service, func(from int, stream net.Conn) {
		callers[from].take(stream, limit, func(request []byte) (File, error) { return answer(from, request) })
	})
}

// Answer serves one call of a node that is no builder, and closes the stream. Something else must bound such calls.
func (b *Backbone) Answer(stream net.Conn, answer func(request []byte) ([]byte, error)) {
	defer stream.Close()
	stranger := caller{turn: make(chan struct{}, 1), budget: &Budget{bytesPerS: &b.share}}
	stranger.take(stream, maxRequestBytes, func(request []byte) (File, error) {
		reply, err := answer(request)
		return InMemory(reply), err
	})
}

// caller is one builder's use of one service.
type caller struct {
	calls  atomic.Int32
	turn   chan struct{}
	budget *Budget
}

func (c *caller) take(stream net.Conn, limit int, answer func(request []byte) (File, error)) {
	if conn := (watched{stream}); c.serve(conn, limit, answer) == nil {
		_, _ = conn.Read(make([]byte, 1)) // closing before the caller does could cut the reply short
	}
}

func (c *caller) serve(conn watched, limit int, answer func(request []byte) (File, error)) error {
	defer c.calls.Add(-1)
	if c.calls.Add(1) > MaxCallsEach {
		return errBusy
	}
	patience := time.Now().Add(stallTimeout) // the caller's
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-time.After(stallTimeout):
		return errBusy
	}
	owed := c.budget.Charge(0)
	if owed > time.Until(patience) {
		return errBusy
	}
	time.Sleep(owed)
	request, err := readFrame(conn, limit)
	if c.budget.Charge(callBytes + CheckedWeight*len(request)); err != nil {
		return err
	}
	status := byte(statusOK)
	reply, err := answer(request)
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		err = failed.Err // another operator has no need of this one's paths
	}
	if err != nil {
		status, reply = statusRefused, InMemory([]byte(err.Error()))
	}
	defer reply.Close()
	c.budget.Charge(int(reply.Size()))
	return writeFrame(conn, status, reply)
}

// Call sends a request to a builder's service, and returns a reply of at most limit bytes.
// A reply can drip for ever without stalling, so it gives up on one that has fallen behind the least rate by Patience, unless ctx has a deadline of its own.
func (b *Backbone) Call(ctx context.Context, to int, service string, request []byte, limit int) ([]byte, error) {
	reply, err := b.CallWatched(ctx, to, service, request, limit, func(_, _ int) {})
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// CallWatched is Call, and tells of the reply's bytes as they arrive, and of its whole size. If the reply breaks off, it returns the start with the error.
func (b *Backbone) CallWatched(ctx context.Context, to int, service string, request []byte, limit int, arrived func(bytes, size int)) (reply []byte, err error) {
	moving, watch := wait.WhileMoving(ctx, Patience, leastBytesPerS)
	defer watch.Stop()
	if _, bounded := ctx.Deadline(); !bounded {
		ctx = moving
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s at builder %d: %w", service, to, err)
		}
	}()
	opening, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	stream, err := b.Open(opening, to, service)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	c := watched{stream}
	if err := writeFrame(c, statusOK, InMemory(request)); err != nil {
		return nil, err
	}
	return watchFrame(c, limit, func(bytes, size int) {
		watch.Moved(bytes)
		arrived(bytes, size)
	})
}

func writeFrame(w io.Writer, status byte, payload File) error {
	const pieceBytes = 64 << 10 // each piece renews the stall timeout
	if _, err := w.Write(binary.BigEndian.AppendUint32([]byte{status}, uint32(payload.Size()))); err != nil {
		return err
	}
	_, err := io.CopyBuffer(w, io.LimitReader(payload, payload.Size()), make([]byte, min(pieceBytes, payload.Size()+1)))
	return err
}

func readFrame(r io.Reader, limit int) ([]byte, error) {
	return watchFrame(r, limit, func(_, _ int) {})
}

func watchFrame(r io.Reader, limit int, arrived func(bytes, size int)) ([]byte, error) {
	var header [5]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[1:]))
	if size > limit {
		return nil, fmt.Errorf("%d bytes, at most %d", size, limit)
	}
	// It grows as the bytes come, so that a length alone takes no memory.
	var payload []byte
	for len(payload) < size {
		had := len(payload)
		payload = append(payload, make([]byte, min(size-had, max(7*had, 1<<20)))...)
		n, err := io.ReadFull(wait.Counted(r, func(bytes int) { arrived(bytes, size) }), payload[had:])
		if err != nil && header[0] != statusOK {
			return nil, err
		} else if err != nil {
			return payload[:had+n], err
		}
	}
	if header[0] != statusOK {
		return nil, fmt.Errorf("%w: %.200q", ErrRefused, payload)
	}
	return payload, nil
}

// watched is a connection on which each read and write has stallTimeout.
type watched struct{ conn net.Conn }

func (w watched) Read(p []byte) (int, error) {
	if err := w.conn.SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return w.conn.Read(p)
}

func (w watched) Write(p []byte) (int, error) {
	if err := w.conn.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return w.conn.Write(p)
}
