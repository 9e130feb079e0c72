package validator

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/wait"
)

const (
	// One answer may break off for its sender's own reasons. So many in a row, each beside another's, show a thin line.
	crowdedBreaks = 2
	// firstYield has room for another's answer that is cut off at holdOut, and is then sent again at length.
	firstYield = 4 * holdOut
	// maxYieldDoublings makes that 48 minutes, in which 60 MB come at the least useful rate.
	maxYieldDoublings = 4
)

// line is this builder's own, on which batches that are sent at once can each be too slow to be waited for.
// A builder whose answers keep breaking off beside another's yields: it is asked only while no other is sending.
//
// Invariant: each yields for twice as long as the last time, so on a thin line one sender is in the end left alone for long enough.
// One whose answers don't break off never yields, so a liar that sends for hours can't keep it from being asked.
type line struct {
	mu      sync.Mutex
	senders map[int]*sender
	turn    chan struct{} // for the calls to those that yield, in order
}

type sender struct {
	arriving int // its answers that have begun
	breaks   int // since its last whole batch
	yielding context.Context
	resume   context.CancelFunc
	until    *time.Timer
}

// A transfer is one call for a batch.
type transfer struct {
	line    *line
	from    *sender
	hasTurn bool
	bytes   int
	crowded bool
}

// begin returns once a builder may be asked for a batch, or ctx has ended.
func (l *line) begin(ctx context.Context, builder int) *transfer {
	l.mu.Lock()
	if l.senders == nil {
		l.senders, l.turn = make(map[int]*sender), make(chan struct{}, 1)
	}
	if l.senders[builder] == nil {
		l.senders[builder] = new(sender)
	}
	t := &transfer{line: l, from: l.senders[builder]}
	yielding := t.from.yielding
	l.mu.Unlock()
	if yielding == nil || yielding.Err() != nil {
		return t
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(yielding, cancel)()
	select {
	case l.turn <- struct{}{}:
		t.hasTurn = true
	case <-ctx.Done():
	}
	for t.besideAnother() && wait.For(ctx, retryPause) {
	}
	return t
}

func (t *transfer) besideAnother() bool {
	t.line.mu.Lock()
	defer t.line.mu.Unlock()
	for _, s := range t.line.senders {
		if s != t.from && s.arriving > 0 {
			return true
		}
	}
	return false
}

func (t *transfer) arrived(bytes int) {
	if t.bytes == 0 && bytes > 0 {
		t.line.mu.Lock()
		t.from.arriving++
		t.line.mu.Unlock()
	}
	t.bytes += bytes
	t.crowded = t.crowded || t.bytes > 0 && t.besideAnother()
}

// end is told whether a batch came whole, or broke off while it was still wanted, or neither.
func (t *transfer) end(whole, broke bool) {
	t.line.mu.Lock()
	defer t.line.mu.Unlock()
	s := t.from
	if t.bytes > 0 {
		s.arriving--
	}
	if t.hasTurn {
		<-t.line.turn
	}
	if whole {
		s.forgive()
	} else if broke && t.crowded {
		if s.breaks++; s.breaks >= crowdedBreaks {
			s.yield(firstYield << min(s.breaks-crowdedBreaks, maxYieldDoublings))
		}
	}
}

// yield also holds the calls that are waiting already.
func (s *sender) yield(d time.Duration) {
	if s.until != nil && s.until.Stop() {
		s.until.Reset(d)
		return
	}
	s.yielding, s.resume = context.WithCancel(context.Background())
	s.until = time.AfterFunc(d, s.resume)
}

func (s *sender) forgive() {
	if s.breaks = 0; s.until != nil {
		s.until.Stop()
		s.resume()
	}
}

// hear has some builders yield no longer.
func (l *line) hear(builders []int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, builder := range builders {
		if s := l.senders[builder]; s != nil {
			s.forgive()
		}
	}
}
