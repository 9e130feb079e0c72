//go:build !realtime

package node

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestAnItemThatExpiresTooLateIsRejectedAtTheFirstTry(t *testing.T) {
	for _, interval := range []time.Duration{0, 2 * time.Second} {
		t.Run(fmt.Sprint("blocks ", interval, " apart"), func(t *testing.T) {
			w := networkOf(t, fixture.NewChain(2, 4, interval))
			relay, _ := w.start(0, vfs.NewMem())
			for n := 1; n < w.Genesis.Nodes(); n++ {
				w.start(n, vfs.NewMem())
			}
			w.submit(relay)
			time.Sleep(5 * time.Second)
			var slowest time.Duration
			for nonce := range 10 {
				it := w.Body(nonce).Decode()
				it.Expiry = item.TimeOf(time.Now().Add(130 * time.Second))
				body, began := fixture.Must(it.Encode()), time.Now()
				_, err := relay.Submit(t.Context(), body, w.Part(body).Proof)
				if problem, ok := errors.AsType[*client.Problem](err); !ok || string(problem.Code) != string(core.CodeExpiresLate) {
					t.Errorf("item %d got %v", nonce, err)
				}
				slowest = max(slowest, time.Since(began))
				time.Sleep(170 * time.Millisecond)
			}
			t.Logf("the slowest answer took %v", slowest)
		})
	}
}
