package api

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/internal/wait"
)

const (
	// stallPatience keeps a passing doubt from sending every reader to another builder, which costs each a gap.
	stallPatience = 3 * time.Second
	// stallCheck is how often the streams of a ready builder, all together, ask its loop for a status.
	stallCheck = time.Second
)

// stalled fails if the builder is not ready, and has lately neither been ready nor covered anything. Its readers should then go to another.
func (s *Server) stalled(ctx context.Context) error {
	idle := time.Since(*s.Feed.working.Load())
	if idle < stallCheck {
		return nil
	}
	err := s.ready(ctx)
	if err == nil {
		s.Feed.working.Store(new(time.Now()))
	}
	if idle < stallPatience {
		return nil
	}
	return err
}

// watchForStalls returns a function that gives the context of streams. That ends with ctx, or once the builder is stalled, and there is then another.
// It checks aside, so that a busy loop holds up no event.
func (s *Server) watchForStalls(ctx context.Context) (serving func() context.Context) {
	var current atomic.Pointer[context.Context]
	renew := func() context.CancelFunc {
		next, end := context.WithCancel(ctx)
		current.Store(&next)
		return end
	}
	go func(end context.CancelFunc) {
		for wait.For(ctx, stallCheck) {
			if s.streams.Size() > 0 && s.stalled(ctx) != nil {
				last := end
				end = renew()
				last()
			}
		}
		end()
	}(renew())
	return func() context.Context { return *current.Load() }
}
