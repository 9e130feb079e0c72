package api

import (
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

const (
	// pulseEvery is how often the readers that watch some accounts are woken at most. A builder can have 300 events a
	// second, of which few concern any one of them, and waking thousands for each would take whole cores.
	pulseEvery set.Ticks = 0.2
	// cohortReaders are woken together, and take about 10 ms of a core if each has a frame. So no request waits behind all readers at once.
	cohortReaders = 256
	// maxCohorts bounds what readers that come and go leave behind in a feed that is idle.
	maxCohorts = 256
)

// A pulse wakes those readers after each publication, a cohort at a time.
type pulse struct {
	mu      sync.Mutex
	every   time.Duration
	cohorts []chan struct{} // those that wait for the next beat
	joined  int             // the last of them
	last    time.Time       // when a beat began
	pending bool            // a timer will begin the next
}

func (p *pulse) pace(every time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.every = every
}

// next returns a channel that the next beat closes.
func (p *pulse) next() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.cohorts) == 0 || p.joined >= cohortReaders && len(p.cohorts) < maxCohorts {
		p.cohorts, p.joined = append(p.cohorts, make(chan struct{})), 0
	}
	p.joined++
	return p.cohorts[len(p.cohorts)-1]
}

// beat never blocks. After a quiet time it wakes the first cohort at once.
func (p *pulse) beat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch early := p.every - time.Since(p.last); {
	case p.pending || len(p.cohorts) == 0:
	case early > 0:
		p.pending = true
		time.AfterFunc(early, func() {
			p.mu.Lock()
			p.pending = false
			p.mu.Unlock()
			p.beat()
		})
	default:
		for i, cohort := range p.cohorts {
			time.AfterFunc(p.every*time.Duration(i)/time.Duration(len(p.cohorts)), func() { close(cohort) })
		}
		p.cohorts, p.last = nil, time.Now()
	}
}
