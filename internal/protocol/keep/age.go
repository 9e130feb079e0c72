package keep

import (
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// A node whose lives are short goes by their sum. Each merge carries the ages of the expired segments that an earlier life left.
//
// Invariant: an age on the disk is time for which the node has run, by its steady clock, since it last promised the segment while that was live.
// So it lets go no sooner than if it had never stopped. A wall clock or an older disk can only make an age too low.

// resumeAges is for a copy that a start has found. Of two that have a segment, the later counts.
func (k *Keeper) resumeAges(h *held) {
	for i, s := range h.Segments {
		have := k.byName[s.Name()]
		have.found, have.since = true, h.at
		if len(h.Ages) == len(h.Segments) && h.Ages[i] > 0 {
			have.since, have.aged = h.at-h.Ages[i], true
		}
	}
}

// agesOf is for a merge that is about to be written.
func (k *Keeper) agesOf(segments []*set.Segment) (ages []time.Duration) {
	for i, s := range segments {
		have := k.byName[s.Name()]
		if !have.found || k.pool.Live(s.Name()) != nil || !have.aged && k.owner.Life(s) > 0 {
			continue
		}
		if ages == nil {
			ages = make([]time.Duration, len(segments))
		}
		ages[i], have.aged = k.owner.Steady()-have.since, true
	}
	return ages
}

// seemsAliveAgain reports whether a merge must take a segment's age back, so that it can be promised anew.
func (k *Keeper) seemsAliveAgain(s *set.Segment) bool {
	return k.byName[s.Name()].aged && k.pool.Live(s.Name()) != nil
}
