package sim_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

// No machine is so fast that a builder keeps up at ten thousand times its CPU time.
func TestAMeasuredBuilderFallsBehindItsOwnSteps(t *testing.T) {
	scenario := file(8, 1, "0s", "")
	_, table := run(t, scenario, sim.Options{})
	if loop := table.BuilderLoop; !table.Passed() || loop.Cores.Max == 0 || loop.Cores.Max > 0.1 || loop.Longest.Event == "" {
		t.Errorf("by the table, the run is a %s with the builder's loop at %+v", table.Verdict, loop)
	}
	// A step counts when it ends, so each must still be short beside the ten seconds of load.
	_, slow := run(t, scenario, sim.Options{Measured: 10_000})
	if slow.Passed() || slow.BuilderLoop.Cores.Mean < 0.5 || slow.Measured == 0 {
		t.Errorf("measured, the run is a %s with the builder's loop at %+v", slow.Verdict, slow.BuilderLoop)
	}
	if slow.RelayLoop.Cores.Max > 0.1 {
		t.Errorf("relays were measured too: %+v", slow.RelayLoop)
	}
}

func TestABuildersCoresAreSplitWithNothingLeftOver(t *testing.T) {
	_, r := run(t, file(8, 2, "2s", ""), sim.Options{Measured: 1})
	s := r.BuilderCoresSplit
	if left := r.BuilderCores.Mean - s.Folds - s.Checks - s.Loop - s.Rest; min(s.Folds, s.Checks, s.Loop, s.Rest) <= 0 || left*left > 1e-12 {
		t.Errorf("%v cores are split into %+v", r.BuilderCores.Mean, s)
	}
}
