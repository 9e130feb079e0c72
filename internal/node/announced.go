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
	mu     sync.Mutex
	pages  []*page // the longest unswept first
	open   *page   // that is being added to, or nil
	lapsed lapsed
}

// A page is up to pageSize announcements. The loop sweeps or copies no more than that at a time, whatever is waiting.
type page struct {
	segments []announcement
	sweptAt  item.Time
}

const (
	pageSize = 4096
	// sweepEvery is how long a halt keeps a segment in memory after it has expired.
	sweepEvery = 5 * time.Second
)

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
	a.sweep(at)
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
		if a.open == nil || len(a.open.segments) == pageSize {
			a.open = &page{sweptAt: at}
			a.pages = append(a.pages, a.open)
		}
		a.open.segments = append(a.open.segments, told)
	}
}

// sweep goes through the pages that are due, until it has seen a page's worth.
func (a *announced) sweep(at item.Time) {
	for seen := 0; seen < pageSize && len(a.pages) > 0 && at.Sub(a.pages[0].sweptAt).Abs() >= sweepEvery; {
		p := a.pages[0]
		for i := range p.segments {
			p.segments[i].lapse(at, &a.lapsed)
		}
		seen += len(p.segments)
		p.segments = slices.DeleteFunc(p.segments, func(s announcement) bool { return s.expiry.Add(item.MaxLifetime/4) < at }) // a block is dated before it is decided
		if a.pages, p.sweptAt = a.pages[1:], at; len(p.segments) > 0 || p == a.open {
			a.pages = append(a.pages, p)
		}
	}
}

// settle counts the segments of a batch that may have an item which the stream has not had.
// The loop calls note, so the lock is not held while a block's worth is hashed. Only one call of settle runs at a time.
func (a *announced) settle(n *chain.Notice) (missed int) {
	a.mu.Lock()
	earlier := a.pages
	a.pages, a.open = nil, nil
	a.mu.Unlock()
	var lapsing lapsed
	whole, missed := map[set.RowID]set.Bitmap{}, n.Settlement.Len()
	settled := func(s announcement) bool {
		if !n.Settlement.HasDigest(s.name, s.digest) {
			return false
		}
		if origins := whole[s.name.Row()]; s.leftOut <= n.Head.Date() && !origins.Has(s.name.Origin) {
			origins.Add(s.name.Origin)
			whole[s.name.Row()], missed = origins, missed-1
		}
		return !n.Settlement.Defers(s.name)
	}
	earlier = slices.DeleteFunc(earlier, func(p *page) bool {
		for i := range p.segments {
			p.segments[i].lapse(max(n.Head.Date(), n.Head.Cleared()), &lapsing)
		}
		if p.segments = slices.DeleteFunc(p.segments, settled); len(p.segments) < cap(p.segments)/4 {
			p.segments = slices.Clone(p.segments)
		}
		return len(p.segments) == 0
	})

	a.mu.Lock()
	defer a.mu.Unlock()
	a.pages = append(earlier, a.pages...)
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
