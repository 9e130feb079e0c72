package wait

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"
)

// ErrStalled is why a Watch has ended its context.
var ErrStalled = fmt.Errorf("its bytes have stopped: %w", context.DeadlineExceeded)

// A Watch takes the place of a deadline for a transfer whose size can vary. It is safe for concurrent use.
//
// Invariant: a transfer goes on for as long as it keeps up the least rate, and ends once it has fallen behind that rate by its patience.
// Being ahead earns nothing. So silence or a drip ends it within the patience.
type Watch struct {
	patience       time.Duration
	leastBytesPerS int
	cancel         context.CancelCauseFunc
	timer          *time.Timer

	mu    sync.Mutex
	due   time.Time
	moved int // bytes that have yet to count
}

// WhileMoving returns a context that ends when a transfer stalls, or the Watch is stopped.
func WhileMoving(ctx context.Context, patience time.Duration, leastBytesPerS int) (context.Context, *Watch) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &Watch{
		patience: patience, leastBytesPerS: leastBytesPerS, cancel: cancel,
		due: time.Now().Add(patience), timer: time.AfterFunc(patience, func() { cancel(ErrStalled) }),
	}
}

// Moved counts some bytes of the transfer. Only a whole second's worth earns time.
func (w *Watch) Moved(bytes int) {
	w.mu.Lock()
	seconds := (w.moved + bytes) / w.leastBytesPerS
	w.moved = (w.moved + bytes) % w.leastBytesPerS
	w.mu.Unlock()
	if seconds > 0 {
		w.Excuse(time.Duration(seconds) * time.Second)
	}
}

// Excuse is for a time in which this end has kept the transfer waiting.
func (w *Watch) Excuse(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer.Stop() {
		left := min(time.Until(w.due)+d, w.patience)
		w.due = time.Now().Add(left)
		w.timer.Reset(left)
	}
}

// Stop must be called in the end.
func (w *Watch) Stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	w.cancel(nil)
}

// Counted returns a reader that tells of the bytes which are read from another, such as to Watch.Moved.
func Counted(from io.Reader, moved func(bytes int)) io.Reader { return counted{from, moved} }

type counted struct {
	from  io.Reader
	moved func(bytes int)
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.from.Read(p)
	c.moved(n)
	return n, err
}
