package api

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/index"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// snapshotFor bounds how long a snapshot keeps segments in memory that have left the pool.
	snapshotFor = 5 * time.Second
	// leastNews items may be announced after a snapshot, however small that is.
	leastNews = 4096
)

// A snapshot is the pool at one moment. With the feed's events since then it has every pending item, indexed by account.
// It is taken when a reader needs one, and again once as many items are new, so a node that nobody asks does no work for it.
type snapshot struct {
	mu      sync.Mutex
	taken   *pooled // or nil
	takings int
	after   uint64 // the number of the last event before it
}

// pooled is some segments, with their listing.
type pooled struct {
	segments []*set.Segment
	items    *listing
	ends     func() []uint32 // of each segment's places
}

func pooledOf(segments []*set.Segment) *pooled {
	return &pooled{segments, listingOf(segments), sync.OnceValue(func() (ends []uint32) {
		end := 0
		for _, s := range segments {
			end += s.Len()
			ends = append(ends, uint32(end))
		}
		return ends
	})}
}

// A match is the items of one segment that may be an account's.
type match struct {
	segment *set.Segment
	items   *listing
	first   uint32   // the place of the segment's first item
	places  []uint32 // in order
}

func (p *pooled) appendMatches(matches []match, field index.Field, key accountKey) []match {
	for places := p.items.places(field, key); len(places) > 0; {
		ends := p.ends()
		i, _ := slices.BinarySearch(ends, places[0]+1)
		n := sort.Search(len(places), func(n int) bool { return places[n] >= ends[i] })
		matches, places = append(matches, match{p.segments[i], p.items, ends[i] - uint32(p.segments[i].Len()), places[:n]}), places[n:]
	}
	return matches
}

// matches returns an account's, in the pool's order. Some may have left the pool within snapshotFor.
func (s *Server) matches(ctx context.Context, q *index.Query) ([]match, error) {
	parts, err := s.sinceSnapshot(ctx)
	var matches []match
	key := keyOf(q.Value)
	for _, p := range parts {
		matches = p.appendMatches(matches, q.Field, key)
	}
	if s.Holds != nil { // a busy account has thousands of items in the segments that have left, and each would be looked up
		matches = slices.DeleteFunc(matches, func(m match) bool { return !s.Holds(m.segment) })
	}
	slices.SortFunc(matches, func(a, b match) int { return core.CompareSegments(a.segment, b.segment) })
	return slices.CompactFunc(matches, func(a, b match) bool { return core.CompareSegments(a.segment, b.segment) == 0 }), err
}

func (s *Server) sinceSnapshot(ctx context.Context) ([]*pooled, error) {
	c := &s.snapshot
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.taken != nil {
		if news, items, whole := s.Feed.coveredAfter(c.after); whole && items <= max(c.taken.items.count, leastNews) {
			return append(news, c.taken), nil
		}
	}
	after := s.Feed.last()
	var segments []*set.Segment
	for part, err := range s.poolParts(ctx, set.Name{}, maxPage) {
		if err != nil {
			return nil, err
		}
		segments = append(segments, part.segments...)
	}
	c.taken, c.after = pooledOf(segments), after
	c.takings++
	takings := c.takings
	time.AfterFunc(snapshotFor, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.takings == takings {
			c.taken = nil
		}
	})
	return []*pooled{c.taken}, nil
}

func (f *Feed) last() uint64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.newest()
}

// coveredAfter returns what the events after a number have announced, and how many items that is. It is whole unless some have been dropped.
func (f *Feed) coveredAfter(number uint64) (news []*pooled, items int, whole bool) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if number < f.dropped {
		return nil, 0, false
	}
	for _, e := range f.events[number-f.dropped:] {
		if e.covered != nil {
			news, items = append(news, e.covered), items+e.items.count
		}
	}
	return news, items, true
}
