// Package search looks for broken promises in small random scenarios: faults,
// then healing, then the whole audit. A seed stands for one scenario in each family,
// and the simulator replays it exactly, so those two are all that a bug report needs.
package search

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

// A Family is one way to draw scenarios. What a seed draws never changes, or old
// results would mean nothing: new kinds of trouble get a new family.
type Family string

// The families.
const (
	Basic    Family = "basic"    // faults in one mesh, and relays that misbehave alone
	Harsh    Family = "harsh"    // shards, shortages, large floods, and relays that collude
	Members  Family = "members"  // relays that join, leave, move and change keys, among faults
	Traitors Family = "traitors" // hostile builders, with all of the above
	Wide     Family = "wide"     // hundreds of relays, long cuts and halts, longer ticks, and shortages at builders
	Sequels  Family = "sequels"  // a fault that strikes what an earlier one has left half done
)

// Families lists them all.
var Families = []Family{Basic, Harsh, Members, Traitors, Wide, Sequels}

// Scenario returns the scenario file that a seed stands for.
func (f Family) Scenario(seed uint64) []byte {
	switch f {
	case Harsh:
		return harsh(seed)
	case Members:
		return members(seed)
	case Traitors:
		return traitors(seed)
	case Wide:
		return wide(seed)
	case Sequels:
		return sequels(seed)
	}
	return basic(seed)
}

// Try simulates a scenario file on one thread, with every message put through
// the codec, and audits the run.
func Try(ctx context.Context, file []byte) (*audit.Result, error) {
	plan, err := scenario.Parse(file)
	if err != nil {
		return nil, err
	}
	rec, err := sim.Run(ctx, plan, sim.Options{Threads: 1, Decode: true})
	if err != nil {
		return nil, err
	}
	return audit.Check([]*record.Record{rec})
}

// Run tries count seeds from first, each in every one of the families, on all cores. It calls
// report with each result as it comes, one at a time, and stops at the first that cannot be run.
func Run(ctx context.Context, families []Family, first, count uint64, report func(Family, uint64, *audit.Result)) error {
	each := uint64(len(families))
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var taken atomic.Uint64
	var reporting sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= count*each; n = taken.Add(1) {
				family, seed := families[(n-1)%each], first+(n-1)/each
				result, err := Try(ctx, family.Scenario(seed))
				if err != nil {
					stop(fmt.Errorf("%s seed %d: %w", family, seed, err))
					return
				}
				reporting.Lock()
				report(family, seed, result)
				reporting.Unlock()
			}
		})
	}
	workers.Wait()
	return context.Cause(ctx)
}
