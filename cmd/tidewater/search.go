package main

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/progress"
	"github.com/tidewater-chain/tidewater/internal/lab/search"
)

type searchCmd struct {
	Seed     uint64          `default:"1" help:"The first seed."`
	Count    uint64          `default:"100" help:"How many seeds to try, each in every family."`
	Family   []search.Family `default:"basic,harsh" enum:"basic,harsh,members,traitors,wide,sequels" help:"The families of scenarios to draw from: ${enum}."`
	KnownBug []audit.Excuse  `placeholder:"BUG:PERCENT" help:"Let up to this share of the seeds fail by one of the known issues, each only under its trigger and up to its cap. None excuses a loss or a wrong answer."`
	Print    bool            `help:"Only print the first seed's scenario file in the first family, for 'tidewater run'."`
}

func (c *searchCmd) Run(ctx context.Context, k *kong.Context) error {
	if c.Print {
		_, err := k.Stdout.Write(c.Family[0].Scenario(c.Seed))
		return err
	}
	debug.SetGCPercent(800) // many short runs, each with a tiny heap
	var failed, known, accepted, pairs, excused int
	tried, total := 0, int(c.Count)*len(c.Family)
	shown := make([]int, len(c.KnownBug)) // in how many seeds
	meter := progress.New(k.Stderr, 0, float64(total))
	err := search.Run(ctx, c.Family, c.Seed, c.Count, func(family search.Family, seed uint64, result *audit.Result) {
		accepted, pairs, excused = accepted+result.Accepted, pairs+result.PairsChecked, excused+result.PairsExcused
		unexpected := slices.Clone(result.Violations)
		for i, e := range c.KnownBug {
			explained := func(v audit.Violation) bool { return search.Explains(e.Bug, result, v) }
			if slices.ContainsFunc(unexpected, explained) {
				shown[i]++
			}
			if float64(100*shown[i]) <= e.Percent*float64(total) {
				unexpected = slices.DeleteFunc(unexpected, explained)
			}
		}
		for _, v := range unexpected {
			fmt.Fprintf(k.Stdout, "%s seed %d: %v\n", family, seed, v)
		}
		if len(unexpected) > 0 {
			failed++
		} else if !result.Passed() {
			known++
		}
		tried++
		meter.Report(float64(tried), "%d of %d scenarios, %d failed", tried, total, failed)
	})
	if err != nil {
		return exitError{err, usageStatus}
	}
	fmt.Fprintf(k.Stdout, "seeds %d to %d of %v: %d failed, and %d more by known issues; %d items accepted, %d (item, builder) pairs checked, %d of them counted apart\n",
		c.Seed, c.Seed+c.Count-1, c.Family, failed, known, accepted, pairs, excused)
	for i, e := range c.KnownBug {
		fmt.Fprintf(k.Stdout, "bug %d showed in %d of them\n", e.Bug, shown[i])
	}
	if failed > 0 {
		return fmt.Errorf("%d scenarios failed; 'tidewater search --print --family F --seed N' gives the file of one", failed)
	}
	return nil
}
