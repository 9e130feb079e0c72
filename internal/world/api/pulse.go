package api

import (
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// pulseEvery is how often the readers that watch some accounts are woken at most. A builder can have 300 events a
// second, of which few concern any one of them, and waking thousands for each would take whole cores.
const pulseEvery set.Ticks = 0.2

// A pulse is a feed's grown for such readers. It is under the feed's lock.
type pulse struct {
	every   time.Duration
	next    chan struct{} // closed and replaced by each beat
	last    time.Time
	pending bool // a timer will beat
}

// beat follows each publication. After a quiet time it wakes the readers at once.
func (f *Feed) beat() {
	p := &f.pulse
	switch early := p.every - time.Since(p.last); {
	case p.pending:
	case early > 0:
		p.pending = true
		time.AfterFunc(early, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			p.pending = false
			f.beat()
		})
	default:
		close(p.next)
		p.next, p.last = make(chan struct{}), time.Now()
	}
}
