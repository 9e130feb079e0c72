// Package progress tells somebody who waits for a long job how long is left.
package progress

import (
	"fmt"
	"io"
	"time"
)

// Interval is the least time between two lines.
const Interval = 5 * time.Second

// memory is how much of its weight the pace so far keeps at each line. A simulation
// starts with idle seconds and slows as its pools fill, so the old pace must fade.
const memory = 0.7

// A Meter prints a line now and then about a job of known size.
type Meter struct {
	out          io.Writer
	total        float64
	began, shown time.Time
	done         float64 // when shown
	work, took   float64 // the recent pace, as fading sums
}

// New starts timing a job that is at done of total, in any unit.
func New(out io.Writer, done, total float64) *Meter {
	now := time.Now()
	return &Meter{out: out, total: total, done: done, began: now, shown: now}
}

// Report notes how far the job is. If a line is due, it prints the text and the time left.
func (m *Meter) Report(done float64, format string, args ...any) {
	m.report(time.Now(), done, fmt.Sprintf(format, args...))
}

func (m *Meter) report(now time.Time, done float64, text string) {
	if now.Sub(m.shown) < Interval || done <= m.done {
		return
	}
	m.work, m.took = memory*m.work+done-m.done, memory*m.took+float64(now.Sub(m.shown))
	m.done, m.shown = done, now
	left := time.Duration((m.total - done) * m.took / m.work)
	fmt.Fprintf(m.out, "%s, in %v; %s\n", text, now.Sub(m.began).Round(time.Second), Left(left))
}

// Left words an estimate of the time that remains.
func Left(d time.Duration) string {
	if d < time.Second {
		return "nearly done"
	}
	return fmt.Sprintf("about %v left", d.Round(time.Second))
}
