package node

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// announced remembers the segments that a builder's stream has had, until a batch settles them or they expire.
// A batch can have others: the builder was away, or first saw them in the block.
type announced struct {
	mu       sync.Mutex
	segments []announcement
	sweptAt  item.Time
	lapsed   lapsed
}

// sweepEvery bounds how long a halt keeps a segment in memory after it has expired.
const sweepEvery = 5 * time.Second

// lapsed is the announced items that have expired by a clock or a date, and that wait for a batch to close their expiries.
type lapsed struct {
	bodies     []item.Body
	incomplete bool // there was no room for some
}

func (l *lapsed) add(bodies ...item.Body) {
	room := min(len(bodies), api.MaxClosing-len(l.bodies))
	l.bodies, l.incomplete = append(l.bodies, bodies[:room]...), l.incomplete || room < len(bodies)
}

type announcement struct {
	name    set.Name
	digest  item.Hash
	expiry  item.Time
	leftOut item.Time // the latest expiry among the items that the stream left out as expired, or 0

	segment *set.Segment // which the pool holds too; nil once all of its items have lapsed
	soonest item.Time    // of the expiries that have yet to lapse
}

// lapse moves the items that expire by a time.
func (s *announcement) lapse(by item.Time, to *lapsed) {
	if s.segment == nil || by < s.soonest {
		return
	}
	next := s.expiry
	for _, body := range s.segment.Items() {
		if expiry := body.Expiry(); expiry > by {
			next = min(next, expiry)
		} else if expiry >= s.soonest {
			to.add(slices.Clone(body))
		}
	}
	if s.soonest = next; s.expiry <= by {
		s.segment = nil
	}
}

// note follows the event that announced some segments at a time.
func (a *announced) note(at item.Time, segments []*set.Segment) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if at.Sub(a.sweptAt).Abs() >= sweepEvery {
		for i := range a.segments {
			a.segments[i].lapse(at, &a.lapsed)
		}
		a.segments = slices.DeleteFunc(a.segments, func(s announcement) bool { return s.expiry.Add(item.MaxLifetime/4) < at }) // a block is dated before it is decided
		a.sweptAt = at
	}
	for _, s := range segments {
		told := announcement{name: s.Name(), digest: s.Digest(), expiry: s.Expiry(), segment: s, soonest: s.Expiry()}
		for _, body := range s.Items() {
			if body.Expiry() <= at {
				told.leftOut = max(told.leftOut, body.Expiry())
			} else {
				told.soonest = min(told.soonest, body.Expiry())
			}
		}
		if told.expiry <= at {
			told.segment = nil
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

	var lapsing lapsed
	for i := range earlier {
		earlier[i].lapse(max(n.Head.Date(), n.Head.Cleared()), &lapsing)
	}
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
	a.lapsed.add(lapsing.bodies...)
	a.lapsed.incomplete = a.lapsed.incomplete || lapsing.incomplete
	if n.Head.Items == 0 {
		return 0
	}
	return missed
}

// closing follows settle. It takes out the items whose expiries a head has closed, as api.Feed's Closing wants them.
func (a *announced) closing(head chain.Head) (height uint64, closed []item.Body, incomplete bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	was := a.lapsed
	a.lapsed = lapsed{}
	for _, body := range was.bodies {
		if head.Closed(body.Expiry()) {
			closed = append(closed, body)
		} else {
			a.lapsed.add(body)
		}
	}
	return head.Height, closed, was.incomplete
}
