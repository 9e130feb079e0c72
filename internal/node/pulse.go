package node

import (
	"sync/atomic"
	"time"
)

// A pulse lets other goroutines see that the loop is stuck. Between turns the loop waits only
// for its next event, so an idle node, or one that has just been thawed, is not taken for stuck.
type pulse struct {
	began atomic.Int64 // of the present turn, since processStart; 0 between turns
}

var processStart = time.Now().Add(-time.Nanosecond)

func (p *pulse) begin(now time.Time) { p.began.Store(int64(now.Sub(processStart))) }

func (p *pulse) end() { p.began.Store(0) }

// busyFor is how long the present turn has taken.
func (p *pulse) busyFor() time.Duration {
	now := time.Since(processStart)
	if began := time.Duration(p.began.Load()); began != 0 {
		return max(0, now-began)
	}
	return 0
}
