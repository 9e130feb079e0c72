package node

import (
	"log/slog"
	"os"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

const (
	// heapShare of a process's memory is its heap's budget, as 175 MB is of a relay's 250.
	heapShare = 0.7
	// runtimeShare leaves room for the program's code, and for what the kernel charges for sockets.
	runtimeShare = 0.85
)

// memoryLimit is that of the process's container, or of its systemd unit, in bytes. It fails if there is none.
var memoryLimit = memlimit.FromCgroup

// fitMemory returns as much of a heap's budget as the limit has room for. Near the limit Go then collects more often, where the kernel would kill.
func fitMemory(budget float64, log *slog.Logger) float64 {
	limit, err := memoryLimit()
	if err != nil {
		return budget
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(runtimeShare * float64(limit)))
	}
	room := heapShare * float64(limit)
	if room < budget {
		log.Warn("its container has less memory than a node may need at full load, so it collects garbage sooner", "limit_mb", limit/1e6, "wanted_mb", int(budget/heapShare/1e6))
	}
	return min(budget, room)
}

// coreWaits tells a node that gets no CPU from one that has nothing to do. Only Linux can say.
type coreWaits struct {
	mu       sync.Mutex
	byThread map[int]uint64
	total    uint64 // in nanoseconds. It does not fall when a thread ends
}

func (w *coreWaits) seconds() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	threads, _ := procfs.AllThreads(os.Getpid())
	now := make(map[int]uint64, len(threads))
	for _, thread := range threads {
		stat, _ := thread.Schedstat() // it may have just ended
		now[thread.PID] = max(stat.WaitingNanoseconds, w.byThread[thread.PID])
		w.total += now[thread.PID] - w.byThread[thread.PID]
	}
	if len(now) > 0 {
		w.byThread = now
	}
	return float64(w.total) / 1e9
}
