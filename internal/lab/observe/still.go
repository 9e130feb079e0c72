package observe

import (
	"context"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// stillStep is how often the probe wakes. It is a small part of the second that voids a run.
const stillStep = 50 * time.Millisecond

// Standstills records the longest time by which this process, which is no node, overslept between the run's start and some end.
func Standstills(ctx context.Context, clock record.Clock, until time.Duration, recorder *record.Recorder) {
	clock.SleepUntil(ctx, 0)
	for asleep := time.Now(); clock.Elapsed() < until && wait.For(ctx, stillStep); asleep = time.Now() {
		overslept := time.Since(asleep) - stillStep
		recorder.With(func(r *record.Record) { r.Machine.Stillest = max(r.Machine.Stillest, overslept) })
	}
}
