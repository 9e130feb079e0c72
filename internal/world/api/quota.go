package api

import (
	"fmt"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
)

// QuotaWindow is the time over which a quota is counted, so a client may send that much of it at once.
const QuotaWindow = 10 * time.Second

// A quota counts one client's items in a window, which begins with the first of them. Unlike
// a bucket of tokens, that is all told by the two numbers of a RateLimit header.
type quota struct {
	mu   sync.Mutex
	used int
	ends time.Time
}

// take counts items if the limit has room for them all, and returns the end of their window.
func (q *quota) take(now time.Time, items, limit int) (ends time.Time, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !now.Before(q.ends) {
		q.used, q.ends = 0, now.Add(QuotaWindow)
	}
	if ok = items <= limit-q.used; ok {
		q.used += items
	}
	return q.ends, ok
}

// settle gives back so many items of the window that ends then, and says how much is used now, and for how long.
func (q *quota) settle(now, ends time.Time, unused int) (used int, left time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !now.Before(q.ends) {
		return 0, QuotaWindow
	}
	if q.ends.Equal(ends) {
		q.used -= unused
	}
	return q.used, q.ends.Sub(now)
}

// limitOf returns a customer's items in a window, or 0 for no limit.
func (g *Gateway) limitOf(customer string) int {
	rate, own := g.Quotas[customer]
	if !own {
		rate = g.Quota
	}
	return int(math.Round(rate * QuotaWindow.Seconds()))
}

// withinQuota runs a submission if its client's quota has room, and tells the client what is left. What the relay has no room for costs nothing.
func (s *Server) withinQuota(reply http.Header, c *caller, items int, submit func() ([]core.Story, error)) (stories []core.Story, err error) {
	limit := s.Gateway.limitOf(c.customer)
	if limit == 0 {
		return submit()
	}
	q, now, unused := &s.accounts.of(c.address).quota, time.Now(), 0
	ends, ok := q.take(now, items, limit)
	switch {
	case items > limit:
		err = core.Reject(codeOversized, "your quota at this relay is %d items in %v, and this bundle has %d; fold them into several", limit, QuotaWindow, items)
	case !ok:
		refusal := core.Refuse(codeOverQuota, "your quota at this relay is %d items in %v; wait until it is renewed", limit, QuotaWindow)
		refusal.RetryAfter, err = (ends.Sub(now) + time.Millisecond - 1).Truncate(time.Millisecond), refusal
	default:
		if stories, err = submit(); err != nil {
			if problem := problemOf(err); problem.Refused() && problem.Conclusive() {
				unused = items
			}
		}
	}
	used, left := q.settle(time.Now(), ends, unused)
	reply.Set("RateLimit-Policy", fmt.Sprintf(`"items";q=%d;w=%.0f`, limit, QuotaWindow.Seconds()))
	reply.Set("RateLimit", fmt.Sprintf(`"items";r=%d;t=%.0f`, limit-used, math.Ceil(left.Seconds())))
	return stories, err
}
