// Provers asks how slow a prover can keep promise 3, and races the mesh against
// designs that might bear a slower one.
//
// Every design runs the real relays and builders in the simulator, and is judged
// by the real audit. journal/slow-provers.md has the results.
package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"
)

type cli struct {
	size
	Designs    []string `default:"mesh,lockstep" enum:"${designs}" help:"Any of: ${enum}."`
	Provers    []string `default:"rated,rated*4,rated*8,laptop" help:"Cost profiles."`
	Conditions []string `default:"healthy" enum:"healthy,dead,hostile,overload" help:"Any of: ${enum}."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	k := kong.Parse(new(cli), kong.BindTo(ctx, (*context.Context)(nil)), kong.Vars{"designs": strings.Join(slices.Sorted(maps.Keys(designs)), ",")})
	k.FatalIfErrorf(k.Run())
}

// Run prints a row of the table as each heat ends.
func (c *cli) Run(ctx context.Context, k *kong.Context) error {
	fmt.Fprint(k.Stdout, tableHead)
	for _, design := range c.Designs {
		for _, prover := range c.Provers {
			for _, condition := range c.Conditions {
				result, err := heat{c.size, design, prover, condition}.run(ctx)
				if err != nil {
					return err
				}
				fmt.Fprintln(k.Stdout, result)
				fmt.Fprintf(k.Stderr, "refusals: %v; after the first 10 s: %.2f%%\n", result.Refusals, 100*result.RefusedShare)
				for _, violation := range result.Violations {
					fmt.Fprintln(k.Stderr, violation)
				}
			}
		}
	}
	return nil
}
