// Package calibrate measures the table of package cost on the real code.
//
// It knows nothing of the protocol. The simulator counts each node's work in a few
// scenarios, something else times that work, and least squares gives the prices:
//
//   - the protocol's steps and the codec are timed where the simulator runs them,
//     since only there can one machine hold a large network;
//   - the rest of a node, and the lab's own process, are timed in real processes;
//   - handshakes and small messages are timed by themselves.
package calibrate

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/runner"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
)

// The terms that each kind of measurement prices.
var (
	protocolTerms = []cost.Term{cost.Step, cost.SetByteIn, cost.SetByteOut, cost.NameByteIn, cost.NameByteOut, cost.BodyByteIn, cost.CoveredItem}
	processTerms  = []cost.Term{cost.Second, cost.BuilderSecond, cost.Byte, cost.Upload, cost.LoggedItem, cost.BuilderItem}
	labTerms      = []cost.Term{cost.Send, cost.Watch, cost.ObservedItem}
)

// Only the seconds of steady load are compared.
const firstSecond, loadSeconds = 3, 12

// A shape is a healthy scenario. Between them the shapes vary each term apart from the others.
type shape struct {
	relays, builders, rate int
	rating                 int // 0 for twice the rate
	skew                   float64
	blocks                 time.Duration
	prover                 string // empty for rated
}

var (
	simulatedShapes = []shape{
		{relays: 16, builders: 2, rate: 100, skew: 1},
		{relays: 32, builders: 4, rate: 2000},
		{relays: 400, builders: 4, rate: 800},
		{relays: 160, builders: 4, rate: 4000, skew: 0.5},
	}
	// These fit in six cores.
	realShapes = []shape{
		{relays: 4, builders: 8, rate: 5},
		{relays: 24, builders: 1, rate: 20},
		{relays: 16, builders: 8, rate: 20},
		{relays: 12, builders: 8, rate: 300, skew: 1},
		{relays: 12, builders: 2, rate: 300, blocks: 2 * time.Second},
		{relays: 8, builders: 2, rate: 800, rating: 50, skew: 1},
		{relays: 8, builders: 8, rate: 1200, prover: "free"},
	}
)

func (s shape) String() string {
	return fmt.Sprintf("%d relays, %d builders, %d items/s", s.relays, s.builders, s.rate)
}

func (s shape) plan() (*scenario.Plan, error) {
	return scenario.Parse(fmt.Appendf(nil, `
name = "calibration"
seed = 1
[network]
relays = %d
builders = %d
prover = %q
rated_items_per_s = %d
block_interval = %q
round_trip = ["20ms", "200ms"]
[[load]]
from = "0s"
until = "%ds"
items_per_s = %d
relay_skew = %.1f
lifetime = ["5s", "8s"]
`, s.relays, s.builders, cmp.Or(s.prover, "rated"), cmp.Or(s.rating, 2*s.rate), s.blocks, loadSeconds, s.rate, s.skew))
}

// Run measures every price. NodeCommand starts a lab node.
func Run(ctx context.Context, nodeCommand []string, progress io.Writer) (*cost.Table, error) {
	table := new(cost.Table)
	if err := timeLinks(ctx, table); err != nil {
		return nil, err
	}
	var steps, processes, labs []observation
	total := len(simulatedShapes) + len(realShapes)
	for i, s := range simulatedShapes {
		fmt.Fprintf(progress, "%d of %d: timing the protocol with %v\n", i+1, total, s)
		nodes, err := timeSteps(ctx, s)
		if err != nil {
			return nil, err
		}
		steps = append(steps, nodes...)
	}
	for i, s := range realShapes {
		fmt.Fprintf(progress, "%d of %d: timing real processes with %v\n", len(simulatedShapes)+i+1, total, s)
		nodes, lab, err := timeProcesses(ctx, s, nodeCommand)
		if err != nil {
			return nil, err
		}
		processes, labs = append(processes, nodes...), append(labs, lab)
	}
	fmt.Fprintf(progress, "The protocol's time is explained to within %.0f%% on average,\n", 100*fit(table, protocolTerms, steps))
	fmt.Fprintf(progress, "a node's whole process to within %.0f%%,\n", 100*fit(table, processTerms, processes))
	fmt.Fprintf(progress, "and the lab's to within %.0f%%.\n", 100*fit(table, labTerms, labs))
	return table, nil
}

func steady(second int) bool { return second >= firstSecond && second < loadSeconds }

// timeSteps observes the protocol's part of each node's CPU time.
func timeSteps(ctx context.Context, s shape) ([]observation, error) {
	plan, err := s.plan()
	if err != nil {
		return nil, err
	}
	watches, nodes := make([]stopwatch, plan.Network.Nodes()), make([]observation, plan.Network.Nodes())
	_, err = sim.Run(ctx, plan, sim.Options{
		Costs: new(cost.Table),
		Wrap: func(c core.Config, m core.Machine) core.Machine {
			watches[c.Self] = stopwatch{Machine: m, decoder: wire.NewDecoder(c.Genesis)}
			return &watches[c.Self]
		},
		Worked: func(n genesis.Node, second int, work cost.Work) {
			if steady(second) {
				add(&nodes[n].work, work, protocolTerms...)
				nodes[n].took += watches[n].took
			}
			watches[n].took = 0
		},
	})
	return nodes, err
}

// A stopwatch times a machine's steps, and the decoding of what it receives.
type stopwatch struct {
	core.Machine
	decoder *wire.Decoder
	frame   []byte
	took    time.Duration
}

func (w *stopwatch) Step(now core.Now, event core.Event) []core.Effect {
	received, decodes := event.(core.Received)
	if decodes = decodes && wire.Split(received.Message).Proof == 0; decodes {
		w.frame = wire.Append(w.frame[:0], received.Message)
	}
	defer func(began time.Time) { w.took += time.Since(began) }(time.Now())
	if decodes {
		_, _ = w.decoder.Decode(w.frame) // only its time matters
	}
	return w.Machine.Step(now, event)
}

// timeProcesses observes each node's CPU time apart from its prover, and the lab's.
// The work is counted in a simulation of the same scenario.
func timeProcesses(ctx context.Context, s shape, nodeCommand []string) (nodes []observation, lab observation, err error) {
	plan, err := s.plan()
	if err != nil {
		return nil, lab, err
	}
	nodes = make([]observation, plan.Network.Nodes())
	_, err = sim.Run(ctx, plan, sim.Options{Threads: 1, Costs: new(cost.Table), Worked: func(n genesis.Node, second int, work cost.Work) {
		add(&lab.work, work, labTerms...)
		if steady(second) {
			add(&nodes[n].work, work, slices.Concat(protocolTerms, processTerms, []cost.Term{cost.Message})...)
		}
	}})
	if err != nil {
		return nil, lab, err
	}
	began := usage.ProcessCPU()
	config := runner.Config{Plan: plan, Dir: os.TempDir(), NodeCommand: nodeCommand, Progress: io.Discard}
	err = runner.Run(ctx, config, func(r *record.Record) error {
		for _, sample := range r.Samples {
			if steady(sample.Second) {
				nodes[sample.Node].took += time.Duration(sample.CPUMs-sample.ProverMs) * time.Millisecond
			}
		}
		return nil
	})
	lab.took = usage.ProcessCPU() - began
	return nodes, lab, err
}
