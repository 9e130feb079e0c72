package runner

import (
	"context"
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/progress"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// showProgress prints each fault as it comes, and what this machine has seen so far.
func (s *session) showProgress(ctx context.Context) {
	steps, end := s.Plan.Steps(), audit.Horizon(s.Plan)
	first := max(0, s.clock.Elapsed()).Truncate(progress.Interval) + progress.Interval
	for next := first; ; next += progress.Interval {
		for ; len(steps) > 0 && steps[0].At < next; steps = steps[1:] {
			step, verb := steps[0], "begins on"
			if step.Undo {
				verb = "ends for"
			}
			if !s.clock.SleepUntil(ctx, step.At) {
				return
			}
			s.say("%4.0fs  %s %s %d nodes", step.At.Seconds(), step.Outage.Kind, verb, len(step.Outage.Nodes))
		}
		if !s.clock.SleepUntil(ctx, next) {
			return
		}
		var line string
		s.recorder.With(func(r *record.Record) { line = summary(r) })
		s.say("%4.0fs of about %.0f  %s; %s", next.Seconds(), end.Seconds(), line, progress.Left(end-next))
	}
}

func summary(r *record.Record) string {
	var outcomes [record.Failed + 1]int
	for _, answer := range r.Answers {
		outcomes[answer.Outcome]++
	}
	var ready, crashed int
	for _, life := range r.Lives {
		if life.Crash != "" {
			crashed++
		} else if life.Ready != record.Never && life.Ended == record.Never {
			ready++
		}
	}
	line := fmt.Sprintf("%d accepted, %d refused, %d rejected, %d unanswered; %d batches; %d nodes up",
		outcomes[record.Accepted], outcomes[record.Refused], outcomes[record.Rejected], outcomes[record.Unanswered], len(r.Batches), ready)
	if crashed > 0 {
		line += fmt.Sprintf(", %d CRASHED", crashed)
	}
	if busy := r.Machine.BusyPercent; len(busy) > 0 {
		line += fmt.Sprintf("; CPU %d%%", busy[len(busy)-1])
	}
	return line
}
