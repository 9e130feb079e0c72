// Package usage asks the operating system what this process and this machine use.
// What only Linux tells reads as zero elsewhere.
package usage

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

// ProcessCPU is the CPU time that this process has used, in the kernel too.
func ProcessCPU() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only on bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// ProcessRSS is this process's resident memory in bytes.
func ProcessRSS() int64 {
	var size, resident int64
	scan("/proc/self/statm", &size, &resident)
	return resident * int64(os.Getpagesize())
}

// MachineCPU counts how cores have spent their time, in the kernel's own unit.
// Time that the hypervisor gave to others counts as busy: it was not to be had.
type MachineCPU struct{ Busy, Idle, Stolen int64 }

// ReadMachineCPU returns the counts of some cores since the machine started.
func ReadMachineCPU(cores []int) (c MachineCPU) {
	stat, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(stat)) {
		var core int
		var user, nice, system, idle, ioWait, irq, softIRQ, stolen int64
		n, _ := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &stolen)
		if n > 0 && !strings.HasPrefix(line, "cpu ") && slices.Contains(cores, core) {
			c = MachineCPU{c.Busy + user + nice + system + irq + softIRQ + stolen, c.Idle + idle + ioWait, c.Stolen + stolen}
		}
	}
	return c
}

// PercentSince is how busy the machine has been since an earlier reading, and how much of its time was stolen.
func (c MachineCPU) PercentSince(earlier MachineCPU) (busy, stolen uint8) {
	all := max(1, c.Busy-earlier.Busy+max(0, c.Idle-earlier.Idle))
	return uint8(100 * (c.Busy - earlier.Busy) / all), uint8(100 * (c.Stolen - earlier.Stolen) / all)
}

// scan fills values from the start of a file, as far as it can.
func scan(path string, values ...any) {
	if text, err := os.ReadFile(path); err == nil {
		_, _ = fmt.Sscan(string(text), values...)
	}
}
