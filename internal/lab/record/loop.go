package record

import "time"

// Loop is what a node's loop did in one second, in microseconds.
type Loop struct {
	CPU     int64
	Busy    int64  // the time that passed in its steps, waiting for a core included
	Longest int64  // the CPU time of its longest step
	Event   string // that step's, as core.Kind names it
}

// Add counts a step.
func (l *Loop) Add(event string, cpu, busy time.Duration) {
	micros := func(d time.Duration) int64 { return d.Round(time.Microsecond).Microseconds() }
	l.CPU, l.Busy = l.CPU+micros(cpu), l.Busy+micros(busy)
	if micros(cpu) > l.Longest {
		l.Longest, l.Event = micros(cpu), event
	}
}
