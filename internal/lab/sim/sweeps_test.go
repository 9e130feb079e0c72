//go:build sweeps

package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

func TestABuilderThatLosesItsCoresShedsItsExportLastSaysSoAndIsSoonBack(t *testing.T) {
	const slow, end = 97, 9 * time.Second
	var states []string // in turn
	var exportsWhileShort int
	var lastShort time.Duration
	costs := cost.Measured()
	costs[cost.Step] = float64(200 * time.Microsecond) // so that a small network can fill its loop
	rec, _ := run(t, `name = "steal"
seed = 1
network = {relays = 96, builders = 4, shards = 4, fan_in = 4, rated_items_per_s = 300, block_interval = "0s", round_trip = ["20ms", "100ms"]}
load = [{from = "0s", until = "21s", items_per_s = 150, lifetime = ["5s", "5s"]}]
fault = [{kind = "steal", at = "2s", for = "7s", builders = "1", share = 0.95}, {kind = "starve", at = "2s", for = "7s", builders = "1", cores = 1}]`, sim.Options{Costs: costs, Wrap: func(c core.Config, m core.Machine) core.Machine {
		if c.Self != slow {
			return m
		}
		return spy{m, func(at time.Duration, effects []core.Effect) {
			status := m.Status()
			if status.Shedding == "" {
				return
			}
			if lastShort = at; len(states) == 0 || states[len(states)-1] != status.Shedding {
				states = append(states, status.Shedding)
			}
			if !strings.Contains(status.Shedding, "exports nothing") {
				exportsWhileShort += len(exportsIn(effects))
			}
		}}
	}})
	if len(states) < 3 || !strings.Contains(states[0], "stands in for no other") || exportsWhileShort == 0 {
		t.Errorf("it sent %d exports while it was short, and went through %q", exportsWhileShort, states)
	}
	if len(rec.Lapses) == 0 || rec.Lapses[0].Builder != slow || !strings.Contains(rec.Lapses[0].Why, "too short of time") {
		t.Errorf("it was far behind, and the builders' lapses were %+v", rec.Lapses)
	}
	if lastShort > end+10*time.Second {
		t.Errorf("its cores were back at %v, and it still shed at %v: %q", end, lastShort, states)
	}
}

// Every builder is honest, and all are equally short of time. So a relay gains nothing by another, and each handshake adds to the shortage.
func TestRelaysKeepTheirBuildersWhenAllAreShortOfTime(t *testing.T) {
	const relays = 96
	rec, result := run(t, `name = "short"
seed = 1
network = {relays = 96, builders = 7, shards = 2, fan_in = 4, rated_items_per_s = 300, block_interval = "0s", round_trip = ["20ms", "200ms"]}
load = [{from = "0s", until = "10s", items_per_s = 250, lifetime = ["12s", "12s"]}]
fault = [{kind = "starve", at = "1s", for = "9s", builders = "all", cores = 1}]`, sim.Options{})
	links := 0
	for _, link := range rec.Links {
		if link.Node >= relays && link.Peer < relays && record.Second < link.Up && link.Up < 10*record.Second {
			links++
		}
	}
	if result.WaitTicks.P99 > 6 {
		t.Errorf("the p99 wait was %.1f ticks, with %d new links", result.WaitTicks.P99, links)
	}
	if links > relays {
		t.Errorf("%d relays made %d new links with builders in 9 s", relays, links)
	}
}

func TestAnEquivocatorDoesNotHideAGateThatNeverReopens(t *testing.T) {
	t.Parallel()
	_, result := run(t, scenarioFile("after-equivocator"), sim.Options{Threads: 1, Wrap: func(_ core.Config, m core.Machine) core.Machine {
		return broken{m, neverReopens}
	}})
	wantViolation(t, result, "refusals went on")
}

func TestSharedMachinesAreUnequalAndDearerThanAmpleOnes(t *testing.T) {
	healthy := file(32, 2, "2s", "")
	rec, shared := run(t, healthy, sim.Options{Machines: 16, Cores: 1})
	_, ample := run(t, healthy, sim.Options{})
	var stolen []uint8
	for _, m := range rec.Machine.Simulated {
		stolen = append(stolen, slices.Max(m.StolenPercent))
	}
	if slices.Min(stolen) > 1 || slices.Max(stolen) < 5 {
		t.Errorf("the machines lost at most %v percent of a second", stolen)
	}
	if s, a := shared.RelayLoop.Cores.Mean, ample.RelayLoop.Cores.Mean; s < 2*a {
		t.Errorf("a relay's loop takes %.4f cores, and %.4f on an ample machine", s, a)
	}
	if _, slow := run(t, healthy, sim.Options{Machines: 16, Cores: 1, Slowness: 2}); slow.RelayLoop.Cores.Mean < 1.7*shared.RelayLoop.Cores.Mean {
		t.Errorf("on machines that are twice as slow it takes %.4f cores, against %.4f", slow.RelayLoop.Cores.Mean, shared.RelayLoop.Cores.Mean)
	}
}

// The relays that join do so after the load, so until then their seats are spare.
func TestAHealthyNetworkKeepsItsLinks(t *testing.T) {
	for name, rest := range map[string]string{
		"a mesh":      `network = {relays = 24, builders = 4, rated_items_per_s = 50, block_interval = "2s"}`,
		"shards":      `network = {relays = 24, builders = 7, shards = 3, fan_in = 4, rated_items_per_s = 50, block_interval = "2s"}`,
		"few relays":  `network = {relays = 2, builders = 4, rated_items_per_s = 50, block_interval = "2s"}`,
		"spare seats": `network = {relays = 24, builders = 4, shards = 2, rated_items_per_s = 50, block_interval = "2s"}` + "\n" + `change = [{at = "40s", for = "14s", kind = "join", relays = "3-23"}]`,
	} {
		plan := fixture.Must(scenario.Parse([]byte(`name = "healthy"
load = [{from = "0s", until = "40s", items_per_s = 20, relays = "0,1", lifetime = ["20s", "20s"]}]
` + rest)))
		for _, link := range fixture.Must(sim.Run(t.Context(), plan, sim.Options{})).Links {
			if 0 < link.Down && link.Down < 40*record.Second {
				t.Errorf("%s: node %d's link with %d ended at %v", name, link.Node, link.Peer, link.Down)
				break
			}
		}
	}
}
