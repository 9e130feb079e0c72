//go:build !linux

package quiet

import (
	"sync"
	"time"
)

// An Alarm wakes one waiter.
type Alarm struct {
	timer  *time.Timer
	closed chan struct{}
	once   sync.Once
}

// NewAlarm never fails here.
func NewAlarm() (*Alarm, error) {
	return &Alarm{timer: time.NewTimer(0), closed: make(chan struct{})}, nil
}

// Set has it ring once, at a time, in place of any earlier setting.
func (a *Alarm) Set(at time.Time) { a.timer.Reset(time.Until(at)) }

// Await calls ready at once and after each ring, until that is true or the alarm is closed.
func (a *Alarm) Await(ready func() bool) {
	for !ready() {
		select {
		case <-a.timer.C:
		case <-a.closed:
			return
		}
	}
}

// Close ends an Await.
func (a *Alarm) Close() { a.once.Do(func() { close(a.closed) }) }
