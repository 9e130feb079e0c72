package mirror

import (
	"slices"
	"sort"
	"sync"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A pool is the items that upstreams have called covered. One stays until a final batch includes it or closes its expiry, so no clock takes it out.
// A second copy may come after its item was included, and stays as long, so only the index can say that an item here is pending.
type pool struct {
	mu       sync.RWMutex
	segments []*held // as core.CompareSegments orders them
	items    map[item.ID]pooled
	bytes    int
	forgot   item.Time // the latest expiry of an item that had to make room
}

type held struct {
	*set.Segment
	open    int       // how many of its items are in the pool by way of it
	soonest item.Time // of their expiries
	at      item.Time // when it was covered. The stream names no item that had expired by then, though a batch may have it.
}

type pooled struct {
	in     *held
	expiry item.Time
}

func newPool() *pool { return &pool{items: map[item.ID]pooled{}} }

// add returns those of some segments that have a new item. Beyond a limit on items, as in a long halt, the oldest make room.
func (p *pool) add(segments []*set.Segment, at item.Time, limit int) (fresh []*set.Segment) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range segments {
		h := &held{Segment: s, soonest: s.Expiry(), at: at}
		for position, body := range s.Items() {
			if id := s.ID(position, body); p.items[id].in == nil {
				p.items[id], h.open, h.soonest = pooled{h, body.Expiry()}, h.open+1, min(h.soonest, body.Expiry())
			}
		}
		if h.open > 0 {
			place := sort.Search(len(p.segments), func(i int) bool { return core.CompareSegments(p.segments[i].Segment, s) >= 0 })
			p.segments, p.bytes, fresh = slices.Insert(p.segments, place, h), p.bytes+len(s.Bodies()), append(fresh, s)
		}
	}
	for len(p.segments) > 0 && (len(p.items) > limit || p.bytes > limit*item.MaxSize) {
		oldest := p.segments[0]
		p.takeOut(oldest, func(item.Time) bool { return true })
		p.forgot, p.bytes = max(p.forgot, oldest.Expiry()), p.bytes-len(oldest.Bodies())
		p.segments[0], p.segments = nil, p.segments[1:]
	}
	return fresh
}

// takeOut removes and returns a segment's items that have some expiries.
func (p *pool) takeOut(h *held, ended func(expiry item.Time) bool) (bodies []item.Body) {
	for position, body := range h.Items() {
		if id := h.ID(position, body); ended(body.Expiry()) && p.items[id].in == h {
			delete(p.items, id)
			bodies, h.open = append(bodies, body), h.open-1
		}
	}
	return bodies
}

// settled is what a batch has done to the pool.
type settled struct {
	unannounced int         // its segments that have an item which the stream has not named
	closed      []item.Body // the items that it lacks, and that no later batch can include
	forgot      bool        // some such items may have had to make room
}

func (p *pool) settle(head chain.Head, b *batch.Batch) (s settled) {
	for _, part := range b.Parts {
		if !p.remove(part.Entries) {
			s.unannounced++
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.segments = slices.DeleteFunc(p.segments, func(h *held) bool {
		if h.open > 0 && (head.Closed(h.soonest) || head.Leap != chain.Leap{}) {
			s.closed = append(s.closed, p.takeOut(h, head.Closed)...)
		}
		if h.open == 0 {
			p.bytes -= len(h.Bodies())
		}
		return h.open == 0
	})
	if s.forgot = p.forgot != 0; head.Closed(p.forgot) {
		p.forgot = 0
	}
	return s
}

// remove takes out the items that a batch includes by way of one segment, and reports whether all were announced. Readers have their turn between two segments.
func (p *pool) remove(entries []batch.Entry) (announced bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	announced = true
	for _, e := range entries {
		if e.Body == nil {
			continue
		}
		had := p.items[e.ID]
		if announced = announced && had.in != nil && had.expiry > had.in.at; had.in != nil {
			delete(p.items, e.ID)
			had.in.open--
		}
	}
	return announced
}

// find returns the zero value for an item that is not here.
func (p *pool) find(id item.ID) pooled {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.items[id]
}

// holds reports whether a segment is here. Every item of the pool is in one that is.
func (p *pool) holds(s *set.Segment) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	_, found := slices.BinarySearchFunc(p.segments, s, func(h *held, s *set.Segment) int { return core.CompareSegments(h.Segment, s) })
	return found
}

// page returns the segments after a name, in order, until they hold limit items. It never parts two of one name.
func (p *pool) page(after set.Name, limit int) (page []*set.Segment) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	from := sort.Search(len(p.segments), func(i int) bool { return p.segments[i].Name().Compare(after) > 0 })
	for _, h := range p.segments[from:] {
		if limit <= 0 && h.Name() != after {
			break
		}
		if len(page) == 0 || page[len(page)-1].Digest() != h.Digest() { // a segment is held again if it comes again after some of its items have left
			page, limit, after = append(page, h.Segment), limit-h.Len(), h.Name()
		}
	}
	return page
}

func (p *pool) size() (items, segments, bytes int, forgot item.Time) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return len(p.items), len(p.segments), p.bytes, p.forgot
}
