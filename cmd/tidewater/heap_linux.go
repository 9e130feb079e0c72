package main

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under the next so many bytes of heap, and touches none of them.
// A simulation's nodes take turns on a heap of gigabytes, so with small pages most loads miss the TLB.
func preferHugePages(bytes int) {
	const piece = 256 << 20 // no machine refuses this much address space at once
	var pieces [][]byte
	for len(pieces) < bytes/piece {
		pieces = append(pieces, make([]byte, piece))
	}
	for _, p := range pieces {
		_ = unix.Madvise(p, unix.MADV_HUGEPAGE) // without them a run is only slower
	}
	debug.FreeOSMemory()
}
