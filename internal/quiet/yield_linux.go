//go:build !race

package quiet

import (
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mayYield reports whether a thread that lowers its priority may raise it again. That takes LimitNICE in
// deploy/tidewater@.service, or the like. A policy that the operator has chosen is left alone.
var mayYield = sync.OnceValue(func() bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil || usual.Policy != unix.SCHED_NORMAL || usual.Nice == -20 {
		return false
	}
	defer unix.Setpriority(unix.PRIO_PROCESS, 0, int(usual.Nice)) // anybody may lower it
	return unix.Setpriority(unix.PRIO_PROCESS, 0, int(usual.Nice)-1) == nil
})

// setPolicy keeps the thread's niceness. Thread 0 is the caller's.
//
//go:nosplit
//go:nocheckptr
func setPolicy(thread int, policy uintptr) {
	var priority int32
	_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(thread), policy, uintptr(unsafe.Pointer(&priority))) // see mayYield
}
