// Package pool holds the segments that a node has: one version of each cell, which need not be proven yet.
//
// Invariant: a cell goes from unknown to live to dropped, or straight to dropped,
// and never back unless the clock goes back or its segment was void; and a live cell keeps its one version. Deferring a cell is no
// step on that way: it stays unknown, and is asked for later.
package pool

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A row is of interest from futureTicks before its time until nothing in it can be alive.
	futureTicks = 2
	spareTicks  = 4
	// FreshTicks is the age up to which a row may hold an item that is still within its six ticks.
	FreshTicks = 8
	// lingerTicks is how long a dropped segment is kept: peers' rows need its digest until they drop it too.
	lingerTicks = 4
	// expiredInTick is several times what the rating brings. More expire together only after a pause, or by design; the next ticks go on with those.
	expiredInTick = 32 << 10
	// slotTicks is more than a set has rows, so that nearly every row is found without a search.
	slotTicks = 512
)

// Pool is the grid. It is not safe for concurrent use.
type Pool struct {
	g         *genesis.Genesis
	now       set.Tick
	horizon   set.Tick // the age of the oldest row of interest
	rows      []*Row   // in order
	slots     []*Row   // by shard and the tick's low bits: one of the rows that have them, if any does
	lingering [lingerTicks][]*set.Segment
	lingered  []*set.Segment
	ticks     int
	shards    []Shard
	pardons   []pardon // oldest first
	looks     uint64
}

// A pardon is for a seat that changed hands in a tick.
type pardon struct {
	genesis.Seat
	at set.Tick
}

// Shard is what the pool knows of one shard as a whole.
type Shard struct {
	Items, Segments, Bytes int        // that are live
	Equivocators           set.Bitmap // origins that have proven two segments of one name
}

// New returns an empty pool.
func New(g *genesis.Genesis) *Pool {
	return &Pool{g: g, slots: make([]*Row, slotTicks*g.ShardCount()), horizon: set.Tick(item.MaxLifetime/g.Tick().Length()) + spareTicks, shards: make([]Shard, g.ShardCount())}
}

// Advance tells the pool which tick it is.
func (p *Pool) Advance(now set.Tick) { p.now = now }

// Now is the tick that it was last told.
func (p *Pool) Now() set.Tick { return p.now }

// Age is how many ticks ago a row began.
func (p *Pool) Age(id set.RowID) int { return int(p.now - id.Tick) }

// Fresh reports whether a row is young enough for its items to be in a hurry.
func (p *Pool) Fresh(id set.RowID) bool { return p.Age(id) <= FreshTicks }

// Young returns the first and last ticks of the rows that are both fresh and current.
func (p *Pool) Young() (first, last set.Tick) { return p.now - FreshTicks, p.now + futureTicks }

// Current reports whether a row is neither too old to matter nor from the future.
func (p *Pool) Current(id set.RowID) bool {
	return p.now-p.horizon <= id.Tick && id.Tick <= p.now+futureTicks
}

// Shard returns a shard's totals.
func (p *Pool) Shard(shard int) *Shard { return &p.shards[shard] }

// Pardon is for a seat that has a new key, which does not answer for the old one's rivals. Those can
// turn up until their rows have gone, so the seat is cleared now, and once more then.
func (p *Pool) Pardon(seat genesis.Seat) {
	p.shards[seat.Shard].Equivocators.Remove(seat.Origin)
	p.pardons = append(p.pardons, pardon{seat, p.now})
}

// Total adds up the shards' totals.
func (p *Pool) Total() (total Shard) {
	for _, s := range p.shards {
		total.Items, total.Segments, total.Bytes = total.Items+s.Items, total.Segments+s.Segments, total.Bytes+s.Bytes
	}
	return total
}

// Rows lists the rows in order. The caller must not change it.
func (p *Pool) Rows() []*Row { return p.rows }

func (p *Pool) search(id set.RowID) (int, bool) {
	return slices.BinarySearchFunc(p.rows, id, func(r *Row, id set.RowID) int { return r.ID.Compare(id) })
}

// noRow stands for a row that has nothing. It is never changed.
var noRow = new(Row)

func (p *Pool) slot(id set.RowID) **Row {
	return &p.slots[(uint(id.Shard)*slotTicks+uint(id.Tick)%slotTicks)%uint(len(p.slots))]
}

// Find returns a row to be read. If there is none, it returns an empty one.
func (p *Pool) Find(id set.RowID) *Row {
	p.looks++
	switch r := *p.slot(id); {
	case r == nil:
		return noRow
	case r.ID == id:
		return r
	}
	if i, found := p.search(id); found {
		return p.rows[i]
	}
	return noRow
}

// Looks counts the calls of Find. Nearly all work on a segment makes one, so tests hold a step's cost to that and not to a clock.
func (p *Pool) Looks() uint64 { return p.looks }

// Row returns a row to be changed, making it if need be.
func (p *Pool) Row(id set.RowID) *Row {
	r := p.Find(id)
	if r == noRow {
		r = newRow(id, p.g.ShardSize(id.Shard), &p.shards[id.Shard])
		i, _ := p.search(id)
		p.rows, *p.slot(id) = slices.Insert(p.rows, i, r), r
	}
	return r
}

// Live returns the live segment with a name, or nil.
func (p *Pool) Live(name set.Name) *set.Segment {
	if r := p.Find(name.Row()); r.Live.Has(name.Origin) {
		return r.cells[name.Origin]
	}
	return nil
}

// Column lists a relay's live cells, in order.
func (p *Pool) Column(seat genesis.Seat) (column []wire.Cells) {
	var own set.Bitmap
	own.Add(seat.Origin)
	for _, r := range p.rows {
		if r.ID.Shard == seat.Shard && r.Live.Has(seat.Origin) {
			column = append(column, wire.Cells{RowID: r.ID, Origins: own})
		}
	}
	return column
}

// Page lists live segments in order from after a name, until they hold at least limit items.
func (p *Pool) Page(after set.Name, limit int) (page []*set.Segment) {
	first, _ := p.search(after.Row())
	for _, r := range p.rows[first:] {
		for origin := range r.Live.All() {
			if s := r.cells[origin]; s.Name().Compare(after) > 0 {
				page = append(page, s)
				if limit -= s.Len(); limit <= 0 {
					return page
				}
			}
		}
	}
	return page
}

// Expire drops the segments whose items have all expired, and the rows past the
// horizon. By a clock that is in doubt it drops only what would not fit in a set.
func (p *Pool) Expire(now item.Time, trusted bool) (dropped []*set.Segment) {
	oldest := p.now - p.horizon
	for ; len(p.pardons) > 0 && p.pardons[0].at < oldest; p.pardons = p.pardons[1:] {
		p.shards[p.pardons[0].Shard].Equivocators.Remove(p.pardons[0].Origin)
	}
	if !trusted {
		now, oldest = math.MinInt64, math.MinInt64
	}
	ticks, last := set.Tick(0), set.Tick(math.MaxInt64)
	for _, r := range slices.Backward(p.rows) {
		if r.ID.Tick < last && !r.Live.Empty() {
			if ticks, last = ticks+1, r.ID.Tick; ticks > p.horizon+futureTicks {
				oldest = max(oldest, last)
				break
			}
		}
	}
	for _, r := range p.rows {
		if r.ID.Tick < oldest {
			dropped = r.expire(math.MaxInt64, dropped)
			*p.slot(r.ID) = nil
		} else if r.firstExpiry <= now && len(dropped) < expiredInTick {
			dropped = r.expire(now, dropped)
		}
	}
	p.rows = slices.DeleteFunc(p.rows, func(r *Row) bool { return r.ID.Tick < oldest })
	for _, r := range p.rows { // in case it shared a slot with one that has gone
		*p.slot(r.ID) = r
	}
	p.Linger(dropped)
	return dropped
}

// DropFuture drops the rows that are ahead of a clock which has been set back, as if they had never come.
func (p *Pool) DropFuture() (dropped []*set.Segment) {
	first, _ := p.search(set.RowID{Tick: p.now + futureTicks + 1})
	for _, r := range p.rows[first:] {
		dropped, *p.slot(r.ID) = r.expire(math.MaxInt64, dropped), nil
	}
	p.rows = slices.Delete(p.rows, first, len(p.rows))
	for _, r := range p.rows {
		*p.slot(r.ID) = r
	}
	return dropped
}

// Reopen makes every dropped cell unknown again, since a fast clock may be why it was dropped.
func (p *Pool) Reopen() {
	for _, r := range p.rows {
		r.Known, r.expired = append(r.Known[:0], r.Live...), nil
	}
}

// Vacate makes one dropped cell unknown again.
func (p *Pool) Vacate(name set.Name) {
	if r := p.Find(name.Row()); r != noRow && !r.Live.Has(name.Origin) {
		r.Known.Remove(name.Origin)
	}
}

// Settle drops the cells of a row that a finalized batch has. Those that have not come
// yet are marked as dropped too, so that a slower peer cannot bring them. A live
// rival of a settled segment stays: its items were not in the batch. It shows its origin up.
func (p *Pool) Settle(id set.RowID, origins set.Bitmap, settles func(*set.Segment) bool) (dropped []*set.Segment) {
	if !p.Current(id) {
		return nil
	}
	r := p.Row(id)
	for origin := range origins.And(r.Live).All() {
		if settles(r.cells[origin]) {
			dropped = append(dropped, r.drop(origin))
		} else {
			r.shard.Equivocators.Add(origin)
			r.Outrivalled.Add(origin)
		}
	}
	r.Known = append(r.Known[:0], r.Known.Or(origins)...)
	r.Deferred.Take(origins)
	p.Linger(dropped)
	return dropped
}

// Gone reports whether a name has left the pool, as it does when a batch takes it.
func (p *Pool) Gone(name set.Name) bool {
	r := p.Find(name.Row())
	return r.Known.Has(name.Origin) && !r.Live.Has(name.Origin)
}

// Expired reports whether a name has left the pool because its segment expired.
func (p *Pool) Expired(name set.Name) bool {
	return p.Gone(name) && p.Find(name.Row()).expired.Has(name.Origin)
}

// DropAll drops the live segments that match.
func (p *Pool) DropAll(match func(*set.Segment) bool) (dropped []*set.Segment) {
	for _, r := range p.rows {
		for origin := range r.Live.All() {
			if match(r.cells[origin]) {
				dropped = append(dropped, r.drop(origin))
			}
		}
	}
	p.Linger(dropped)
	return dropped
}

// Linger has segments forgotten in a few ticks, unless they are live then.
func (p *Pool) Linger(segments []*set.Segment) {
	due := &p.lingering[p.ticks%lingerTicks]
	*due = append(*due, segments...)
}

// Tick lets go of what has lingered long enough. Sweep frees it.
func (p *Pool) Tick() {
	p.Sweep(len(p.lingered))
	p.ticks++
	due := &p.lingering[p.ticks%lingerTicks]
	p.lingered, *due = *due, nil
}

// Sweep frees up to so many segments that have lingered, so that no step has a whole block's. The next Tick frees the rest.
func (p *Pool) Sweep(most int) {
	n := min(most, len(p.lingered))
	for _, s := range p.lingered[:n] {
		p.Forget(s)
	}
	if p.lingered = p.lingered[n:]; len(p.lingered) == 0 {
		p.lingered = nil
	}
}

// Forget frees a version, if it is there and is neither live nor the stub of a deferred cell.
func (p *Pool) Forget(s *set.Segment) { p.Find(s.Name().Row()).forget(s) }
