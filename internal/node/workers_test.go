package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestAFloodOfChecksLeavesCoresForTheTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var started [len(laneNames)]atomic.Int32
		release := make(chan struct{})
		w := newWorkers(nil, 4, func(core.Event) {}, func(core.Lane, time.Duration) {})
		start := func(lane core.Lane) {
			w.start(core.Task{Lane: lane, Run: func(proof.System) core.Event {
				started[lane].Add(1)
				return <-release
			}})
		}
		for range 100 {
			start(core.LaneItem)
		}
		start(core.LaneTick)
		synctest.Wait()
		if checks, folds := started[core.LaneItem].Load(), started[core.LaneTick].Load(); checks != 2 || folds != 1 {
			t.Errorf("%d checks and %d folds run on 4 cores, want 2 and 1", checks, folds)
		}
		close(release)
		w.running.Wait()
	})
}
