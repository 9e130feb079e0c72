package deposit

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

const (
	// redialPause spares a relay that is down a dial for each block.
	redialPause = time.Second
	// streamBytesPerS is the least that a stream must carry: a hundred such share 5 Mbit/s. One that is this slow holds up only its own relay.
	streamBytesPerS = chunkBytes / 5
	// chunkBytes are written at a time. Each shows that the stream moves, and is a place to rest.
	chunkBytes = 32 << 10
)

var errNoStream = errors.New("the relay is away")

// A holder is a relay of the group. Whoever has its turn may write to its stream.
type holder struct {
	relay    genesis.Node
	turn     chan struct{}
	fetching chan struct{} // holds a token while a piece is asked for. A request can't be taken back, so those that nobody needs must not queue up at a slow relay.
	stream   *stream
	failedAt atomic.Pointer[time.Time]
	took     atomic.Int64 // how long it has lately taken to keep a piece, as a time.Duration
	missed   atomic.Bool  // it failed to take the last new piece
	owed     atomic.Bool  // it has failed to take one since its last round of mending began
	failed   atomic.Bool  // it failed to take the last piece that it was offered, new or old
	load
}

// A stream has any number of requests on their way, which its relay answers in order. So a round trip does not bound how many batches it takes a second.
//
// Invariant: it ends only when it breaks, or the oldest request that awaits its answer has stalled.
type stream struct {
	net.Conn
	broken, answered atomic.Bool

	// These are for whoever has the turn.
	last     chan struct{} // closed once every request so far has ended
	anyStart bool          // its relay may have the start of a piece, from an earlier stream
}

// An errand is a request, and what hears of the bytes of its piece or of its answer's.
type errand struct {
	frame
	moved func(bytes int)
}

// exchange returns a relay's answer, which has not come if that fails. ctx ends only the wait for the stream.
func (d *Dealer) exchange(ctx context.Context, h *holder, request frame) frame {
	return d.post(ctx, h, errand{request, func(int) {}})()
}

// post is exchange, and returns once the request has left. An answer that breaks off has the start of its piece.
func (d *Dealer) post(ctx context.Context, h *holder, e errand) (answer func() frame) {
	first := d.send(ctx, h, e)
	return func() frame {
		answer, err := first()
		if err != nil && !errors.Is(err, errNoStream) && len(answer.piece) == 0 { // the stream may have been of the relay's last life
			answer, _ = d.send(ctx, h, e)()
		}
		return answer
	}
}

func (d *Dealer) send(ctx context.Context, h *holder, e errand) (answer func() (frame, error)) {
	away := func() (frame, error) { return frame{}, errNoStream }
	select {
	case h.turn <- struct{}{}:
		defer func() { <-h.turn }()
	case <-ctx.Done():
		return away
	}
	if ctx.Err() != nil || !d.connect(h) {
		return away
	}
	if s := h.stream; s.anyStart && len(e.piece) > chunkBytes && e.part != amendmentPart {
		start, err := d.ask(h, errand{frame{part: startPart}, func(int) {}})()
		if err != nil {
			return func() (frame, error) { return frame{}, err }
		}
		if 0 < start.height && start.height < uint64(len(e.piece)) && bytes.Equal(start.piece, digest(e.piece[:start.height])) {
			e.from, e.piece = int(start.height), e.piece[start.height:]
			e.moved(e.from)
		}
		s.anyStart = start.height > 0 && e.from == 0
	}
	return d.ask(h, e)
}

// connect reports whether a holder has a stream.
func (d *Dealer) connect(h *holder) bool {
	if h.stream != nil && !h.stream.broken.Load() {
		return true
	}
	if failed := h.failedAt.Load(); failed != nil && time.Since(*failed) < redialPause {
		return false
	}
	ctx, cancel := context.WithTimeout(d.life, patience)
	defer cancel()
	c, err := d.host.Open(ctx, h.relay, Service)
	if err != nil {
		h.failedAt.Store(new(time.Now()))
		return false
	}
	h.stream = &stream{Conn: c, last: make(chan struct{}), anyStart: true}
	close(h.stream.last)
	return true
}

// ask writes a request to a holder's stream, and hangs up if that or the answer fails.
func (d *Dealer) ask(h *holder, e errand) (answer func() (frame, error)) {
	s, before, written, ended := h.stream, h.stream.last, make(chan struct{}), make(chan struct{})
	s.last = ended
	var oldest atomic.Pointer[wait.Watch] // from when the requests before it have ended
	var reply frame
	var failure error
	d.exchanges.Go(func() {
		defer close(ended)
		<-before
		ctx, watch := wait.WhileMoving(d.life, patience, streamBytesPerS)
		defer watch.Stop()
		defer context.AfterFunc(ctx, func() { h.hangUp(s, true) })()
		oldest.Store(watch)
		if reply, failure = s.read(e, watch); failure != nil {
			h.hangUp(s, false)
		} else if !s.answered.Swap(true) {
			d.unchecked.Store(true)
		}
		<-written // a liar may answer first
	})
	if h.write(d.life, e, &oldest) != nil {
		h.hangUp(s, false)
	}
	close(written)
	return func() (frame, error) { <-ended; return reply, failure }
}

func (s *stream) read(e errand, watch *wait.Watch) (frame, error) {
	if !e.wanted || len(e.piece) > 0 {
		return readFrame(s, sealBytes)
	}
	most := maxPiece
	if e.part%stagedPart > 0 && e.part < adoptPart {
		most = partBytes
	}
	return readFrame(wait.Counted(wait.Counted(s, watch.Moved), e.moved), int64(most-e.from))
}

func (h *holder) write(ctx context.Context, e errand, oldest *atomic.Pointer[wait.Watch]) error {
	if _, err := h.stream.Write(e.header()); err != nil {
		return err
	}
	for chunk := range slices.Chunk(e.piece, chunkBytes) {
		for len(e.piece) > chunkBytes && h.rests() && wait.For(ctx, raceStep/2) {
			if watch := oldest.Load(); watch != nil {
				watch.Excuse(raceStep / 2)
			}
		}
		if _, err := h.stream.Write(chunk); err != nil {
			return err
		}
		if watch := oldest.Load(); watch != nil {
			watch.Moved(len(chunk))
		}
		h.written.Add(int64(len(chunk)))
		e.moved(len(chunk))
	}
	return nil
}

// hangUp lets the next request dial at once only if the stream has worked, and has broken without keeping anybody waiting.
func (h *holder) hangUp(s *stream, stalled bool) {
	if !s.broken.Load() && (stalled || !s.answered.Load()) {
		h.failedAt.Store(new(time.Now()))
	}
	s.broken.Store(true)
	_ = s.Close()
}
