package quiet

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Alarm wakes one waiter, as a socket does. Each of Go's own timers wakes the monitor thread too, twice.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewAlarm returns one that is not set. It takes a file descriptor.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "alarm")
	raw, err := file.SyscallConn()
	return &Alarm{file, raw}, err
}

// Set has it ring once, at a time, in place of any earlier setting.
func (a *Alarm) Set(at time.Time) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, time.Until(at).Nanoseconds()))} // 0 would unset it
	_ = a.raw.Control(func(fd uintptr) {                                                         // fails only once it is closed
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Await calls ready at once and after each ring, until that is true or the alarm is closed.
func (a *Alarm) Await(ready func() bool) { _ = a.raw.Read(func(uintptr) bool { return ready() }) }

// Close ends an Await, and must not be called from one.
func (a *Alarm) Close() { _ = a.file.Close() }
