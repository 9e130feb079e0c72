package validator

import (
	"slices"
	"sort"
)

// History is which finalized batches a builder can vouch for.
type History struct {
	// Heights is the unbroken run of stored batches that the newest applied one is in.
	// Others may be on the disk, beyond a hole or a break in the heads.
	Heights []uint64
	// Applied is the height that the keeper has reached, and Tip the highest that it knows to be final.
	Applied, Tip uint64
	// Filling is the height from which older batches are still being fetched downwards, or 0. That goes
	// for every hole, until all who could fill it have failed to.
	Filling uint64
	// Unanswered says that the last pass over older batches left some that another builder may have: one was silent, or slow to send.
	Unanswered bool
	// Unsure says that batches below Heights may be owed to clients, whatever Wanted is: too few builders have said what they keep.
	Unsure bool
	// Wanted is the lowest height that the builder is set to retain.
	Wanted uint64
	// Another builder may have the batches from Wanted up to Unplaced, but nothing shows them to be the chain's.
	Unplaced uint64
}

// skipped is a batch that the keeper has gone on without. It is still awaited until a later block says whether the chain has.
type skipped struct{ height, atTip uint64 }

// Awaits reports whether the batch of a height, if it is not stored, is on its way, or may be.
func (h History) Awaits(height uint64) bool {
	if h.Unsure && 0 < height && height < h.Heights[0] {
		return true
	}
	return h.Applied < height && height <= h.Tip || 0 < height && height <= h.Filling || max(1, h.Wanted) <= height && height <= h.Unplaced
}

// Hole returns the highest batch that the builder is set to retain, has passed, and lacks; or 0.
func (h History) Hole() uint64 {
	hole := h.Applied
	if len(h.Heights) > 0 {
		hole = h.Heights[0] - 1
	}
	if hole < h.Wanted {
		return 0
	}
	return hole
}

// History may be called from any goroutine.
func (v *Validator) History() History {
	v.mu.Lock()
	linked := v.linkedFrom(v.applied)
	h := History{Applied: v.applied, Tip: v.tip.Height(), Filling: max(v.holes.filling, min(v.holes.going.Load(), v.applied))}
	h.Wanted = v.retention.oldestWanted(v.Keep, h.Tip)
	if v.applied <= v.losses.skipped.atTip {
		h.Filling = max(h.Filling, v.losses.skipped.height)
	}
	h.Unplaced, h.Unanswered = v.holes.unplaced, v.holes.unanswered || v.holes.unheard.Load()
	unfilled, owedKnown, owedAtMost := v.holes.unfilled, v.retention.owedKnown, max(v.retention.servedLong+1, v.retention.pruned)
	unmissed := v.unmissed()
	v.mu.Unlock()
	if h.Unplaced > 0 && v.Notices.Has(h.Unplaced) {
		h.Unplaced = 0
	}
	stored := v.Batches.SharedHeights() // read last, so it has all that h speaks of
	first, _ := slices.BinarySearch(stored, linked)
	h.Heights = runAround(stored[first:], max(h.Applied, 1))
	if hole := h.Hole(); hole != unfilled {
		h.Filling = max(h.Filling, hole)
	} else if hole != 0 && hole < unmissed && h.Filling == 0 && !h.Unanswered {
		h.Wanted = hole + 1
	}
	h.Unsure = !owedKnown && (h.Filling != 0 || h.Unanswered) && len(h.Heights) > 0 && owedAtMost < h.Heights[0]
	return h
}

// runAround returns the consecutive heights that include one, or none if that is absent.
func runAround(heights []uint64, height uint64) []uint64 {
	at, found := slices.BinarySearch(heights, height)
	if !found {
		return nil
	}
	skipped := func(i int) uint64 { return heights[i] - uint64(i) } // the same throughout a run
	first := sort.Search(at, func(i int) bool { return skipped(i) == skipped(at) })
	end := sort.Search(len(heights), func(i int) bool { return skipped(i) > skipped(at) })
	return heights[first:end:end]
}
