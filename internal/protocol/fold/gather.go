package fold

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/protocol/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// overdueTicks is how long a cover may wait for some newer claim to take in all that it has.
// By the time that other builders ask for a cell it must be in the aggregate: a patch takes
// only a few covers, and hostile feeds can always offer more.
const overdueTicks = 2

// Gathering is a choice of inputs, and the live segments that they reach.
type Gathering struct {
	Inputs []proof.Input
	reach  map[set.RowID]set.Bitmap
	lacks  []lack // in order
}

// lack is the wanted cells of one row that no chosen input has.
type lack struct {
	row     *pool.Row
	origins set.Bitmap
}

// Reaches reports whether a fold of the inputs can have the live segment of that name.
func (g *Gathering) Reaches(name set.Name) bool { return g.reach[name.Row()].Has(name.Origin) }

// Gather chooses inputs for the live cells that want picks: the node's own aggregate,
// and up to so many claims.
func (f *Folder) Gather(want func(*pool.Row) set.Bitmap, claims []Claim, most int) *Gathering {
	g := f.begin(want)
	f.gather(g, claims, most, most)
	return g
}

func (f *Folder) begin(want func(*pool.Row) set.Bitmap) *Gathering {
	g := &Gathering{reach: make(map[set.RowID]set.Bitmap)}
	for _, r := range f.pool.Rows() {
		wanted := want(r)
		if wanted.Empty() {
			continue
		}
		folded := f.aggregate.Set.Row(r.ID).Origins()
		g.reach[r.ID] = folded.And(wanted)
		if origins := wanted.Minus(folded); origins != nil {
			g.lacks = append(g.lacks, lack{r, origins})
		}
	}
	if len(f.aggregate.Set.Rows()) > 0 {
		g.Inputs = append(g.Inputs, f.input)
	}
	return g
}

func (g *Gathering) lack(id set.RowID) set.Bitmap {
	if i, found := slices.BinarySearchFunc(g.lacks, id, func(l lack, id set.RowID) int { return l.row.ID.Compare(id) }); found {
		return g.lacks[i].origins
	}
	return nil
}

// supply moves a cell into reach.
func (g *Gathering) supply(name set.Name) {
	reach := g.reach[name.Row()]
	reach.Add(name.Origin)
	g.reach[name.Row()] = reach
	g.lack(name.Row()).Remove(name.Origin)
}

// candidate is a claim, and the most that it can still add.
type candidate struct {
	Claim
	gain int
}

// gather takes up to usual claims, each time the one that adds the most, and
// up to most for the sake of overdue covers. Those get every other choice.
func (f *Folder) gather(g *Gathering, claims []Claim, usual, most int) {
	candidates := f.candidates(g, claims)
	for taken := 0; taken < most; {
		var overdue *set.Segment
		if taken >= usual || (uint64(taken)+f.ticks)%2 == 1 {
			overdue = f.overdue(g)
		}
		if overdue == nil && taken >= usual {
			return
		}
		i := g.best(candidates, overdue)
		if i < 0 {
			return
		}
		if g.take(candidates[i]) {
			taken++
		}
		candidates = slices.Delete(candidates, i, i+1)
	}
}

func (f *Folder) candidates(g *Gathering, claims []Claim) (candidates []candidate) {
	seen := make(map[Claim]bool, len(claims))
	add := func(c Claim) {
		if !seen[c] {
			seen[c] = true
			candidates = append(candidates, candidate{c, g.gain(c)})
		}
	}
	for _, c := range claims {
		add(c)
	}
	for _, c := range slices.Backward(f.covers) {
		add(c.Claim)
	}
	return slices.DeleteFunc(candidates, func(c candidate) bool { return c.gain == 0 })
}

// overdue returns a lacking segment of the oldest cover that has waited too long, or nil.
func (f *Folder) overdue(g *Gathering) *set.Segment {
	for _, c := range f.covers {
		if f.ticks-c.keptAt < overdueTicks {
			break
		}
		for _, s := range c.first {
			if g.lack(s.Name().Row()).Has(s.Name().Origin) {
				return s
			}
		}
	}
	return nil
}

// best returns the index of the candidate that adds most, or -1. If there is a segment that it must have,
// any claim that has that very version will do: the old cover itself would add little else.
func (g *Gathering) best(candidates []candidate, must *set.Segment) int {
	best, most := -1, 0
	for i := range candidates {
		c := &candidates[i]
		if c.gain <= most || must != nil && !c.Origins(must.Name().Row()).Has(must.Name().Origin) {
			continue // gains only fall, so most need not be counted again
		}
		if c.gain = g.gain(c); c.gain > most && (must == nil || has(c, must)) {
			best, most = i, c.gain
		}
	}
	return best
}

func has(c Claim, s *set.Segment) bool {
	theirs := c.Open(s.Name().Row()).Segment(s.Name().Origin)
	return theirs != nil && theirs.Digest() == s.Digest()
}

func (g *Gathering) gain(c Claim) (cells int) {
	for _, l := range g.lacks {
		cells += c.Origins(l.row.ID).Common(l.origins)
	}
	return cells
}

// take opens the rows of a claim that have something lacking, and makes it an input if any does.
func (g *Gathering) take(c Claim) bool {
	var rows []*set.Row
	for _, l := range g.lacks {
		if c.Origins(l.row.ID).Common(l.origins) == 0 {
			continue
		}
		opened := c.Open(l.row.ID)
		var taken set.Bitmap
		for _, s := range opened.Pick(l.origins) {
			origin := s.Name().Origin
			if live := l.row.Cell(origin); s == live || s.Digest() == live.Digest() { // or else it has a rival
				taken.Add(origin)
				l.origins.Remove(origin)
			}
		}
		if taken != nil {
			rows = append(rows, opened)
			g.reach[l.row.ID] = g.reach[l.row.ID].Or(taken)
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

// Extract returns the witness for some cells of the node's aggregate, as far as they are live. It costs nothing for the other rows.
func (f *Folder) Extract(wanted map[set.RowID]set.Bitmap, cutoff item.Time) proof.Fold {
	var rows []*set.Row
	for _, id := range slices.SortedFunc(maps.Keys(wanted), set.RowID.Compare) {
		if segments := f.aggregate.Set.Row(id).Pick(wanted[id].And(f.pool.Find(id).Live)); len(segments) > 0 {
			rows = append(rows, must(set.NewRow(segments)))
		}
	}
	return proof.Fold{Inputs: []proof.Input{f.input}, Output: must(set.FromRows(rows)), Cutoff: cutoff}
}

// assemble returns what is in reach in the rows that may be rewritten, and the
// aggregate's other rows as they are. It shares those that have not changed.
func (f *Folder) assemble(g *Gathering, rewritten func(set.RowID) bool) set.Set {
	var rows []*set.Row
	for _, r := range f.pool.Rows() {
		switch origins, last := g.reach[r.ID], f.aggregate.Set.Row(r.ID); {
		case last != nil && (!rewritten(r.ID) || origins.Equal(last.Origins())):
			rows = append(rows, last)
		case !origins.Empty():
			segments := make([]*set.Segment, 0, origins.Len())
			for origin := range origins.All() {
				segments = append(segments, r.Cell(origin))
			}
			rows = append(rows, must(set.NewRow(segments)))
		}
	}
	return must(set.FromRows(rows))
}

// must is for constructors whose arguments are in order because the pool is.
func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprint("fold: the pool is out of order: ", err))
	}
	return value
}
