package sim

import (
	"context"
	"runtime/pprof"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/quiet"
	"github.com/tidewater-chain/tidewater/proof"
)

// A stopwatch prices a builder's work by the CPU time that it really takes, times a factor.
// It sits inside the lab's wrappers, so that neither a tap's work nor an attacker's counts.
type stopwatch struct {
	core.Machine
	factor  float64
	stepped time.Duration // the price of the steps since it was last taken
}

// time returns the price of f. In a profile, f has the labels "builder" and "event".
func (w *stopwatch) time(work, event string, f func()) (price time.Duration) {
	pprof.Do(context.Background(), pprof.Labels("builder", work, "event", event), func(context.Context) {
		price = w.scale(quiet.CPUTime(f))
	})
	return price
}

func (w *stopwatch) scale(took time.Duration) time.Duration {
	return time.Duration(w.factor * float64(took))
}

func (w *stopwatch) Step(now core.Now, event core.Event) (effects []core.Effect) {
	w.stepped += w.time("step", core.Kind(event), func() { effects = w.Machine.Step(now, event) })
	return effects
}

func (w *stopwatch) take() (price time.Duration) {
	price, w.stepped = w.stepped, 0
	return price
}

// run runs a task, and returns what it costs beyond the prover's charges. As in
// a real node, the stand-in's own work is free for as long as its charge lasts.
func (w *stopwatch) run(task core.Task, prover *proof.StandIn) (result core.Event, beyond time.Duration) {
	var paidFor time.Duration
	watched := prover.Watched(func(operation func() time.Duration) {
		var charge time.Duration
		took := quiet.CPUTime(func() { charge = operation() })
		paidFor += min(charge, w.scale(took))
	})
	price := w.time("task", "", func() { result = task.Run(watched) })
	return result, price - paidFor
}
