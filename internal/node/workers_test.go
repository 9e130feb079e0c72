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

type check bool

func (c check) Wasted() bool { return bool(c) }

func TestWastedChecksGetHalfOfTheLane(t *testing.T) {
	for result, want := range map[check]time.Duration{false: 100 * time.Millisecond, true: 200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			w, start := newWorkers(nil, 1, func(core.Event) {}, func(core.Lane, time.Duration) {}), time.Now()
			for range 100 {
				w.start(core.Task{Lane: core.LaneItem, Run: func(proof.System) core.Event {
					time.Sleep(time.Millisecond)
					return result
				}})
			}
			if w.running.Wait(); time.Since(start) != want {
				t.Errorf("100 checks of 1 ms, wasted %v, took %v of virtual time; want %v", result, time.Since(start), want)
			}
		})
	}
}
