package comet

import (
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// pace says when to begin each block. A block is dated for when its proposal should be made, so to count
// the interval from that date would add the making to every interval. It is counted from when the block was due.
//
// Invariant: a block is due between half an interval and a whole one after the last one's date.
type pace struct {
	mu    sync.Mutex
	after uint64 // the height of the tip that due is for
	due   item.Time
}

func (p *pace) next(tip uint64, dated item.Time, interval time.Duration) item.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if tip != p.after {
		var making time.Duration
		if p.after != 0 && tip == p.after+1 {
			making = min(max(0, dated.Sub(p.due)), interval/2)
		}
		p.after, p.due = tip, dated.Add(interval-making)
	}
	return p.due
}
