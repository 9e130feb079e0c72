package validator

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// keptCandidates is how many proposals stay in memory, for builders that lack
// their segments: this round's, and the last round's for the slow.
const keptCandidates = 2

// proposals is what the builder remembers of recent rounds.
type proposals struct {
	unavailable atomic.Int32 // proposals since the tip whose segments it could not gather
	lateDrafts  atomic.Int32 // its own since the tip, which were done too long after their time

	coverings atomic.Pointer[chan []*set.Segment] // nil unless a gathering is under way
	gathering atomic.Pointer[gathering]           // the latest, or nil

	mu         sync.Mutex
	candidates []candidate    // newest last
	decided    []*chain.Block // likewise, until the keeper comes to them. One that is over spread heights behind fetches every batch.
	sizer      chain.Sizer
	good       *goodBlock // the last since the tip, or nil
}

// A goodBlock is one that this builder would vote for.
type goodBlock struct{ round, items int }

func (p *proposals) size(use func(*chain.Sizer)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	use(&p.sizer)
}

func (p *proposals) noteGood(round, items int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.good = &goodBlock{round, items}
}

// beginRound shows that any earlier round has failed.
func (p *proposals) beginRound(l chain.Limits, round int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.good != nil && p.good.round < round {
		p.sizer.Failed(l, p.good.items)
	}
}

func (p *proposals) endHeight(l chain.Limits) {
	p.unavailable.Store(0)
	p.lateDrafts.Store(0)
	p.gathering.Store(nil)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.good = nil
	p.sizer.Decided(l)
}

// candidate is a block that this builder has derived, and the segments that it did so from.
type candidate struct {
	*chain.Draft
	set set.Set
}

func (p *proposals) remember(c candidate) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.candidates = append(slices.DeleteFunc(p.candidates, func(old candidate) bool { return old.Head.Height < c.Head.Height }), c)
	p.candidates = slices.Delete(p.candidates, 0, max(0, len(p.candidates)-keptCandidates))
}

// noteDecided takes a block, or nil.
func (p *proposals) noteDecided(block *chain.Block) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if block != nil {
		p.decided = append(slices.Delete(p.decided, 0, max(0, len(p.decided)+1-spread)), block)
	}
}

// takeDecided returns a head's block, or nil, and forgets those up to its height.
func (p *proposals) takeDecided(head chain.Head) (block *chain.Block) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.decided = slices.DeleteFunc(p.decided, func(b *chain.Block) bool {
		if b.Head == head {
			block = b
		}
		return b.Head.Height <= head.Height
	})
	return block
}

// Undecided returns the batches of the blocks that this builder has derived, at heights that it has not applied.
func (v *Validator) Undecided() (batches []*batch.Batch) {
	_, applied, _ := v.progress()
	p := &v.proposals
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.candidates {
		if c.Head.Height > applied {
			batches = append(batches, c.Batch)
		}
	}
	return batches
}

func (p *proposals) candidate(head item.Hash) (candidate, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.candidates {
		if c.Head.Hash() == head {
			return c, true
		}
	}
	return candidate{}, false
}

// segmentsOf returns a way to find a block's segments, or nil. A builder that is still checking the block has only those that were in its pool.
func (p *proposals) segmentsOf(head item.Hash) func(set.Name) *set.Segment {
	if c, known := p.candidate(head); known {
		return c.set.Segment
	}
	if g := p.gathering.Load(); g != nil && g.block.Head.Hash() == head {
		return g.fromPool
	}
	return nil
}

// Recent returns the finalized batch at a height if that is the tip's and is still in memory, or else nil.
func (v *Validator) Recent(height uint64) *batch.Batch {
	if tip := v.Tip(); tip != nil && tip.Height() == height {
		if c, known := v.proposals.candidate(tip.Head.Hash()); known {
			return c.Batch
		}
	}
	return nil
}
