package mirror

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-chain/tidewater/client"
)

const largeBytes = 6 << 20

// sending returns upstreams that each send a start, and then so many zeros at a pace, in bytes a second.
func sending(start string, zeros int, paces map[string]int, order ...string) (u *upstreams, asked *atomic.Int64) {
	asked, u = new(atomic.Int64), newUpstreams(order, promauto.With(nil), slog.New(slog.DiscardHandler))
	u.http.Transport.(termsTransport).DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		near, far := net.Pipe()
		asked.Add(1)
		go func() {
			defer far.Close()
			_, err := far.Read(make([]byte, 4<<10))
			if err == nil {
				_, err = io.WriteString(far, start)
			}
			for left := zeros; left > 0 && err == nil; left -= paces[address] {
				_, err = far.Write(make([]byte, min(left, paces[address])))
				time.Sleep(time.Second)
			}
		}()
		return near, nil
	}
	u.http.Transport.(termsTransport).Proxy = nil
	return u, asked
}

func TestATransferEndsOnlyWhenItsBytesStopAndNoSlowUpstreamHoldsItUp(t *testing.T) {
	paces := map[string]int{"drips:1": 100, "crawls:1": 2 * leastBytesPerS, "slow:1": 100_000, "quick:1": largeBytes}
	for name, c := range map[string]struct {
		order    []string
		within   time.Duration
		requests int64
		fails    bool
	}{
		"a thin line":                {[]string{"slow:1"}, 65 * time.Second, 1, false},
		"a drip":                     {[]string{"drips:1"}, askPatience, 1, true},
		"a drip, and then another":   {[]string{"drips:1", "quick:1"}, askPatience + time.Second, 2, false},
		"just enough, and another":   {[]string{"crawls:1", "quick:1"}, askPatience + 2*time.Second, 2, false},
		"the first stays the faster": {[]string{"slow:1", "crawls:1"}, 65 * time.Second, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				u, asked := sending("HTTP/1.0 200 OK\r\n\r\n", largeBytes, paces, c.order...)
				began := time.Now()
				err := u.ask(t.Context(), small(func(ctx context.Context, node *client.Node) error {
					_, err := node.CommittedBatch(ctx, 1)
					return err
				}))
				if took := time.Since(began); (err != nil) != c.fails || took > c.within || asked.Load() != c.requests {
					t.Errorf("it took %v and %d requests: %v", took, asked.Load(), err)
				}
				time.Sleep(time.Minute) // for the senders to notice
			})
		})
	}
}
