package node

import (
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// announced remembers the segments that a builder's stream has had, until a batch settles them or they expire.
// A batch can have others: the builder was away, or first saw them in the block.
type announced struct {
	mu       sync.Mutex
	segments []announcement
	swept    int // how many the last sweep left. There are never over twice as many, but for one call's
}

// An announcement keeps none of its segment's bodies.
type announcement struct {
	name    set.Name
	digest  item.Hash
	expiry  item.Time
	leftOut item.Time // the latest expiry among the items that the stream left out as expired, or 0
}

// note follows the event that announced some segments at a time.
func (a *announced) note(at item.Time, segments []*set.Segment) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.segments) > 2*a.swept {
		a.segments = slices.DeleteFunc(a.segments, func(s announcement) bool { return s.expiry.Add(item.MaxLifetime/4) < at }) // a block is dated before it is decided
		a.swept = len(a.segments)
	}
	for _, s := range segments {
		told := announcement{name: s.Name(), digest: s.Digest(), expiry: s.Expiry()}
		for _, body := range s.Items() {
			if body.Expiry() <= at {
				told.leftOut = max(told.leftOut, body.Expiry())
			}
		}
		a.segments = append(a.segments, told)
	}
}

// settle counts the segments of a batch that may have an item which the stream has not had.
// The loop calls note, so the lock is not held while a block's worth is hashed. Only one call of settle runs at a time.
func (a *announced) settle(n *chain.Notice) (missed int) {
	a.mu.Lock()
	earlier := a.segments
	a.segments = nil
	a.mu.Unlock()

	whole, missed := map[set.RowID]set.Bitmap{}, n.Settlement.Len()
	earlier = slices.DeleteFunc(earlier, func(s announcement) bool {
		if !n.Settlement.HasDigest(s.name, s.digest) {
			return false
		}
		if origins := whole[s.name.Row()]; s.leftOut <= n.Head.Date() && !origins.Has(s.name.Origin) {
			origins.Add(s.name.Origin)
			whole[s.name.Row()], missed = origins, missed-1
		}
		return !n.Settlement.Defers(s.name)
	})

	a.mu.Lock()
	defer a.mu.Unlock()
	a.segments = append(earlier, a.segments...)
	if n.Head.Items == 0 {
		return 0
	}
	return missed
}
