package node

import (
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/api"
)

// maxUnwitnessed batches wait for their events: a day's, while no relay is up. Later ones push out the oldest, which only the list then has.
const maxUnwitnessed = 1 << 16

var errUnwitnessed = core.Refuse(core.CodeNotReady, "this builder has not yet heard that relays have saved this batch's notice, without which it could be replaced; try again")

// A curtain keeps a builder's batches from clients until relays have witnessed them: see package witness.
type curtain struct {
	witnessed atomic.Uint64

	mu      sync.Mutex
	waiting []client.Batch // of consecutive heights, and so of one chain
	last    uint64         // the last height that was decided, or 0
	told    uint64         // the stream has accounted for the heights up to this
}

// decided announces a batch that is not to be served yet. A gap takes the place of one that
// the builder has not stored, and of those that wait at a jump in the heights: they may be of a branch that was replaced.
func (c *curtain) decided(feed *api.Feed, b client.Batch, stored bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == 0 {
		c.told = b.Height - 1
	}
	if !stored || b.Height != c.last+1 {
		c.waiting = nil
	}
	if c.last = b.Height; stored {
		if len(c.waiting) == 0 {
			c.skipTo(feed, b.Height)
		}
		c.waiting = append(c.waiting[max(0, len(c.waiting)+1-maxUnwitnessed):], b)
		feed.Decided(b)
	}
}

// skipTo sends a gap for the heights below one that will get no event.
func (c *curtain) skipTo(feed *api.Feed, height uint64) {
	if height > c.told+1 {
		feed.Skipped(height - c.told - 1)
		c.told = height - 1
	}
}

// raise serves the batches up to a height, and announces them as final.
func (c *curtain) raise(feed *api.Feed, height uint64) {
	c.witnessed.Store(height)
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; len(c.waiting) > 0 && c.waiting[0].Height <= height; c.waiting = c.waiting[1:] {
		b := c.waiting[0]
		c.skipTo(feed, b.Height)
		b.Final, c.told = true, b.Height
		feed.Batch(b)
	}
}
