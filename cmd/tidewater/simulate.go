package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
	"github.com/tidewater-chain/tidewater/internal/version"
)

// simulateFlags are those of run that apply only with --simulate.
type simulateFlags struct {
	Machines int    `group:"The simulator" placeholder:"N" help:"Place the nodes and their clients on this many machines of --cores, which they share. By default each node has an ample one."`
	Costs    string `group:"The simulator" placeholder:"FILE" help:"Use this table from 'tidewater calibrate' in place of the built-in one."`
}

func (f *simulateFlags) validate(simulate bool, cores int) error {
	switch {
	case !simulate && *f != simulateFlags{}:
		return errors.New("--machines, --costs and --trace need --simulate")
	case simulate && (f.Machines < 0 || cores < 0 || (f.Machines == 0) != (cores == 0)):
		return errors.New("--machines and --cores go together, and must be 1 or more")
	}
	return nil
}

func (f *simulateFlags) simulate(ctx context.Context, plan *scenario.Plan, cores int, progress io.Writer) (*record.Record, error) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(48 << 30) // or the collector lets a full-size run's heap double
	}
	options := sim.Options{Commit: version.Commit(), Machines: f.Machines, Cores: cores}
	if f.Costs != "" {
		options.Costs = new(cost.Table)
		text, err := os.ReadFile(f.Costs)
		if err == nil {
			err = json.Unmarshal(text, options.Costs)
		}
		if err != nil {
			return nil, fmt.Errorf("--costs: %w", err)
		}
	}
	began := time.Now()
	shown := began
	options.Progress = func(now time.Duration) {
		if time.Since(shown) >= 5*time.Second {
			shown = time.Now()
			fmt.Fprintf(progress, "%s: %v simulated in %v\n", plan.Name, now, shown.Sub(began).Round(time.Second))
		}
	}
	return sim.Run(ctx, plan, options)
}
