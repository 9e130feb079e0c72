//go:build !race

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

func (s *scratch) spendAside(until, leisure time.Duration) {
	yields := leisure > 0 && mayYield()
	if yields {
		thread := unix.Gettid()
		defer time.AfterFunc(leisure, func() { setPolicy(thread, unix.SCHED_NORMAL) }).Stop() // the thread may have no core to do that itself
	}
	s.stirAside(until, yields)
}

// stirAside stirs outside Go's scheduler until the thread's clock reads until. It yields only out there,
// where a thread that has no core holds up neither the process's goroutines nor its collector.
//
//go:nosplit
//go:nocheckptr
func (s *scratch) stirAside(until time.Duration, yields bool) {
	var now unix.Timespec
	var errno syscall.Errno
	entersyscallblock()
	if yields {
		setPolicy(0, unix.SCHED_IDLE)
	}
	for errno == 0 && time.Duration(now.Sec)*time.Second+time.Duration(now.Nsec) < until {
		s.stir()
		_, _, errno = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&now)), 0)
	}
	if yields {
		setPolicy(0, unix.SCHED_NORMAL)
	}
	exitsyscall()
}
