package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/lab/progress"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/version"
)

// simulateFlags are those of run that apply only with --simulate.
type simulateFlags struct {
	Machines int `group:"The simulator" placeholder:"N" help:"Place the nodes and their clients on this many machines of --cores, which they share. By default each node has an ample one."`
	// Slowness is 1 by default, as for the set of real machines that the prices come from. Another set was at 1.4, and
	// a protocol that fits only the first has no margin. Try it before a run on real machines. See journal/simulator-prices.md.
	Slowness float64 `group:"The simulator" placeholder:"F" help:"With --machines, make them F times slower at all but proving. Sets of real ones have been from 1 to 1.4."`
	Costs    string  `group:"The simulator" placeholder:"FILE" help:"Use this table from 'tidewater calibrate' in place of the built-in one."`
	// Measured shows attacks that fill a builder's loop: in one it found 268 items never covered, and the table none. It is off since
	// the run can't be replayed. Set it to judge a change to a builder's work. See journal/measured-steps.md.
	Measured     float64 `group:"The simulator" placeholder:"F" help:"Charge a builder's work F times the CPU time that it really takes here, in place of the table's price. Such a run can't be replayed."`
	Profile      string  `group:"The simulator" placeholder:"FILE" help:"Write a CPU profile. With --measured, 'go tool pprof -tagfocus builder=step' shows builders' steps alone."`
	AcceptBehind bool    `group:"The simulator" help:"Have relays accept items however far the chain is behind, to try a larger backlog than real ones allow."`

	Trace      string        `group:"The simulator" placeholder:"NODES" help:"Print a line for each event and effect of these nodes, such as 7,12,b0 for two relays and a builder, or all."`
	TraceItem  *int32        `group:"The simulator" placeholder:"N" help:"Print only the lines that carry this item, by its number in the report."`
	TraceFrom  time.Duration `group:"The simulator" placeholder:"TIME" help:"Begin the trace at this time of the scenario."`
	TraceUntil time.Duration `group:"The simulator" placeholder:"TIME" help:"End it at this one."`
}

func (f *simulateFlags) validate(simulate bool, cores int) error {
	switch {
	case !simulate && *f != simulateFlags{}:
		return errors.New("--machines, --measured, --costs, --profile, --accept-behind and --trace need --simulate")
	case f.Slowness != 0 && !(f.Machines > 0 && f.Slowness >= 0.1 && f.Slowness <= 100):
		return fmt.Errorf("--slowness is %v; it needs --machines, and must be from 0.1 to 100", f.Slowness)
	case !(f.Measured >= 0 && f.Measured <= 1000):
		return fmt.Errorf("--measured is %v, and must be from 0 to 1000", f.Measured)
	case simulate && (f.Machines < 0 || cores < 0 || (f.Machines == 0) != (cores == 0)):
		return errors.New("--machines and --cores go together, and must be 1 or more")
	}
	return nil
}

func (f *simulateFlags) simulate(ctx context.Context, plan *scenario.Plan, cores int, k *kong.Context) (*record.Record, error) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(48 << 30) // or the collector lets a full-size run's heap double
	}
	options := sim.Options{Commit: version.Commit(), Machines: f.Machines, Cores: cores, Slowness: f.Slowness, Measured: f.Measured, AcceptsBehind: f.AcceptBehind}
	if f.Costs != "" {
		options.Costs = new(cost.Table)
		data, err := text.ReadFile(f.Costs)
		if err == nil {
			err = json.Unmarshal(data, options.Costs)
		}
		if err != nil {
			return nil, fmt.Errorf("--costs: %w", err)
		}
	}
	var err error
	if options.Tracing, err = f.tracing(plan, k.Stdout); err != nil {
		return nil, err
	}
	// A run ends when every item's fate is known, which is mostly a little before this.
	end := audit.Horizon(plan)
	meter := progress.New(k.Stderr, -sim.BootTime.Seconds(), end.Seconds())
	garbage := newCollector()
	preferHugePages(plan.Network.Nodes() * heapPerNode)
	options.Progress = func(now time.Duration) {
		garbage.collect()
		meter.Report(now.Seconds(), "%s: %.0f s of about %.0f simulated", plan.Name, now.Seconds(), end.Seconds())
	}
	defer garbage.release()
	if f.Profile != "" {
		file, err := os.Create(f.Profile)
		if err == nil {
			defer file.Close()
			err = pprof.StartCPUProfile(file)
		}
		if err != nil {
			return nil, fmt.Errorf("--profile: %w", err)
		}
		defer pprof.StopCPUProfile()
	}
	return sim.Run(ctx, plan, options)
}

func (f *simulateFlags) tracing(plan *scenario.Plan, out io.Writer) (*sim.Tracing, error) {
	if f.Trace == "" && f.TraceItem == nil {
		return nil, nil
	}
	t := &sim.Tracing{Out: out, From: f.TraceFrom, Until: cmp.Or(f.TraceUntil, scenario.Never), Item: f.TraceItem}
	if f.Trace == "" || f.Trace == "all" {
		return t, nil
	}
	for name := range strings.SplitSeq(f.Trace, ",") {
		first, count := 0, plan.Network.Relays
		number, isBuilder := strings.CutPrefix(name, "b")
		if isBuilder {
			first, count = plan.Network.Relays, plan.Network.Builders
		}
		index, err := strconv.Atoi(number)
		if err != nil || index < 0 || index >= count {
			return nil, fmt.Errorf("--trace: %q is none of the relays 0 to %d and the builders b0 to b%d", name, plan.Network.Relays-1, plan.Network.Builders-1)
		}
		t.Nodes = append(t.Nodes, first+index)
	}
	return t, nil
}
