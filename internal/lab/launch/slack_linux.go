package launch

import (
	"fmt"
	"os"
	"time"
)

// timerSlack is TimerSlackNSec in deploy/tidewater@.service. After any system call, Go's monitor thread
// polls fifty times at 20 µs, or as seldom as this lets it: that was an eighth of a relay's own CPU.
const timerSlack = time.Millisecond

// SlackenTimers gives this process its children's slack, if it has the right to set another thread's.
func SlackenTimers() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", fmt.Append(nil, timerSlack.Nanoseconds()), 0) // without it, the process only costs more
	}
}
