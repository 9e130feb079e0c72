//go:build !realtime

package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestARelayRejectsAnExpiredItemAsSoonAsItIsReady(t *testing.T) {
	w := networkOf(t, fixture.NewChain(3, 4, 2*time.Second))
	for n := 1; n < w.Genesis.Nodes(); n++ {
		w.start(n, vfs.NewMem())
	}
	relay, stop := w.start(0, vfs.NewMem())
	w.awaitHeight(relay, 2)
	for life := range 3 {
		stop()
		time.Sleep(time.Duration(life) * 330 * time.Millisecond) // so that it starts at another point of the builders' rounds
		relay, stop = w.start(0, w.wipe(0))
		w.awaitStatus("readiness", relay, func(s client.Status) bool { return s.Ready })
		it := w.Body(life).Decode()
		it.Expiry = item.TimeOf(time.Now())
		body := fixture.Must(it.Encode())
		_, err := relay.Submit(t.Context(), body, w.Part(body).Proof)
		if problem := client.AsProblem(err); problem == nil || problem.Code != string(core.CodeExpiresSoon) {
			t.Errorf("in life %d it says: %v", life, err)
		}
	}
}
