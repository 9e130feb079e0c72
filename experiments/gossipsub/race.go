package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/runner"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/version"
)

// The contestants.
const (
	tidewater  = "tidewater"
	withProofs = "proofs" // GossipSub with each item's proof, checked at every node
	bodiesOnly = "bodies" // GossipSub with the proof checked at the first relay, and then dropped
	comet      = "comet"  // CometBFT's mempool, likewise
)

// course is what all contestants of a race have in common.
type course struct {
	Relays    int           `json:"relays" default:"32" help:"The number of relays."`
	Builders  int           `json:"builders" default:"2" help:"The number of builders."`
	Prover    string        `json:"prover" default:"rated" help:"The stand-in's cost profile."`
	Bundle    int           `json:"bundle_items,omitempty" help:"Clients send bundles of so many items, whose proving nobody is charged for. By default they send single items."`
	RoundTrip time.Duration `json:"round_trip_ns" default:"200ms" help:"The longest round trip; the shortest is a tenth of it. 0 for plain loopback."`
	WarmUp    time.Duration `json:"warm_up_ns" default:"5s" help:"Load that is not measured, in whole seconds."`
	Measure   time.Duration `json:"measure_ns" default:"8s" help:"Load that is, in whole seconds."`
}

// heat is one contestant at one rate.
type heat struct {
	course
	tuning
	Contestant string `json:"contestant"`
	Rate       int    `json:"items_per_s"`
}

type race struct {
	course
	tuning
	Contestants []string      `default:"tidewater,proofs,bodies" enum:"tidewater,proofs,bodies,comet" help:"Who runs, of ${enum}."`
	Rates       []int         `default:"50,100,200,300,500,1000,2000,3000,4000,6000,8000" help:"Items a second, rising."`
	Results     string        `placeholder:"FILE" help:"Add each result to this JSON file, and skip the heats that it has."`
	For         time.Duration `help:"Start no heat after this long; with --results, a later race goes on from there."`
	Port        int           `help:"The first port, two for each node; by default, free ones are found."`
}

// climb runs the contestants side by side up the rates, each until its first failure.
func (r *race) climb(ctx context.Context, progress io.Writer, step func(context.Context, heat) (result, error)) ([]result, error) {
	known, err := readResults(r.Results)
	if err != nil {
		return nil, err
	}
	var results []result
	began, failed := time.Now(), map[string]bool{}
	for _, rate := range r.Rates {
		for _, contestant := range r.Contestants {
			h := heat{r.course, r.tuning, contestant, rate}
			i := slices.IndexFunc(known, func(k result) bool { return k.heat == h })
			if failed[contestant] || i < 0 && r.For > 0 && time.Since(began) > r.For {
				continue
			}
			if i < 0 {
				fmt.Fprintf(progress, "%s at %d items/s\n", contestant, rate)
				next, err := step(ctx, h)
				if err != nil {
					return results, fmt.Errorf("%s at %d items/s: %w", contestant, rate, err)
				}
				i, known = len(known), append(known, next)
				if err := writeResults(r.Results, known); err != nil {
					return results, err
				}
			}
			results, failed[contestant] = append(results, known[i]), !known[i].Held
		}
	}
	return results, nil
}

func (r *race) step(ctx context.Context, h heat) (result, error) {
	if h.Contestant == comet && h.RoundTrip > 0 {
		return result{}, errNoDistance
	}
	plan, err := scenario.Parse(h.scenario())
	if err != nil {
		return result{}, err
	}
	self, err := os.Executable()
	if err != nil {
		return result{}, err
	}
	if h.Contestant != tidewater {
		rec, err := runRival(ctx, h, plan, self, r.Port)
		if err != nil {
			return result{}, err
		}
		return score(h, plan, rec), nil
	}
	var res result
	config := runner.Config{
		Plan: plan, Port: r.Port, Overcommit: true, Dir: os.TempDir(),
		NodeCommand: []string{self, tidewaterNodeArg}, Progress: io.Discard,
	}
	err = runner.Run(ctx, config, func(rec *record.Record) error {
		res = score(h, plan, rec)
		verdict, err := audit.Check([]*record.Record{rec})
		if err == nil {
			res.Commit, res.Audit, res.Violations = version.Commit(), verdict.Verdict, verdict.Violations
		}
		return err
	})
	return res, err
}

// scenario has the traffic of the target's, with lifetimes just long enough for
// the six ticks, so that a run ends soon. The network is rated for the load,
// or for twice the load if that comes in bundles, which make it far less even.
func (h heat) scenario() []byte {
	roundTrip := ""
	if h.RoundTrip > 0 {
		roundTrip = fmt.Sprintf("round_trip = [%q, %q]", h.RoundTrip/10, h.RoundTrip)
	}
	rating, bundles := h.Rate, ""
	if h.Bundle > 0 {
		rating, bundles = 2*h.Rate, fmt.Sprintf("bundle_share = 1.0\nbundle_items = [%d, %[1]d]\nsenders = 1000", h.Bundle)
	}
	return fmt.Appendf(nil, `name = "race"
seed = 1

[network]
relays = %d
builders = %d
prover = %q
rated_items_per_s = %d
block_interval = "0s"
%s

[[load]]
from = "0s"
until = %q
items_per_s = %d
relay_skew = 0.5
sender_skew = 1.0
lifetime = ["4s", "5s"]
blob_share = 0.1
duplicate_share = 0.01
invalid_share = 0.01
%s
`, h.Relays, h.Builders, h.Prover, rating, roundTrip, h.WarmUp+h.Measure, h.Rate, bundles)
}

func readResults(path string) (results []result, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &results)
	}
	return results, err
}

func writeResults(path string, results []result) error {
	data, err := json.MarshalIndent(results, "", " ")
	if err != nil || path == "" {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}
