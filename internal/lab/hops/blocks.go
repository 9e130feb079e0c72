package hops

import (
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// Time since a block counts from when its proposal was ready, in steps. All later times share the last step but one, and times before the first block the last.
const (
	stepLength  record.Time = 250
	stepsBefore             = 8
	steps                   = stepsBefore + 34
	noBlock                 = steps - 1
)

// blockWork is what keeps a block going after its decision.
var blockWork = []string{record.Finalizing, record.LongStep + core.Kind(core.Finalized{}), record.Dealing, record.SyncPiece, record.SyncNotice, record.SyncWitnessed}

// A block is one that was proposed under load.
type block struct {
	height uint64
	// Times from first on count as this block's. It was ready at zero, and by done nine tenths of each kind of its work had ended.
	first, zero, done record.Time
}

// blocks tells for each millisecond of a run where it lies beside the blocks.
type blocks struct {
	list   []block
	steps  []uint8
	owners []int32 // the index of the block, or -1
	// An item is around a block from lead before its zero, until lag after it is done. Relays then sync their stories' endings.
	lead, lag record.Time
	loaded    record.Time // until when there was load, and a trace
}

func findBlocks(r *run, traced record.Time) *blocks {
	b := &blocks{lead: slowTicks * r.tick, lag: r.tick, loaded: min(record.At(r.plan.End()), traced), steps: make([]uint8, traced), owners: make([]int32, traced)}
	ready := map[uint64]record.Time{}
	for i := range r.nodes {
		for _, s := range r.nodes[i].spans {
			if at, seen := ready[s.Height]; s.Kind == record.Proposing && s.Until < b.loaded && (!seen || s.Until < at) {
				ready[s.Height] = s.Until
			}
		}
	}
	for _, height := range slices.Sorted(maps.Keys(ready)) {
		before := stepsBefore * stepLength
		if n := len(b.list); n > 0 {
			before = min(before, (ready[height]-b.list[n-1].zero)/4)
		}
		b.list = append(b.list, block{height, ready[height] - before, ready[height], ready[height]})
	}
	owner := -1
	for t := range traced {
		for owner+1 < len(b.list) && b.list[owner+1].first <= t {
			owner++
		}
		if b.owners[t], b.steps[t] = int32(owner), noBlock; owner >= 0 {
			b.steps[t] = uint8(min((t-b.list[owner].zero+stepsBefore*stepLength)/stepLength, noBlock-1))
		}
	}
	b.findEnds(r)
	return b
}

func (b *blocks) findEnds(r *run) {
	for _, kind := range blockWork {
		ends := make([][]record.Time, len(b.list))
		for i := range r.nodes {
			for _, s := range r.nodes[i].spans {
				if s.Kind == kind {
					if of := b.of(s); of >= 0 {
						ends[of] = append(ends[of], s.Until)
					}
				}
			}
		}
		for i := range b.list {
			b.list[i].done = max(b.list[i].done, quantileOf(ends[i], 0.9))
		}
	}
}

// of returns the index of a span's block, or -1. A span with no height is of the last block that was ready before it, if it began under load.
func (b *blocks) of(s record.Span) int {
	if s.Height != 0 {
		return slices.IndexFunc(b.list, func(block block) bool { return block.height == s.Height })
	}
	owner := b.owner(s.From)
	if owner >= 0 && s.From < b.list[owner].zero {
		owner--
	}
	if s.From >= b.loaded {
		return -1
	}
	return owner
}

func (b *blocks) clamp(t record.Time) int { return min(max(0, int(t)), len(b.steps)-1) }

func (b *blocks) step(t record.Time) int { return int(b.steps[b.clamp(t)]) }

func (b *blocks) owner(t record.Time) int { return int(b.owners[b.clamp(t)]) }

// around reports whether an item that was sent at some time would meet a block's work, unless it were quick. How long it did wait has no say.
func (b *blocks) around(sent record.Time) bool {
	for i := max(0, b.owner(sent)-1); i < len(b.list) && b.list[i].zero-b.lead <= sent; i++ {
		if sent < b.list[i].done+b.lag {
			return true
		}
	}
	return false
}

// spread shares an amount out among the steps, by the part of some time that lies in each. It leaves out time with no load.
func (b *blocks) spread(into *[steps]float64, from, until record.Time, amount float64) {
	each := amount / float64(max(1, until-from))
	for t := max(from, 0); t < min(max(until, from+1), b.loaded); t++ {
		into[b.steps[t]] += each
	}
}
