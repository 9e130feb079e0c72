package quiet

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime keeps these two for other packages: see go.dev/issue/67401. Nothing between them may grow the stack, or touch the heap.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// stirAside stirs outside Go's scheduler until the thread's clock reads until.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (s *scratch) stirAside(until time.Duration) {
	var now unix.Timespec
	var errno syscall.Errno
	entersyscallblock()
	for errno == 0 && time.Duration(now.Sec)*time.Second+time.Duration(now.Nsec) < until {
		s.stir()
		_, _, errno = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&now)), 0)
	}
	exitsyscall()
}
