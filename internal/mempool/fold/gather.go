package fold

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// overdueTicks is how long a cover may wait for some newer claim to take in all that it has.
const overdueTicks = 2

// Gathering is a choice of inputs, and the live segments that they reach.
type Gathering struct {
	Inputs []proof.Input
	reach  map[set.RowID]set.Bitmap
	lacks  []*lack // in order
	byRow  map[set.RowID]*lack
}

// lack is the wanted cells of one row that no chosen input has.
type lack struct {
	row     *pool.Row
	origins set.Bitmap
}

// Reaches reports whether a fold of the inputs can have the live segment of that name.
func (g *Gathering) Reaches(name set.Name) bool { return g.reach[name.Row()].Has(name.Origin) }

// LeftOut reports whether any wanted cell is out of reach.
func (g *Gathering) LeftOut() bool {
	return slices.ContainsFunc(g.lacks, func(l *lack) bool { return !l.origins.Empty() })
}

// Gather chooses inputs for some live cells, given in order: the node's own
// aggregate if that has any, and up to so many of its covers and some claims.
func (f *Folder) Gather(wanted []wire.Cells, claims []Claim, most int) *Gathering {
	g := f.begin(wanted)
	if len(g.reach) > 0 {
		g.Inputs = append(g.Inputs, f.input)
	}
	f.gather(g, Plan{Claims: claims, Usual: most, Most: most}, maps.Clone(f.turns))
	return g
}

// Insist adds inputs for what a gathering lacks of the rows up to some tick, until it has so many in all. It forgets what else was lacking.
func (f *Folder) Insist(g *Gathering, until set.Tick, claims []Claim, most int) {
	g.lacks = slices.DeleteFunc(g.lacks, func(l *lack) bool {
		forgotten := l.row.ID.Tick > until || l.origins.Empty()
		if forgotten {
			delete(g.byRow, l.row.ID)
		}
		return forgotten
	})
	more := most - len(g.Inputs)
	f.gather(g, Plan{Claims: claims, Usual: more, Most: more}, maps.Clone(f.turns))
}

func (f *Folder) begin(wanted []wire.Cells) *Gathering {
	g := &Gathering{reach: map[set.RowID]set.Bitmap{}, byRow: map[set.RowID]*lack{}}
	for _, cells := range wanted {
		folded := f.aggregate.Set.Row(cells.RowID).Origins()
		if reach := folded.And(cells.Origins); !reach.Empty() {
			g.reach[cells.RowID] = reach
		}
		if origins := cells.Origins.Minus(folded); origins != nil {
			l := &lack{f.pool.Find(cells.RowID), origins}
			g.lacks, g.byRow[cells.RowID] = append(g.lacks, l), l
		}
	}
	return g
}

// supply moves a cell into reach.
func (g *Gathering) supply(name set.Name) {
	reach := g.reach[name.Row()]
	reach.Add(name.Origin)
	g.reach[name.Row()] = reach
	if l := g.byRow[name.Row()]; l != nil {
		l.origins.Remove(name.Origin)
	}
}

// candidate is a claim, and what it has of the cells that were lacking at first.
type candidate struct {
	Claim
	offers []offer
	gain   int // at most; it only falls
	taken  bool
}

type offer struct {
	*lack
	has set.Bitmap
}

func (c *candidate) add(l *lack, has set.Bitmap) {
	if l != nil && has.Common(l.origins) > 0 {
		c.offers, c.gain = append(c.offers, offer{l, has}), c.gain+has.Common(l.origins)
	}
}

// recount forgets the offers that others have met.
func (c *candidate) recount() int {
	c.gain = 0
	c.offers = slices.DeleteFunc(c.offers, func(o offer) bool {
		n := o.has.Common(o.origins)
		c.gain += n
		return n == 0
	})
	return c.gain
}

// turns says when each peer last had an overdue cover served.
type turns map[genesis.Node]uint64

// gather takes up to usual claims, each time the one that adds the most, and
// up to most for the sake of overdue covers. Those get every other choice.
func (f *Folder) gather(g *Gathering, plan Plan, turns turns) {
	if len(g.lacks) == 0 {
		return
	}
	usual, most := plan.Usual, plan.Most
	candidates, overdue := f.candidates(g, plan.Claims)
	var first []*candidate
	for _, c := range candidates {
		if plan.First != nil && plan.First(c.Peer()) {
			first = append(first, c)
		}
	}
	for taken := 0; taken < most; {
		var must *set.Segment
		if taken >= usual || (uint64(taken)+f.ticks)%2 == 1 {
			must, overdue = turns.next(overdue, f.ticks<<16+uint64(taken))
		}
		if must == nil && taken >= usual {
			return
		}
		c := best(first, must)
		if c == nil {
			c = best(candidates, must)
		}
		if c == nil {
			return
		}
		if c.taken = true; g.take(c) {
			taken++
		}
	}
}

// queue is one peer's overdue covers, oldest first.
type queue struct {
	peer   genesis.Node
	covers []*candidate
}

// candidates lists the claims and the covers that have anything lacking, and apart the overdue covers.
func (f *Folder) candidates(g *Gathering, claims []Claim) (candidates []*candidate, overdue []*queue) {
	listed := make(map[Claim]bool, len(claims))
	byShard := map[int][]*lack{}
	for _, l := range g.lacks {
		byShard[l.row.ID.Shard] = append(byShard[l.row.ID.Shard], l)
	}
	for _, claim := range claims {
		c, lacks := &candidate{Claim: claim}, g.lacks
		if shard, ok := claim.Shard(); ok {
			lacks = byShard[shard]
		}
		for _, l := range lacks {
			c.add(l, claim.Origins(l.row.ID))
		}
		if listed[claim] = true; c.gain > 0 {
			candidates = append(candidates, c)
		}
	}
	firstCover, queues := len(candidates), map[genesis.Node]*queue{}
	offering := f.offering(g)
	for _, k := range slices.SortedFunc(maps.Keys(offering), byNumber) {
		c := offering[k]
		if !listed[k.Claim] {
			candidates = append(candidates, c)
		}
		if f.ticks-k.keptAt >= overdueTicks {
			if queues[k.peer] == nil {
				queues[k.peer] = &queue{peer: k.peer}
				overdue = append(overdue, queues[k.peer])
			}
			queues[k.peer].covers = append(queues[k.peer].covers, c)
		}
	}
	slices.Reverse(candidates[firstCover:]) // among equals, the newest
	return candidates, overdue
}

// offering returns the covers that have anything lacking.
func (f *Folder) offering(g *Gathering) map[*cover]*candidate {
	offering := map[*cover]*candidate{}
	for _, l := range g.lacks {
		for _, k := range f.byRow[l.row.ID].covers {
			if has := k.origins(l.row.ID); has.Common(l.origins) > 0 {
				if offering[k] == nil {
					offering[k] = &candidate{Claim: k.Claim}
				}
				offering[k].add(l, has)
			}
		}
	}
	return offering
}

// next returns a lacking segment of the oldest overdue cover of the peer whose turn
// it is, or nil; and those of the queues that may still have any.
func (t turns) next(overdue []*queue, now uint64) (*set.Segment, []*queue) {
	overdue = slices.DeleteFunc(overdue, func(q *queue) bool {
		for len(q.covers) > 0 && q.covers[0].recount() == 0 {
			q.covers = q.covers[1:]
		}
		return len(q.covers) == 0
	})
	if len(overdue) == 0 {
		return nil, nil
	}
	q := slices.MinFunc(overdue, func(a, b *queue) int { return cmp.Compare(t[a.peer], t[b.peer]) })
	t[q.peer] = now
	o := q.covers[0].offers[0]
	return o.row.Cell(o.has.And(o.origins).End() - 1), overdue
}

// best returns the candidate that adds most, or nil. If there is a segment that it must have,
// any claim that has that very version will do: the old cover itself would add little else.
func best(candidates []*candidate, must *set.Segment) (best *candidate) {
	most := 0
	for _, c := range candidates {
		if !c.taken && c.gain > most && c.recount() > most && (must == nil || c.has(must)) {
			best, most = c, c.gain
		}
	}
	return best
}

func (c *candidate) has(s *set.Segment) bool {
	name := s.Name()
	if !slices.ContainsFunc(c.offers, func(o offer) bool { return o.row.ID == name.Row() && o.has.Has(name.Origin) }) {
		return false
	}
	theirs := c.Open(name.Row()).Segment(name.Origin)
	return theirs != nil && theirs.Digest() == s.Digest()
}

// take opens the rows of a claim that have something lacking, and makes it an input if any does.
func (g *Gathering) take(c *candidate) bool {
	var rows []*set.Row
	for _, o := range c.offers {
		opened := c.Open(o.row.ID)
		var taken set.Bitmap
		for _, s := range opened.Pick(o.origins) {
			origin := s.Name().Origin
			if live := o.row.Cell(origin); s == live || s.Digest() == live.Digest() { // or else it has a rival
				taken.Add(origin)
				o.origins.Remove(origin)
			}
		}
		if taken != nil {
			rows = append(rows, opened)
			g.reach[o.row.ID] = g.reach[o.row.ID].Or(taken)
		}
	}
	if rows == nil {
		return false
	}
	in := c.Input()
	in.Open = must(set.FromRows(rows))
	g.Inputs = append(g.Inputs, in)
	return true
}
