package keep

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/fold"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// mergeTicks bounds the copies at a few dozen. A slow prover merges less often: at most one part in mergeShare of its time.
	mergeTicks = 16
	mergeShare = 40
	// maxStrays bounds the copies that are inputs of a merge, because the node's aggregate lacks something of theirs.
	maxStrays = 4
	// crowd is 32 MB of proofs. A builder that all its feeds ask has as many after two ticks, and merges without waiting for its period.
	crowd = 256
)

type merger struct {
	merging  bool
	mergedAt time.Duration
	behind   bool // the last merge had no room for some strays, so the next comes as soon as its share allows
}

// Merged is for Keeper.Merged.
type Merged struct{ copy core.Copy }

func (k *Keeper) period() time.Duration {
	return max(k.cfg.Genesis.Tick().Of(mergeTicks), mergeShare*k.folder.Time(2))
}

// wanted reports whether a segment must stay on the disk. No wall clock has a say.
func (k *Keeper) wanted(s *kept) bool {
	if live := k.pool.Live(s.Name()); live != nil && live.Digest() == s.Digest() {
		return true
	}
	return k.owner.Steady()-s.since < item.MaxLifetime && !k.owner.Gone(s.Segment)
}

// lapsed reports whether a segment has expired both by the clock as it is, and by the steady clock since it was promised.
func (k *Keeper) lapsed(s *kept) bool {
	return k.owner.Steady()-s.since >= s.life && k.owner.Life(s.Segment) <= 0
}

// jammed reports whether there is no room for a copy. Clients then wait for a merge, so that waits for nothing.
func (k *Keeper) jammed() bool { return len(k.copies) >= maxCopies }

func (k *Keeper) due() bool {
	wait := k.period()
	if k.jammed() {
		wait = 0
	} else if k.behind || len(k.copies) > crowd {
		wait = min(wait, mergeShare*k.folder.Time(maxStrays+2))
	}
	return !k.merging && len(k.copies) > 0 && k.owner.Steady()-k.mergedAt >= wait
}

// merge puts what is still wanted of the oldest copies under one proof, which replaces them.
func (k *Keeper) merge() {
	if !k.due() {
		return
	}
	now := k.owner.Steady()
	k.behind = false
	var e fold.Extract
	var through uint64
	aggregate, useAggregate, changed := k.folder.Aggregate(), false, false
	for _, h := range k.copies {
		var segments []*set.Segment
		whole := h.Through > 0 // an earlier merge, whose rows need no opening
		unfolded, full := false, !whole && len(e.Inputs) > maxStrays
		for _, s := range h.Segments {
			switch have := k.byName[s.Name()]; {
			case have == nil || have.in != h:
			case !k.wanted(have) || full && k.lapsed(have):
				delete(k.byName, s.Name()) // now, so that it gets no receipt while it is being left out
			default:
				folded := aggregate.Set.Segment(s.Name())
				segments, unfolded = append(segments, s), unfolded || folded == nil || folded.Digest() != s.Digest()
			}
		}
		if !h.synced || !whole && unfolded && now-h.at < k.period()/2 && !k.jammed() {
			break
		}
		if k.behind = full && unfolded; k.behind {
			break
		}
		switch {
		case len(segments) == 0:
		case whole || unfolded:
			e.Inputs = append(e.Inputs, h.Input)
		default:
			useAggregate = true
		}
		changed = changed || !whole || through > 0 || len(segments) < len(h.Segments) || slices.ContainsFunc(segments, k.seemsAliveAgain)
		e.Segments, through = append(e.Segments, segments...), h.Seq
	}
	if k.mergedAt = now; !changed {
		return
	}
	if k.merging = true; len(e.Segments) == 0 {
		k.write(core.Copy{Through: through})
		return
	}
	if useAggregate {
		e.Inputs = append(e.Inputs, aggregate.Input())
	}
	k.owner.Emit(e.Task(core.LaneSpare, 0, func(a proof.Aggregate) core.Event { // with that cutoff it covers all, whatever the time
		return Merged{core.Copy{Through: through, Input: a.Input(), Segments: slices.Collect(a.Set.Segments())}}
	}))
}

// Merged takes the proof of a merge.
func (k *Keeper) Merged(e Merged) {
	e.copy.Ages = k.agesOf(e.copy.Segments)
	k.write(e.copy)
}

// merged is for when a merge has been written, or has failed to be.
func (k *Keeper) merged(h *held) {
	if k.merging = false; !h.synced {
		return
	}
	for i, s := range h.Segments {
		have := k.byName[s.Name()]
		have.in, have.aged = h, h.Ages != nil && h.Ages[i] > 0
	}
	k.release(func(old *held) bool { return old.Seq <= h.Through })
}
