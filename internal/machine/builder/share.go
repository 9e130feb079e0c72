package builder

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// byArrival puts first the segments that came first. An origin chooses its rows, so by their order it could put off for ever what it had already sent.
func byArrival(live snapshot, arrivals []arrival) []pending {
	var held byCell[*set.Segment]
	count := 0
	for _, r := range live {
		next := r.segments
		for origin := range r.Origins.All() {
			*held.at(r.Cell(origin)), next, count = next[0], next[1:], count+1
		}
	}
	segments := make([]pending, 0, count)
	for _, a := range arrivals {
		for _, name := range a.names {
			if s := held.get(name); s != nil {
				segments = append(segments, pending{Segment: s, late: name.Tick < a.fresh})
			}
		}
	}
	sortBacklogs(segments)
	return segments
}

// sortBacklogs has each origin's late segments take each other's places, oldest row first. They are fetched youngest
// first, which would leave for the last block those that are nearest to expiring. One can be passed only by the few rows before it.
func sortBacklogs(segments []pending) {
	var backlogs bySeat[[]pending]
	for _, s := range segments {
		if s.late {
			backlog := backlogs.at(s.Name())
			*backlog = append(*backlog, s)
		}
	}
	for backlog := range backlogs.all() {
		slices.SortFunc(*backlog, func(a, b pending) int { return cmp.Compare(a.Name().Tick, b.Name().Tick) })
	}
	for i, s := range segments {
		if s.late {
			backlog := backlogs.at(s.Name())
			segments[i], *backlog = (*backlog)[0], (*backlog)[1:]
		}
	}
}

// precedence says which segments can't wait for another block: those that the last block owed, and those with an item that would expire.
// They share a full block first. Otherwise a large segment would yield to each block's new small ones for ever.
type precedence struct {
	overdue   set.Tick  // see lastOwed
	next      item.Time // when the next block is expected
	lastItems int       // in the last block
}

func (p precedence) owed(s *set.Segment) bool { return s.Name().Tick <= p.overdue }

func (p precedence) share(segments []*set.Segment, limits chain.Limits) []*set.Segment {
	if !slices.ContainsFunc(segments, p.owed) {
		return share(segments, limits)
	}
	return sharing{
		limits: limits,
		first:  func(s *set.Segment) bool { return p.owed(s) || expiresBy(s, p.next) },
		free:   func(s *set.Segment) bool { return p.crowdedOut(s, limits) },
	}.of(segments)
}

// crowdedOut reports whether an owed segment needs most of a block, and a few short lives could keep it out of each. It then goes before them.
// It must be larger than the whole last block. So no flood is under way, and a block that it fills is followed by one that is shared as usual.
func (p precedence) crowdedOut(s *set.Segment, limits chain.Limits) bool {
	return s.Len() > max(limits.Items/2, p.lastItems) && p.owed(s)
}

// share returns as many of some segments, given in the order of their claims, as fit in a block. A full one is
// shared max-min among the origins, so one that has little waiting is never kept out by those that have much.
func share(segments []*set.Segment, limits chain.Limits) []*set.Segment {
	return sharing{limits: limits}.of(segments)
}

// shareAfter is share among origins that have had so many items already. It returns the segments in the order of their claims.
func shareAfter(had map[genesis.Seat]int, segments []*set.Segment, limits chain.Limits) []*set.Segment {
	return sharing{limits: limits, had: had}.of(segments)
}

// A sharing takes segments from the fronts of their origins' queues until a block is full. What stays behind is never sorted.
type sharing struct {
	limits chain.Limits
	had    map[genesis.Seat]int    // or nil
	first  func(*set.Segment) bool // or nil. Such a segment brings along those before it in its queue
	free   func(*set.Segment) bool // or nil. At the front of its queue, such a segment counts for nothing against its origin
}

// part is how much of a block a segment takes.
func (h sharing) part(s *set.Segment) float64 {
	return max(float64(s.Len())/float64(h.limits.Items), 1/float64(h.limits.Segments))
}

func (h sharing) of(segments []*set.Segment) (taken []*set.Segment) {
	total := 0.0
	for _, s := range segments {
		total += h.part(s)
	}
	if total < 1 && h.had == nil {
		return segments
	}
	line, behind := h.lineUp(segments)
	for items := 0; len(line) > 0 && len(taken) < h.limits.Segments; {
		q := line[0]
		s := segments[q.front]
		fits := items+s.Len() <= h.limits.Items
		if fits {
			taken, items = append(taken, s), items+s.Len()
		}
		if q.front = behind[q.front]; !fits || q.front < 0 { // a segment that is too large holds up only its own origin
			heap.Pop(&line)
			continue
		}
		q.place += h.part(segments[q.front])
		heap.Fix(&line, 0)
	}
	return taken
}

// lineUp returns each origin's queue, and for each segment the index of the next in its queue, or -1.
func (h sharing) lineUp(segments []*set.Segment) (line queues, behind []int32) {
	var origins bySeat[*queue]
	behind = make([]int32, len(segments))
	for i, s := range slices.Backward(segments) {
		at := origins.at(s.Name())
		if *at == nil {
			*at = &queue{front: -1, lastFirst: -1}
			line = append(line, *at)
		}
		q := *at
		if q.lastFirst < 0 && h.first != nil && h.first(s) {
			q.lastFirst = int32(i)
		}
		behind[i], q.front = q.front, int32(i)
	}
	for _, q := range line {
		s := segments[q.front]
		q.place = h.part(s) + float64(h.had[genesis.SeatOf(s.Name())])/float64(h.limits.Items)
		if h.free != nil && h.free(s) {
			q.place = 0
		}
	}
	heap.Init(&line)
	return line, behind
}

// A queue is one origin's segments, by their indexes.
type queue struct {
	front, lastFirst int32
	place            float64 // the part of the block that the origin would have, with the segment at the front
}

func (q *queue) goesFirst() bool { return q.front <= q.lastFirst }

// queues implements heap.Interface.
type queues []*queue

func (l queues) Len() int      { return len(l) }
func (l queues) Swap(i, j int) { l[i], l[j] = l[j], l[i] }
func (l *queues) Push(q any)   { *l = append(*l, q.(*queue)) }

func (l queues) Less(i, j int) bool {
	a, b := l[i], l[j]
	if a.goesFirst() != b.goesFirst() {
		return a.goesFirst()
	}
	return a.place < b.place || a.place == b.place && a.front < b.front
}

func (l *queues) Pop() any {
	last := (*l)[len(*l)-1]
	*l = (*l)[:len(*l)-1]
	return last
}
