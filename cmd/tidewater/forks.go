package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-chain/tidewater/internal/lab/forks"
)

type forksCmd struct {
	Seed     uint64 `default:"1" help:"The first seed."`
	Count    uint64 `default:"4" help:"How many seeds to try. Each takes about a minute."`
	Parallel int    `default:"4" help:"How many to run at once. Each needs about a third of a core."`
	// Hostile and Relays add the faults of journal/votes.md and journal/bugs/bug-01-witnesses.md; how many more bugs they find was
	// not measured. They are off so that a seed draws what it always drew. Give each after a change to the chain, as CI does.
	Hostile  bool   `help:"Make as many builders hostile as the chain can bear: they propose wrong blocks, equivocate, or run twice with one key."`
	Relays   bool   `help:"Also leave relays down, behind and cut off, while the builders lose their disks."`
	KnownBug []int  `placeholder:"NUMBER" help:"Let a seed pass that meets only these of the known issues: a lost or replaced batch that no client was served, or a halt that operators end. Each may show in half of the seeds at most."`
	Program  string `type:"existingfile" placeholder:"FILE" help:"The tidewater binary that the nodes run; by default, this one."`
}

func (c *forksCmd) Validate() error {
	if c.Parallel < 1 {
		return errors.New("--parallel must be at least 1")
	}
	return nil
}

func (c *forksCmd) Run(ctx context.Context, k *kong.Context) (err error) {
	if c.Program == "" {
		if c.Program, err = os.Executable(); err != nil {
			return err
		}
	}
	var mu sync.Mutex
	var failed, episodes, disks int
	endings, shown := map[forks.Ending]int{}, map[int]int{}
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(c.Parallel)
	for seed := c.Seed; seed < c.Seed+c.Count && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			r, err := forks.Run(ctx, c.Program, seed, forks.Options{Hostile: c.Hostile, Relays: c.Relays, Known: c.KnownBug})
			if err != nil {
				return fmt.Errorf("seed %d: %w", seed, err)
			}
			mu.Lock()
			defer mu.Unlock()
			endings[r.Ending]++
			episodes, disks = episodes+len(r.Episodes), disks+r.Disks
			fmt.Fprintf(k.Stdout, "seed %d, %s, %d batches, %d items: %s\n", seed, r.Cast, r.Height, r.Items, strings.TrimSuffix(string(r.Ending)+": "+r.Detail, ": "))
			for _, procedure := range r.Procedures {
				endings[forks.Ending("times operators "+procedure)]++
				fmt.Fprintln(k.Stdout, "  operators", procedure)
			}
			if met := r.Bugs(); len(met) > 0 {
				fmt.Fprintln(k.Stdout, "  it met the known bugs", met)
				for _, bug := range met {
					shown[bug]++
				}
			}
			if !r.Passed(c.KnownBug) {
				failed++
				fmt.Fprintf(k.Stdout, "  %s\n  its logs and disks are in %s\n", strings.Join(r.Episodes, "\n  "), r.Dir)
			}
			return nil
		})
	}
	if err := runs.Wait(); err != nil {
		return exitError{err, usageStatus}
	}
	fmt.Fprintf(k.Stdout, "seeds %d to %d: %d episodes, %d disks tampered with\n", c.Seed, c.Seed+c.Count-1, episodes, disks)
	for _, ending := range slices.Sorted(maps.Keys(endings)) {
		fmt.Fprintf(k.Stdout, "%5d %s\n", endings[ending], ending)
	}
	if failed > 0 {
		return fmt.Errorf("%d seeds failed", failed)
	}
	for bug, seeds := range shown {
		if most := int(c.Count+1) / 2; seeds > most {
			return fmt.Errorf("bug %d showed in %d seeds, and is excused in %d", bug, seeds, most)
		}
	}
	return nil
}
