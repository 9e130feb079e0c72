package backfill

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

// No block can have a segment before those that it links to, and an origin's oldest segments expire first.
//
// Invariant: each origin's old cells are asked for from the oldest, and the origins have equal weights in turn, so no origin's backlog waits for all of another's.

const (
	// askedPatches may be on their way from one builder, of fresh cells and of old ones, so that it need not wait for the next want.
	askedPatches = 2
	// An origin none of whose cells have come may have far larger ones than usual. One ask has so many of those.
	blindCells = 8
	// Up to secondedCells fresh cells, which two builders' feeds bring in a tick, are asked of a second builder too. To wait for the first to fail costs a tick and a half.
	secondedCells = 200
	// allPatchBytes is what the other builders together may send one in a tick: a third of 1 Gbit/s.
	allPatchBytes = 20 << 20
)

// PatchBytes is the most weight that is added to one export, beyond the last segment.
// The fewer the builders, the more each must send, or a backlog could expire faster than it came.
func PatchBytes(g *genesis.Genesis) int {
	return min(max(2*wire.AnswerBytes(g), allPatchBytes/len(g.Builders)), wire.MaxExportBytes(g))
}

// source is an origin, as far as its cells have been asked for. Announcements have no sizes, so an ask goes by those that came before.
type source struct {
	weight int   // of its recent cells, or 0 if none has come
	turn   int64 // how much weight of old cells each origin may have before its next
}

// sources has them by shard and origin.
type sources struct {
	all   [][]source
	turn  int64 // the last that was taken
	usual int   // a segment's weight at the rating
}

func newSources(g *genesis.Genesis) sources {
	ss := sources{usual: wire.AnswerBytes(g) / wire.AnswerCells(g)}
	for shard := range g.ShardCount() {
		ss.all = append(ss.all, make([]source, g.ShardSize(shard)))
	}
	return ss
}

func (ss *sources) of(name set.Name) *source { return &ss.all[name.Shard][name.Origin] }

func (ss *sources) weight(name set.Name) int { return cmp.Or(ss.of(name).weight, ss.usual) }

// charge puts off an origin's next turn. No origin saves up turns while none of its cells is due.
func (ss *sources) charge(name set.Name) {
	ss.turn = max(ss.turn, ss.of(name).turn)
	ss.of(name).turn = ss.turn + int64(ss.weight(name))
}

// came believes a rise at once, and a fall by degrees.
func (ss *sources) came(s *set.Segment) {
	from := ss.of(s.Name())
	from.weight = max(wire.Weight(s), (from.weight+wire.Weight(s))/2)
}

// A choice is the cells of an ask that is being made, and what is left of its bounds.
type choice struct {
	*Backfill
	rows   cells
	cells  int
	weight int
	room   *int // on the link
}

// choose asks a builder for as many of some cells, given in order, as it can deliver in time.
func (b *Backfill) choose(m *member, due []wire.Cells, a ask, room *int) []wire.Cells {
	if len(due) == 0 {
		return nil
	}
	c := choice{Backfill: b, rows: cells{}, weight: askedPatches*PatchBytes(b.g) - b.awaited(m, a.old), room: room}
	for i, row := range due {
		due[i].Origins = row.Origins.Minus(b.reserved[row.RowID])
		for _, earlier := range m.asks {
			due[i].Origins = due[i].Origins.Minus(earlier.rows[row.RowID])
		}
	}
	if a.old {
		c.inTurns(due)
	} else {
		c.youngest(due)
	}
	if len(c.rows) == 0 {
		return nil
	}
	a.rows, a.firm = c.rows, cells{}
	a.seconded = a.seconded && c.cells <= secondedCells
	for id, origins := range a.rows {
		if firm := origins.Minus(b.tried[id]); a.reserves {
			if a.seconded {
				firm = firm.And(b.once[id])
				b.once.add(id, origins)
			}
			a.firm.add(id, firm)
			b.reserved.add(id, firm)
		}
	}
	m.asks = append(m.asks, a)
	return a.rows.sorted()
}

// awaited is the likely weight of the old cells that a builder has yet to deliver, or of the fresh ones.
func (b *Backfill) awaited(m *member, old bool) (weight int) {
	for _, a := range m.asks {
		if a.old != old {
			continue
		}
		for id, origins := range a.rows {
			for origin := range origins.All() {
				weight += b.sources.weight(wire.Cells{RowID: id}.Cell(origin))
			}
		}
	}
	return weight
}

func (c *choice) full() bool { return c.weight <= 0 }

// take adds a cell if the ask has room, and if its origin's credit would pay for it with what has been asked already.
func (c *choice) take(name set.Name) bool {
	id := name.Row()
	origins := slices.Clone(c.rows[id])
	origins.Add(name.Origin)
	bytes := wire.RowBytes(origins)
	if c.rows[id] != nil {
		bytes -= wire.RowBytes(c.rows[id])
	}
	if c.full() || bytes > *c.room || len(c.rows) == wire.MaxRows/2 {
		c.weight = 0
		return false
	}
	if credit := c.credit(id.Shard); credit.Rationed().Has(name.Origin) && !credit.Order(id.Tick, name.Origin) {
		c.unpaid.add(id, origins.Minus(c.rows[id]))
		return false
	}
	c.cells++
	c.rows[id], c.weight, *c.room = origins, c.weight-c.sources.weight(name), *c.room-bytes
	return true
}

// youngest is for fresh cells, of which the youngest can still be on time.
func (c *choice) youngest(due []wire.Cells) {
	for _, row := range slices.Backward(due) {
		for origin := range row.Origins.All() {
			if c.take(row.Cell(origin)); c.full() {
				return
			}
		}
	}
}

// A head is an origin's oldest cell that has yet to be taken, and the rows after it.
type head struct {
	set.Name
	later []wire.Cells
	taken int
	turn  int64 // its source's
	order int   // among those of one turn
}

// heads is a heap, since an ask takes few of thousands.
type heads []*head

func (h heads) Len() int { return len(h) }
func (h heads) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].turn, h[j].turn), h[i].order-h[j].order) < 0
}
func (h heads) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *heads) Push(x any)   { *h = append(*h, x.(*head)) }

func (h *heads) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// inTurns takes, again and again, the oldest cell of the origin that has had the least weight.
func (c *choice) inTurns(due []wire.Cells) {
	for waiting := c.heads(due); len(waiting) > 0 && !c.full(); {
		h := heap.Pop(&waiting).(*head)
		if !c.take(h.Name) {
			continue
		}
		c.sources.charge(h.Name)
		i := slices.IndexFunc(h.later, func(row wire.Cells) bool { return row.Shard == h.Shard && row.Origins.Has(h.Origin) })
		if h.taken++; i >= 0 && (h.taken < blindCells || c.sources.of(h.Name).weight > 0) {
			h.Name, h.later, h.turn, h.order = h.later[i].Cell(h.Origin), h.later[i+1:], c.sources.of(h.Name).turn, -c.cells
			heap.Push(&waiting, h)
		}
	}
}

func (c *choice) heads(due []wire.Cells) heads {
	var all []head
	seen := make([]set.Bitmap, c.g.ShardCount())
	for i, row := range due {
		for origin := range row.Origins.Minus(seen[row.Shard]).All() {
			name := row.Cell(origin)
			all = append(all, head{Name: name, later: due[i+1:], turn: c.sources.of(name).turn, order: len(all)})
			seen[row.Shard].Add(origin)
		}
	}
	waiting := make(heads, len(all))
	for i := range all {
		waiting[i] = &all[i]
	}
	heap.Init(&waiting)
	return waiting
}
