package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// lapses lets a relay whose lives are short go by their sum. Its checkpoint carries the counts from one to the next.
//
// Invariant: a segment's count is time for which the relay has run, by its steady clock, and has taken it for expired
// at every tick. One that seems alive begins again. So a wall clock or an older disk can only make a count too low.
type lapses struct {
	lapsedAt map[item.Hash]time.Duration // by the digest of a saved segment: the steady clock's reading less its count
	resumed  bool                        // this life began with a column
}

// resumeLapses takes the counts that came with the saved column.
func (r *Relay) resumeLapses() {
	disk := r.saved
	r.lapsedAt = make(map[item.Hash]time.Duration)
	segments := slices.Collect(disk.Column.Set.Segments())
	if r.resumed = len(segments) > 0; len(disk.Lapsed) == len(segments) {
		for i, s := range segments {
			r.lapsedAt[s.Digest()] = r.mesh.Steady() - disk.Lapsed[i]
		}
	}
	r.countLapses()
}

// countLapses is for each tick.
func (r *Relay) countLapses() {
	if r.recovering != nil {
		return
	}
	was := r.lapsedAt
	r.lapsedAt = make(map[item.Hash]time.Duration, len(was))
	for s := range r.saved.Column.Set.Segments() {
		if s.Expiry() > r.mesh.Time() {
			continue
		}
		at, counting := was[s.Digest()]
		if !counting {
			at = r.mesh.Steady()
		}
		r.lapsedAt[s.Digest()] = at
	}
}

func (r *Relay) lapsed(s *set.Segment) time.Duration {
	if at, counting := r.lapsedAt[s.Digest()]; counting {
		return r.mesh.Steady() - at
	}
	return 0
}

// lapsesOf is for a checkpoint of some column.
func (r *Relay) lapsesOf(column set.Set) (counts []time.Duration) {
	if len(r.lapsedAt) == 0 {
		return nil
	}
	for s := range column.Segments() {
		counts = append(counts, r.lapsed(s))
	}
	return counts
}

// owesLapses reports whether the counts alone are worth a checkpoint: the last life left segments, and this one may be as short.
// So is taking them back.
func (r *Relay) owesLapses() bool {
	return (r.resumed && len(r.lapsedAt) > 0 || r.saved.Lapsed != nil) && !r.outbox.Outlived()
}

// outlasted is outlived, for one segment. One that a fast clock accepted may be alive all the same.
func (r *Relay) outlasted(s *set.Segment) bool {
	return s.Expiry() <= r.mesh.Time() && (r.outbox.Outlived() || r.lapsed(s) >= item.MaxLifetime)
}
