package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// askForHugePages has the first so many bytes of the heap backed by huge pages, where the machine
// gives those only on request. Faults and TLB misses are dear in a virtual machine.
//
// Go doesn't say where its heap is, but it fills the lowest free addresses first. So this takes
// that much of it, touches none, and gives it back marked.
func askForHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // without them, a node only costs more
	runtime.GC()
}
