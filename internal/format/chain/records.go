package chain

import (
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// maxTraced notices are read for one survey. It is a horizon of 128 ms blocks.
const maxTraced = 1024

// Records is a builder's finalized batches, from which it answers what its memory can't.
// Its methods may read the disk, and are called off the builder's loop, but for Check.
type Records interface {
	// Check is the ledger's. It reads only memory.
	Check(*set.Segment) Check
	// Span is the unbroken run of heights that ends with its newest; none if first is above last.
	// It is current if the builder has caught up, and so knows that the chain has no more.
	Span() (first, last uint64, current bool)
	// Served is a height up to which clients have had the stories' retention to hear of the batches. It may be too low.
	Served() uint64
	// Filling reports whether it is still fetching batches below that run.
	Filling() bool
	// Discards changes whenever a batch is found damaged. A search may pass over that, though the run is whole before and after.
	Discards() uint64
	// Head is there for pruned batches too.
	Head(height uint64) (Head, bool)
	// Notice and Batch return nil for what can't be read.
	Notice(height uint64) *Notice
	Batch(height uint64) *batch.Batch
	// Census returns a Census.Encode that was kept for a height, or nil. It may be damaged, or of a batch that was replaced.
	Census(height uint64) []byte
	// KeepCensus need not succeed.
	KeepCensus(height uint64, c *Census)
	// Places says where some items are included.
	Places(ids []item.ID) (map[item.ID]Place, error)
}

// traced is what the notices of lost batches tell of some items that no other batch has. It is empty if no loss bears on them.
type traced struct {
	tagged map[item.ID]uint64 // the heights
	// untagged are in no batch at all, if they expire after a time.
	untagged []item.ID
	after    item.Time
}

// trace stands in for the censuses that a loss has spoilt. It goes down the notices below a run of batches, as far as they
// matter and can be had.
func trace(r Records, first, last uint64, ids []item.ID, earliest item.Time) traced {
	if first > last {
		return traced{}
	}
	newest := r.Notice(last)
	givenUp := newest != nil && newest.Head.Lost.Height != 0 && earliest <= newest.Head.Lost.Until
	if first == 1 && !givenUp {
		return traced{}
	}
	n := r.Notice(first)
	if n == nil || !givenUp && n.Head.ExpiriesBelow() < earliest {
		return traced{}
	}
	ids, tagged := slices.Clone(ids), make(map[item.ID]uint64)
	for range maxTraced {
		if n.Head.ExpiriesBelow() < earliest {
			break
		}
		below := r.Notice(n.Height() - 1)
		if below == nil || !below.Settlement.Whole() || below.Head.Hash() != n.Head.Parent {
			break
		}
		for _, id := range below.Settlement.MayIncludeAmong(ids) {
			tagged[id] = below.Height()
		}
		n, ids = below, slices.DeleteFunc(ids, func(id item.ID) bool { return tagged[id] != 0 })
	}
	return traced{tagged, ids, max(n.Head.ExpiriesBelow(), earliest-1)}
}

// ExpiriesBelow is a time after which no item of an earlier batch expires, whether or not its expiry is closed.
func (h Head) ExpiriesBelow() item.Time {
	switch {
	case h.Height == 1:
		return 0
	case h.Leap.Date != 0:
		latest := max(h.LossBelow().Until, h.Leap.Closing.Until, h.clearedBefore().Add(Horizon))
		for _, closed := range h.Leap.Closed {
			latest = max(latest, closed.Until)
		}
		return latest
	}
	return max(h.LossBelow().Until, h.Previous)
}
