package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

func TestPeersThatDrawOutAFarewellKeepNoOtherFromBeingAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallers, honest = 20, 20
		f := farewell{asked: make(map[genesis.Node]time.Time)}
		var stalled, answered atomic.Int32
		for range 3 * askPause / time.Second {
			for peer := range stallers {
				f.askIfDue(peer, func() bool { stalled.Add(1); <-t.Context().Done(); return true })
			}
			f.askIfDue(honest, func() bool { answered.Add(1); return true })
			time.Sleep(time.Second)
		}
		if stalled.Load() != stallers || answered.Load() != 3 {
			t.Errorf("in three pauses, %d peers that stall had %d questions, and an honest one %d", stallers, stalled.Load(), answered.Load())
		}
	})
}
