package client

import (
	"context"
	"sync"
	"time"
)

// roundGap is the least time between two rounds of one kind. A lone caller never waits for it, and any number cost a node ten requests a second.
const roundGap = 100 * time.Millisecond

// rounds does the work of concurrent callers together. Rounds may overlap, so a slow one holds up no later caller. The zero value is ready.
type rounds[Q, A any] struct {
	mu   sync.Mutex
	open *sharedRound[Q, A] // or nil
	due  time.Time          // of the next round
}

type sharedRound[Q, A any] struct {
	asked   []Q
	answers []A
	callers int // that still wait
	done    chan struct{}
	cancel  context.CancelFunc
}

// join returns the answer to q, unless ctx ends first. The round's first caller supplies run, whose context ends once all have left.
func (r *rounds[Q, A]) join(ctx context.Context, q Q, run func(context.Context, []Q) []A) (answer A, _ error) {
	if ctx.Err() != nil {
		return answer, ctx.Err()
	}
	r.mu.Lock()
	if r.open == nil {
		r.open = r.begin(run)
	}
	s, place := r.open, len(r.open.asked)
	s.asked, s.callers = append(s.asked, q), s.callers+1
	r.mu.Unlock()
	defer r.leave(s)
	select {
	case <-s.done:
		return s.answers[place], nil
	case <-ctx.Done():
		return answer, ctx.Err()
	}
}

func (r *rounds[Q, A]) begin(run func(context.Context, []Q) []A) *sharedRound[Q, A] {
	ctx, cancel := context.WithCancel(context.Background())
	s := &sharedRound[Q, A]{done: make(chan struct{}), cancel: cancel}
	time.AfterFunc(time.Until(r.due), func() {
		r.mu.Lock()
		wanted := r.open == s
		if wanted {
			r.open, r.due = nil, time.Now().Add(roundGap)
		}
		r.mu.Unlock()
		if wanted {
			s.answers = run(ctx, s.asked)
			close(s.done)
		}
	})
	return s
}

func (r *rounds[Q, A]) leave(s *sharedRound[Q, A]) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.callers--; s.callers == 0 {
		if s.cancel(); r.open == s {
			r.open = nil
		}
	}
}
