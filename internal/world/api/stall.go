package api

import (
	"context"
	"net/http"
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
func (s *Server) stalled(r *http.Request) error {
	idle := time.Since(*s.Feed.working.Load())
	if idle < stallCheck {
		return nil
	}
	err := s.ready(r)
	if err == nil {
		s.Feed.working.Store(new(time.Now()))
	}
	if idle < stallPatience {
		return nil
	}
	return err
}

// untilStalled ends with a request, or once the builder is stalled. It checks aside, so that a busy loop holds up no event.
func (s *Server) untilStalled(r *http.Request) context.Context {
	ctx, cancel := context.WithCancel(r.Context())
	go func() {
		defer cancel()
		for wait.For(ctx, stallCheck) && s.stalled(r) == nil {
		}
	}()
	return ctx
}
