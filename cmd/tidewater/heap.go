package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// A collector runs Go's garbage collector between a simulation's seconds, and never
// within one. Otherwise a measured step would help to mark the heap of 4,000 other nodes.
type collector struct {
	live    uint64
	percent int // as it was before
}

const (
	// Between collections the heap doubles, as in any Go program, within these bounds in bytes.
	leastGrowth, mostGrowth = 256 << 20, 6 << 30
	// heapPerNode is more than a full-size run takes under attack.
	heapPerNode = 8 << 20
)

func newCollector() *collector { return &collector{percent: debug.SetGCPercent(-1)} }

// release lets Go collect by itself again.
func (c *collector) release() { debug.SetGCPercent(c.percent) }

// collect does so if the heap has grown enough.
func (c *collector) collect() {
	if heapBytes() > c.live+min(max(c.live, leastGrowth), mostGrowth) {
		runtime.GC()
		c.live = heapBytes()
	}
}

func heapBytes() uint64 {
	objects := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(objects)
	return objects[0].Value.Uint64()
}
