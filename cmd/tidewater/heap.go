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
	// heapSlack is the least that the heap grows by between collections, in bytes.
	heapSlack = 256 << 20
	// heapPerNode is more than a full-size run takes under attack.
	heapPerNode = 8 << 20
)

func newCollector() *collector { return &collector{percent: debug.SetGCPercent(-1)} }

// release lets Go collect by itself again.
func (c *collector) release() { debug.SetGCPercent(c.percent) }

// collect does so if the heap has doubled, as Go would.
func (c *collector) collect() {
	if heapBytes() > c.live+max(c.live, heapSlack) {
		runtime.GC()
		c.live = heapBytes()
	}
}

func heapBytes() uint64 {
	objects := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(objects)
	return objects[0].Value.Uint64()
}
