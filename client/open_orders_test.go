//go:build sweeps

package client

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

// The node keeps every batch, and answers 4,000 questions a second, as a real one on a few cores does.
func TestTwoMinutesBeforeTheirDeadlineAreEnoughForOrdersOfAWeekAgo(t *testing.T) {
	const orders, perQuestion, left = 150, time.Second / 4000, 135 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c, records, busy := chainOf(4, 0, 0), t.TempDir(), make(chan struct{}, 1)
		payments := make([]Payment, orders)
		for i := range payments {
			payments[i] = Payment{Records: records, Order: c.order(t, 7*day).Order}
		}
		time.Sleep(7*day - left)
		w := c.payer(transport(func(req *http.Request) (*http.Response, error) {
			if req.URL.Path != "/v1/fates" {
				return c.RoundTrip(req)
			}
			asked, _ := io.ReadAll(req.Body)
			busy <- struct{}{}
			time.Sleep(time.Duration(bytes.Count(asked, []byte("{"))) * perQuestion)
			<-busy
			c.mu.Lock()
			defer c.mu.Unlock()
			req.Body = io.NopCloser(bytes.NewReader(asked))
			return tellingAll(req, time.Now().Add(-3*time.Second), func(id item.ID, expiry time.Time) State {
				if state := c.state(id, expiry); state != StatePruned {
					return state
				}
				return StateNever
			})
		}))
		var payers sync.WaitGroup
		for _, p := range payments {
			payers.Go(func() { _, _ = w.pay(within(t, left), p, unsynced) })
		}
		payers.Wait()
		time.Sleep(time.Minute) // until the node has answered its last questions
		knownbug.Expect(t, 2196, len(c.taken) < orders, "by their deadline, %d of %d orders have been sent", len(c.taken), orders)
	})
}
