package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

const (
	// itemsPerRelay keeps the rated load of a relay, whatever the network's size.
	itemsPerRelay = 5
	// Admission lets busy relays up to their demand within settle, and trouble starts then.
	settle = 4 * time.Second
)

// size is what all the heats of a race share. Lifetimes are short because the
// simulator needs about 1.5 GB for each row that 4,000 relays hold.
type size struct {
	Relays   int           `default:"500" help:"Each is offered 5 items a second on average; the target is 4000."`
	Builders int           `default:"40"`
	Load     time.Duration `default:"8s" help:"How long the clients send."`
	Lifetime time.Duration `default:"6s" help:"Of every item. A longer wait counts as infinite."`
	Seed     uint64        `default:"1"`
}

// heat is one simulated run.
type heat struct {
	size
	design, prover, condition string
}

// scenario is scenarios/rated.toml, shortened and without the chain.
func (h heat) scenario() []byte {
	d := designs[h.design]
	rating := itemsPerRelay * h.Relays
	offered, honest, trouble := rating, h.Relays, ""
	switch h.condition {
	case "dead":
		trouble = fmt.Sprintf("[[fault]]\nat = %q\nkind = \"kill\"\nrelays = \"33%%\"\n", settle)
	case "hostile":
		honest -= h.Relays / 10
		for i, kind := range scenario.HostileKinds {
			place := func(i int) int { return honest + i*(h.Relays-honest)/len(scenario.HostileKinds) }
			trouble += fmt.Sprintf("[[hostile]]\nkind = %q\nrelays = \"%d-%d\"\nfrom = %q\n", kind, place(i), place(i+1)-1, settle)
		}
	case "overload":
		offered *= 2
	}
	// A run ends six ticks after its last load. An empty one keeps it going, so that longer waits are seen.
	trouble += fmt.Sprintf("[[load]]\nfrom = %q\nuntil = %q\nitems_per_s = 1e-9\nlifetime = [\"9s\", \"9s\"]\n", h.Load, h.Load+h.Lifetime-3*time.Second)
	return fmt.Appendf(nil, `name = "provers"
seed = %d
[network]
relays = %d
builders = %d
prover = %q
rated_items_per_s = %d
lockstep = %t
fold_ms = %d
block_interval = "0s"
round_trip = ["20ms", "200ms"]
[[load]]
from = "0s"
until = %q
items_per_s = %d
relays = "0-%d"
relay_skew = 0.5
sender_skew = 1.0
lifetime = [%[11]q, %[11]q]
blob_share = 0.1
duplicate_share = 0.01
invalid_share = 0.01
%s`, h.Seed, h.Relays, h.Builders, h.prover, rating, d.lockstep, d.foldMs, h.Load, offered, honest-1, h.Lifetime, trouble)
}

// result is a heat's audit, and what the prover charged the relays.
type result struct {
	heat
	*audit.Result
	proverMs int64
}

func (h heat) run(ctx context.Context) (result, error) {
	plan, err := scenario.Parse(h.scenario())
	if err != nil {
		return result{}, err
	}
	d := designs[h.design]
	seen, err := sim.Run(ctx, plan, sim.Options{Shape: d.shape, Wrap: d.wrap})
	if err != nil {
		return result{}, err
	}
	r := result{heat: h}
	for _, s := range seen.Samples {
		if !plan.IsBuilder(s.Node) && h.steady(s.Second) {
			r.proverMs += s.ProverMs
		}
	}
	r.Result, err = audit.Check([]*record.Record{seen})
	return r, err
}

func (h heat) steady(second int) bool {
	at := time.Duration(second) * time.Second
	return settle <= at && at < h.Load
}

// sum adds up the steady seconds of a timeline.
func (h heat) sum(series []float64) (total float64) {
	for second, value := range series {
		if h.steady(second) {
			total += value
		}
	}
	return total
}

const tableHead = `| design | prover | condition | p50 | p99 | worst | in 6 ticks | refused | relay in, MB/s | prover ms an item | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
`

func (r result) String() string {
	accepted, refused := r.sum(r.Timeline.Accepted), r.sum(r.Timeline.Refused)
	worst := r.AckToCoveredTicks
	if r.PairsNeverCovered > 0 {
		worst = audit.Infinite
	}
	return fmt.Sprintf("| %s | %s | %s | %s | %s | %s | %.3f%% | %.1f%% | %.1f | %.0f | %s |",
		r.design, r.prover, r.condition, ticks(r.WaitTicks.P50), ticks(r.WaitTicks.P99), ticks(worst),
		100*r.onTime(), 100*refused/(accepted+refused),
		r.sum(r.Timeline.RelayInMean)/(r.Load-settle).Seconds()/1e6, float64(r.proverMs)/accepted, r.broken())
}

// onTime is the share of pairs that kept promise 3.
func (r result) onTime() float64 {
	late := 0
	for _, v := range r.Violations {
		if v.Subject == audit.SixTicks {
			late += v.Count
		}
	}
	return 1 - float64(late)/float64(r.PairsChecked)
}

// broken lists the subjects of the violations, in short.
func (r result) broken() string {
	var names []string
	for i, v := range r.Violations {
		if i == 0 || v.Subject != r.Violations[i-1].Subject {
			name, _, _ := strings.Cut(string(v.Subject), ":")
			names = append(names, strings.TrimPrefix(name, "promise "))
		}
	}
	return strings.Join(names, ", ")
}

func ticks(wait float64) string {
	if wait >= audit.Infinite {
		return "∞"
	}
	return fmt.Sprintf("%.2f", wait)
}
