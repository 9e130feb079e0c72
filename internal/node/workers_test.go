package node

import (
	"crypto/sha256"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/ingress"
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

func TestACheckThatHungDoesNotHoldUpTheNextForAsLongAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hang = 10 * time.Second
		w, start := newWorkers(nil, 1, func(core.Event) {}, func(core.Lane, time.Duration) {}), time.Now()
		w.start(core.Task{Lane: core.LaneItem, Run: func(proof.System) core.Event {
			time.Sleep(hang)
			return check(true)
		}})
		synctest.Wait()
		w.start(core.Task{Lane: core.LaneItem, Run: func(proof.System) core.Event { return check(false) }})
		if w.running.Wait(); time.Since(start)-hang > ingress.AnswerWithin/2 {
			t.Errorf("the next check ran %v after the hang had ended", time.Since(start)-hang)
		}
	})
}

func TestSpareWorkLeavesThreadsForChecksAndTheTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int32
		release := make(chan struct{})
		w := newWorkers(nil, 4, func(core.Event) {}, func(core.Lane, time.Duration) {})
		for range 40 {
			w.start(core.Task{Lane: core.LaneSpare, Run: func(proof.System) core.Event {
				running.Add(1)
				return <-release
			}})
		}
		if synctest.Wait(); running.Load() != 4 {
			t.Errorf("%d spare tasks run on 4 cores, which have %d threads", running.Load(), 4+spareThreads)
		}
		close(release)
		w.running.Wait()
	})
}

// BenchmarkCheckBesideSpareWork is how long a peer's check of 1 ms takes while 39 patches of 7 ms are proven, on 2 cores.
func BenchmarkCheckBesideSpareWork(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 + spareThreads))
	burn := func(lane core.Lane, blocks int) core.Task {
		return core.Task{Lane: lane, Run: func(proof.System) core.Event {
			for block := [4096]byte{}; blocks > 0; blocks-- {
				block[0] = sha256.Sum256(block[:])[0]
			}
			return nil
		}}
	}
	var waited atomic.Int64
	w := newWorkers(nil, 2, func(core.Event) {}, func(lane core.Lane, took time.Duration) {
		if lane == core.LanePeer {
			waited.Add(int64(took))
		}
	})
	const checks, blocksInMs = 20, 450
	for b.Loop() {
		for range 39 {
			w.start(burn(core.LaneSpare, 7*blocksInMs))
		}
		for range checks {
			w.start(burn(core.LanePeer, blocksInMs))
		}
		w.running.Wait()
	}
	b.ReportMetric(float64(waited.Load())/1e6/checks/float64(b.N), "ms/check")
}
