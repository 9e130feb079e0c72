package fleet

import (
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// Rations holds the cores that each starve leaves to its nodes, and under nil all the machine's.
type Rations map[*scenario.Outage][]int

// Ration sets cores aside for each starve of a machine's nodes, and fails if it can't.
func Ration(plan *scenario.Plan, nodes []genesis.Node) (Rations, error) {
	var starves []*scenario.Outage
	for o := range plan.OutagesOf(scenario.Starve) {
		if slices.ContainsFunc(nodes, o.Hits) {
			starves = append(starves, o)
		}
	}
	if starves == nil {
		return nil, nil
	}
	cores, err := launch.Cores()
	if err != nil {
		return nil, fmt.Errorf("starve: %w; run the scenario with --simulate", err)
	}
	return ration(starves, cores)
}

// ration gives starves that overlap in time different cores, so that none has less than it says.
func ration(starves []*scenario.Outage, cores []int) (Rations, error) {
	rations := Rations{nil: cores}
	for i, o := range starves {
		free := slices.Clone(cores)
		for _, other := range starves[:i] {
			if other.From < o.Until && o.From < other.Until {
				free = slices.DeleteFunc(free, func(core int) bool { return slices.Contains(rations[other], core) })
			}
		}
		if len(free) < o.Cores {
			return nil, fmt.Errorf("the starve at %v leaves its nodes %d cores, and this machine has only %d for it; run the scenario with --simulate",
				o.From, o.Cores, len(free))
		}
		rations[o] = free[:o.Cores]
	}
	return rations, nil
}
