// Package parallel spreads a loop over the process's cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// SpareThreads is how many more threads than cores a node has. They are left for its loop, links and API.
const SpareThreads = 2

// Cores is how many the process may keep busy.
func Cores() int { return max(1, runtime.GOMAXPROCS(0)-SpareThreads) }

// itemsEach is the least that is worth a goroutine: about a millisecond's work.
const itemsEach = 4 << 10

// Each calls do for every index below n, in any order. Together the calls touch about so many items.
// A panic in one becomes the caller's, as in a plain loop.
func Each(n, items int, do func(i int)) {
	workers := max(1, min(n, items/itemsEach, Cores()))
	stride := max(1, n/(32*workers))
	var next atomic.Int64
	work := func() {
		for from := 0; from < n; {
			from = int(next.Add(int64(stride))) - stride
			for i := from; i < min(n, from+stride); i++ {
				do(i)
			}
		}
	}
	var helpers sync.WaitGroup
	panics := make(chan any, workers)
	for range workers - 1 {
		helpers.Go(func() {
			defer func() {
				if cause := recover(); cause != nil {
					panics <- cause
				}
			}()
			work()
		})
	}
	defer func() {
		if helpers.Wait(); len(panics) > 0 {
			panic(<-panics)
		}
	}()
	work()
}
