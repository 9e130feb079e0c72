package custody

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
func (c *Custody) resumeLapses() {
	disk := c.saved
	c.lapsedAt = make(map[item.Hash]time.Duration)
	segments := slices.Collect(disk.Column.Set.Segments())
	if c.resumed = len(segments) > 0; len(disk.Lapsed) == len(segments) {
		for i, s := range segments {
			c.lapsedAt[s.Digest()] = c.mesh.Steady() - disk.Lapsed[i]
		}
	}
	c.countLapses()
}

// countLapses is for each tick.
func (c *Custody) countLapses() {
	if c.recovering != nil {
		return
	}
	was := c.lapsedAt
	c.lapsedAt = make(map[item.Hash]time.Duration, len(was))
	for s := range c.saved.Column.Set.Segments() {
		if s.Expiry() > c.mesh.Time() {
			continue
		}
		at, counting := was[s.Digest()]
		if !counting {
			at = c.mesh.Steady()
		}
		c.lapsedAt[s.Digest()] = at
	}
}

func (c *Custody) lapsed(s *set.Segment) time.Duration {
	if at, counting := c.lapsedAt[s.Digest()]; counting {
		return c.mesh.Steady() - at
	}
	return 0
}

// lapsesOf is for a checkpoint of some column.
func (c *Custody) lapsesOf(column set.Set) (counts []time.Duration) {
	if len(c.lapsedAt) == 0 {
		return nil
	}
	for s := range column.Segments() {
		counts = append(counts, c.lapsed(s))
	}
	return counts
}

// owesLapses reports whether the counts alone are worth a checkpoint: the last life left segments, and this one may be as short.
// So is taking them back.
func (c *Custody) owesLapses() bool {
	return (c.resumed && len(c.lapsedAt) > 0 || c.saved.Lapsed != nil) && !c.outbox.Outlived()
}

// outlasted is outlived, for one segment. One that a fast clock accepted may be alive all the same.
func (c *Custody) outlasted(s *set.Segment) bool {
	return s.Expiry() <= c.mesh.Time() && (c.outbox.Outlived() || c.lapsed(s) >= item.MaxLifetime)
}
