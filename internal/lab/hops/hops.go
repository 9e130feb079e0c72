// Package hops says where the time of a run on real processes went.
//
// It joins the nodes' traces into the path of each (item, builder) pair, and splits the pair's wait into phases. It then blames
// each slow pair on one phase, and sets all of that beside the blocks and beside what the machines did. It judges nothing.
// docs/tracing.md says how to read its tables.
package hops

import (
	"runtime"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/tracer"
)

// Tables are what a run's traces show.
type Tables struct {
	*tally
	whole *group // all the pairs
}

// Study returns nil if the records have no traces, as the simulator's don't. The audit must have accepted them.
func Study(records []*record.Record) (*Tables, error) {
	if !slices.ContainsFunc(records, func(r *record.Record) bool { return len(r.Traces) > 0 }) {
		return nil, nil
	}
	plan, err := scenario.Parse(records[0].Run.Scenario)
	if err != nil {
		return nil, err
	}
	r := join(plan, records)
	b := findBlocks(r, record.At(tracer.Until(plan)))

	t := r.sum(b, r.usual())
	return &Tables{t, t.all()}, nil
}

// usual returns each phase's median in a sample of the pairs that were not slow.
func (r *run) usual() (medians [phases]record.Time) {
	const sampled = 5000 // segments
	var spent [phases]lengths
	for s := 0; s < len(r.segments); s += 1 + len(r.segments)/sampled {
		r.walk(s, func(p *path) {
			if !r.slow(p.wait()) {
				for of, d := range p.spent {
					spent[of].add(d)
				}
			}
		}, func() {})
	}
	for of := range medians {
		medians[of] = spent[of].quantile(0.5)
	}
	return medians
}

// sum walks every segment, on all cores.
func (r *run) sum(b *blocks, usual [phases]record.Time) *tally {
	parts := make([]*tally, runtime.GOMAXPROCS(0))
	var walking sync.WaitGroup
	for i := range parts {
		t := newTally(r, b, usual)
		parts[i] = t
		walking.Go(func() {
			for s := i; s < len(r.segments); s += len(parts) {
				r.walk(s, t.add, t.itemDone)
			}
		})
	}
	walking.Wait()
	for _, t := range parts[1:] {
		parts[0].merge(t)
	}
	return parts[0]
}

// pairs counts those of the items that relays were seen to log.
func (r *run) pairs() (n int64) {
	for i := range r.uploads {
		n += count(r.uploads[i].logs > 0)
	}
	return n * int64(r.plan.Network.Builders)
}
