package mirror

import (
	"sync"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// maxDecided batches wait to be final. Any more are announced once they are.
const maxDecided = 1 << 10

// A herald makes a follower's own stream, which goes on unbroken when its source changes.
//
// Invariant: each height has a `decided` and then a `batch`, or else a gap; and a gap comes between a `decided` and another batch of its height.
type herald struct {
	feed *api.Feed

	mu      sync.Mutex
	told    uint64         // the stream has accounted for the heights up to this
	waiting []client.Batch // decided on the source's word, at the heights after that
}

// covered announces the segments that add puts in the pool. A batch that finds them there is told of only afterwards.
func (h *herald) covered(at item.Time, add func() []*set.Segment) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.feed.Covered(at, add())
}

func (h *herald) decided(b client.Batch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if b.Final = false; b.Height == h.told+uint64(len(h.waiting))+1 && len(h.waiting) < maxDecided {
		h.waiting = append(h.waiting, b)
		h.feed.Decided(b)
	}
}

func (h *herald) final(b client.Batch, s settled) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if skipped := b.Height - h.told - 1; skipped > 0 || len(h.waiting) > 0 && h.waiting[0] != b {
		h.feed.Skipped(skipped)
		h.waiting = nil
	}
	if s.unannounced > 0 {
		h.feed.Unannounced(s.unannounced)
		h.waiting = nil
	}
	if len(h.waiting) == 0 {
		h.feed.Decided(b)
	} else {
		h.waiting = h.waiting[1:]
	}
	b.Final, h.told = true, b.Height
	h.feed.Closing(b.Height, s.closed, s.forgot)
	h.feed.Batch(b)
}
