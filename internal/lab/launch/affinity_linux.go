package launch

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Cores lists the cores that this process may run on.
func Cores() ([]int, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// Confine lets the process run on the given cores only. Each thread has an affinity
// of its own, which a new one inherits, so it goes over them until none is new.
func (p *Process) Confine(cores []int) error {
	var allowed unix.CPUSet
	for _, core := range cores {
		allowed.Set(core)
	}
	for done, more := map[int]bool{}, true; more; {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.cmd.Process.Pid))
		if err != nil {
			return err
		}
		more = false
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if done[id] {
				continue
			}
			done[id], more = true, true
			if err := unix.SchedSetaffinity(id, &allowed); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the CPU affinity: %w", err)
			}
		}
	}
	return nil
}
