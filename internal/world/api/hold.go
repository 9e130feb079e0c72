package api

import (
	"context"
	"iter"
	"net/http"
	"strconv"
	"time"
)

// holdOf returns how long a client would rather wait than hear that an item is still pending: its `Prefer: wait`, as in RFC 7240.
func holdOf(r *http.Request) time.Duration {
	value, _ := preference(r, "wait")
	seconds, _ := strconv.ParseUint(value, 10, 16) // a preference that makes no sense is ignored, and one that is too large is the largest
	return min(time.Duration(seconds)*time.Second, maxWait)
}

// holdFor returns a context that ends with a request's hold, and gives the answer time to go after that.
func holdFor(w http.ResponseWriter, r *http.Request, hold time.Duration) (context.Context, context.CancelFunc) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(hold + writeTimeout)) // fails only if the client has gone
	return context.WithTimeout(r.Context(), hold)
}

// looks yields each time that a waiting client's items are worth another look: at the node's endings, and after a pause with none.
// It ends with ctx, or when the client loses its slot or the node stops. endings is s.Endings.Next from before the last look.
func (s *Server) looks(ctx context.Context, c *caller, endings <-chan struct{}, pause time.Duration) iter.Seq[context.Context] {
	return func(yield func(context.Context) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		slot := s.followers.Enter(c.source(), 1, s.counted("follower", cancel))
		defer slot.Leave()
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
				return
			case <-s.stopping:
				return
			case <-endings:
			case <-time.After(pause):
			}
			if endings = s.Endings.Next(); !yield(ctx) {
				return
			}
		}
	}
}
