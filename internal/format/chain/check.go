package chain

import "github.com/tidewater-chain/tidewater/set"

// A Check is what a builder's ledger says of a segment's items, when the builder vouches for the segment.
type Check struct {
	Depth  Depth
	Height uint64 // the newest batch that the builder knows of
	// Repeats has the GroupOf each item that a batch includes, or may have before its expiry was closed.
	Repeats uint64
}

// Depth is how far a Check can be relied on to find every repeat.
type Depth uint8

// The depths. Each says all that those before it do.
const (
	Unchecked Depth = iota // the check says nothing
	Partial                // the ledger lacks some batch up to the height
	Complete               // it has them all, or their tags
	Current                // and the builder has caught up, so the chain has no higher one
	Depths
)

// CurrentFor is how long a builder takes itself to have caught up, after it last knew so. It leaves other builders one of the six ticks, in which to count a batch's witnesses.
const CurrentFor set.Ticks = 5

// GroupOf is the bit that stands for an item of a segment. Neighbours share one only if the segment has over 64.
func GroupOf(position, items int) uint64 { return 1 << (position * 64 / max(64, items)) }

// Check looks for a segment's items in the batches up to a height. Like Includes, it may be called at any time.
func (l *Ledger) Check(s *set.Segment, upTo uint64) Check {
	l.changing.RLock()
	defer l.changing.RUnlock()
	c, blank := Check{Depth: Complete, Height: min(upTo, l.tip.Height)}, l.Blank()
	for position, body := range s.Items() {
		expiry := body.Expiry()
		if height := l.includedAt(s.ID(position, body), expiry); 0 < height && height <= upTo || l.tip.Closed(expiry) {
			c.Repeats |= GroupOf(position, s.Len())
		} else if expiry <= blank.Until {
			c.Depth = Partial
		}
	}
	return c
}
