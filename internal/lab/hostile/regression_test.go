package hostile_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/search"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

const tenth = `
name = "a-tenth"
seed = 1
[network]
relays = 40
builders = 4
rated_items_per_s = 400
block_interval = "2s"
round_trip = ["20ms", "200ms"]
[[load]]
from = "0s"
until = "20s"
items_per_s = 200
relay_skew = 0.5
senders = 8
lifetime = ["10s", "20s"]
[[hostile]]
kind = %q
relays = %q
from = "3s"
[expect]
min_accepted = 3000
p99_ticks = 5.0
`

// TIDEWATER_REGRESSIONS adds this test and the next. They are off since they are too slow for two cores; what they add
// was not measured. Set it after a change to the protocol, as CI does. See journal/attacks.md.
func TestEachKindAloneWithATenth(t *testing.T) {
	if os.Getenv("TIDEWATER_REGRESSIONS") == "" {
		t.Skip("slow: .ci/run regressions runs it")
	}
	for _, kind := range slices.Concat(scenario.HostileKinds, scenario.ColludingKinds) {
		for where, relays := range map[string]string{"lowest": "0-3", "random": "10%"} {
			t.Run(string(kind)+"/"+where, func(t *testing.T) {
				t.Parallel()
				result := fixture.Must(search.Try(t.Context(), fmt.Appendf(nil, tenth, kind, relays)))
				t.Logf("p99 %.2f ticks, %.1f%% refused, %.1f MB/s in", result.WaitTicks.P99, 100*result.RefusedShare, result.RelayIn.Max/1e6)
				for _, v := range result.Violations {
					t.Error(v)
				}
			})
		}
	}
}

const wideRoster = `
name = "one-offer-stalls-the-loop"
seed = 1
[network]
relays = 1000
builders = 1
rated_items_per_s = 1000
block_interval = "0s"
[[load]]
from = "0s"
until = "8s"
items_per_s = 1e-9
lifetime = ["1s", "1s"]
[[hostile]]
kind = "stall"
attack = "huge-offer"
relays = "0-3"
from = "4s"
`

// stopwatch times a machine's wakes, in real time.
type stopwatch struct {
	core.Machine
	last time.Duration
}

func (s *stopwatch) Step(now core.Now, event core.Event) []core.Effect {
	began := time.Now()
	defer func() { s.last = time.Since(began) }()
	return s.Machine.Step(now, event)
}

// A scenario can't show this, since the simulator charges a step by its table and not
// by what it did. The test compares the builder with itself, so a slow machine passes too.
func TestAnOfferDoesNotSlowEveryLaterStep(t *testing.T) {
	if os.Getenv("TIDEWATER_REGRESSIONS") == "" {
		t.Skip("slow: .ci/run regressions runs it")
	}
	const builder, mostSlowdown = 1000, 20
	plan := fixture.Must(scenario.Parse([]byte(wideRoster)))
	var watch stopwatch
	var before, after []time.Duration
	fixture.Must(sim.Run(t.Context(), plan, sim.Options{
		Threads: 1,
		Wrap: func(cfg core.Config, m core.Machine) core.Machine {
			if cfg.Self != builder {
				return m
			}
			watch.Machine = m
			return &watch
		},
		Trace: func(now time.Duration, node genesis.Node, event core.Event, _ []core.Effect) {
			switch {
			case node != builder || event != (core.Wake{}):
			case 0 < now && now < 4*time.Second:
				before = append(before, watch.last)
			case 5*time.Second < now && now < 8*time.Second:
				after = append(after, watch.last)
			}
		},
	}))
	median := func(times []time.Duration) time.Duration { return slices.Sorted(slices.Values(times))[len(times)/2] }
	if t.Logf("the median wake took %v, and then %v", median(before), median(after)); median(after) > mostSlowdown*median(before) {
		t.Errorf("four offers with no proof made it over %d times slower", mostSlowdown)
	}
}
