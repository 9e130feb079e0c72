package parallel

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachIndexIsDoneOnceAndAPanicIsTheCallers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	for _, n := range []int{0, 1, 7, 1000, 100_003} {
		calls := make([]int, n)
		if Each(n, n*itemsEach, func(i int) { calls[i]++ }); !slices.Equal(calls, slices.Repeat([]int{1}, n)) {
			t.Errorf("of %d indexes, some were not done once", n)
		}
	}
	defer func() {
		if cause := recover(); cause != "each" {
			t.Errorf("recovered %v", cause)
		}
	}()
	Each(100, 100*itemsEach, func(int) { panic("each") })
}

func TestALoopLeavesUrgentWorkItsCoresAndThenTakesThemBack(t *testing.T) {
	const cores, urgent = 8, 6
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores + SpareThreads))
	synctest.Test(t, func(t *testing.T) {
		var working atomic.Int64
		go Each(32*cores, 32*cores*itemsEach, func(int) {
			working.Add(1)
			time.Sleep(2 * time.Millisecond)
			working.Add(-1)
		})
		want := func(least, most int64, when string) {
			time.Sleep(6 * time.Millisecond)
			if got := working.Load(); got < least || got > most {
				t.Errorf("%s, the loop has %d cores, and not %d to %d", when, got, least, most)
			}
		}
		time.Sleep(time.Millisecond)
		want(cores, cores, "at first")
		done := make(chan struct{})
		for range urgent {
			go Urgently(func() { <-done })
		}
		want(1, cores-urgent, "beside urgent work")
		for range cores {
			go Urgently(func() { <-done })
		}
		want(1, 1, "with no core to spare")
		close(done)
		want(cores, cores, "afterwards")
		time.Sleep(time.Second)
	})
}
