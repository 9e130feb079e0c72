package courier

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A segment is included only after those that it links to (set.Link).
//
// Invariant: a builder vouches for a segment only once it vouches for all that this must wait for. So the same disks hold them all.
// One gap holds up all of its relay's later segments, so a whole backlog may be waiting. No step or tick looks at more than a fixed number.

const (
	// A relay is stranded once its oldest waiter has waited for strandedTicks, and what that waits for is not on its way. Each relay is judged once in judgedEvery ticks.
	strandedTicks, judgedEvery = 20, 4
	// A tick looks at each relay's oldest waiter, and at about reviewedInTick others, since links lapse and batches settle what they name.
	reviewedInTick = 4096
	// A step goes through about releasedInStep waiters, which takes a few milliseconds if all are released. The next step goes on.
	releasedInStep = 8 << 10
)

// unready is the synced segments that have no voucher yet.
type unready struct {
	lines    []line // by relay
	cells    map[set.RowID]set.Bitmap
	due      []genesis.Node // the relays whose lines have something freed
	reviewed genesis.Node   // the last whose line was
	stranded []set.Bitmap   // origins, by shard
}

// A line is one relay's waiters, from the oldest.
type line struct {
	waiters []waiter
	freed   tickMask // those that wait for one of these ticks may have to wait no more
}

// A waiter has all that it takes to tell whether it still waits, since a look at the segment itself would miss the cache.
type waiter struct {
	segment *set.Segment
	tick    set.Tick
	until   item.Time // when the link by which it waits lapses
	since   uint32    // in ticks
	back    uint8     // how many ticks that link reaches
	last    bool      // it is the segment's last link
}

func (w waiter) awaited() set.Tick { return w.tick - set.Tick(w.back) }

// A tickMask has a bit for each tick that a link can reach.
type tickMask [(set.MaxLinkTicks + 1) / 64]uint64

func (m *tickMask) add(t set.Tick)      { m[uint8(t)/64] |= 1 << (uint8(t) % 64) }
func (m *tickMask) has(t set.Tick) bool { return m[uint8(t)/64]>>(uint8(t)%64)&1 != 0 }

func newUnready(g *genesis.Genesis) unready {
	return unready{lines: make([]line, len(g.Relays)), cells: map[set.RowID]set.Bitmap{}, stranded: make([]set.Bitmap, g.ShardCount())}
}

// Stranded reports whether a cell waits for a segment which may never come. No block will show whether it has a rival, so the builder must.
func (c *Courier) Stranded(name set.Name) bool {
	u := &c.issuer.unready
	return u.stranded[name.Shard].Has(name.Origin) && u.cells[name.Row()].Has(name.Origin)
}

// WithStranded returns some origins, and those whose cells in a row are stranded.
func (c *Courier) WithStranded(id set.RowID, origins set.Bitmap) set.Bitmap {
	if u := &c.issuer.unready; !u.stranded[id.Shard].Within(origins) {
		return u.cells[id].And(u.stranded[id.Shard]).Or(origins)
	}
	return origins
}

// Waits reports whether a segment's links keep its voucher back.
func (c *Courier) Waits(s *set.Segment) bool {
	if c.Stranded(s.Name()) {
		return true
	}
	_, waits := c.issuer.waiterOf(s)
	return waits
}

// waiterOf returns the first link that keeps a segment waiting, if any does.
func (is *issuer) waiterOf(s *set.Segment) (waiter, bool) {
	links, from := s.Links(), s.Name()
	for i, link := range links {
		if to, until := link.Target(from, is.cfg.Genesis.Tick()); is.binds(to, until) {
			return waiter{s, from.Tick, until, uint32(is.mesh.Ticks()), uint8(from.Tick - to.Tick), i == len(links)-1}, true
		}
	}
	return waiter{}, false
}

// binds reports whether a link has yet to lapse, and what it names has had no voucher and has not left the pool.
func (is *issuer) binds(to set.Name, until item.Time) bool {
	return is.mesh.Time() < until && !is.synced[to.Row()].Has(to.Origin) && !is.mesh.Pool().Gone(to)
}

func nameAt(seat genesis.Seat, tick set.Tick) set.Name {
	return set.Name{Tick: tick, Shard: seat.Shard, Origin: seat.Origin}
}

// add takes a segment that has been synced.
func (is *issuer) add(s *set.Segment) {
	name, u := s.Name(), &is.unready
	live := is.mesh.Live(name)
	if live == nil || live != s && live.Digest() != s.Digest() || is.synced[name.Row()].Has(name.Origin) {
		return
	}
	relay := is.cfg.Genesis.RelayAt(genesis.SeatOf(name))
	w, waits := is.waiterOf(live)
	if !waits {
		is.vouch(name, live)
		u.free(relay, name.Tick)
		return
	}
	l := &u.lines[relay]
	if n := len(l.waiters); n == 0 || l.waiters[n-1].tick < w.tick {
		l.waiters = append(l.waiters, w)
	} else if i, found := slices.BinarySearchFunc(l.waiters, w.tick, func(w waiter, t set.Tick) int { return cmp.Compare(w.tick, t) }); !found {
		l.waiters = slices.Insert(l.waiters, i, w)
	} else if l.waiters[i].segment != live {
		l.waiters[i] = w
	}
	origins := u.cells[name.Row()]
	origins.Add(name.Origin)
	u.cells[name.Row()] = origins
}

// free has those of a relay's segments looked at again that wait for its segment of some tick.
func (u *unready) free(relay genesis.Node, tick set.Tick) {
	if l := &u.lines[relay]; len(l.waiters) > 0 {
		if l.freed == (tickMask{}) {
			u.due = append(u.due, relay)
		}
		l.freed.add(tick)
	}
}

// release vouches for those that need wait no longer, as far as one step may.
func (is *issuer) release() {
	u := &is.unready
	for room := releasedInStep; room > 0 && len(u.due) > 0; u.due = u.due[1:] {
		l, seat := &u.lines[u.due[0]], is.cfg.Genesis.Seat(u.due[0])
		room -= len(l.waiters)
		left := l.waiters[:0]
		for _, w := range l.waiters {
			if !l.freed.has(w.awaited()) || is.stillWaits(seat, &w) {
				left = append(left, w)
			} else {
				l.freed.add(w.tick)
				u.cells[nameAt(seat, w.tick).Row()].Remove(seat.Origin)
			}
		}
		clear(l.waiters[len(left):])
		if *l = (line{waiters: left}); len(left) == 0 {
			l.waiters = nil
		}
	}
}

// stillWaits vouches for a waiter if it can.
func (is *issuer) stillWaits(seat genesis.Seat, w *waiter) bool {
	name := nameAt(seat, w.tick)
	switch {
	case is.mesh.Live(name) != w.segment || is.synced[name.Row()].Has(name.Origin):
		return false
	case is.binds(nameAt(seat, w.awaited()), w.until):
		return true
	case !w.last:
		if next, waits := is.waiterOf(w.segment); waits {
			next.since = w.since
			*w = next
			return true
		}
	}
	is.vouch(name, w.segment)
	return false
}

// review is for each tick.
func (is *issuer) review() {
	u := &is.unready
	maps.DeleteFunc(u.cells, func(_ set.RowID, origins set.Bitmap) bool { return origins.Empty() })
	for relay := range u.lines {
		is.reviewOldest(relay)
	}
	for i, room := 0, reviewedInTick; i < len(u.lines) && room > 0; i++ {
		u.reviewed = (u.reviewed + 1) % len(u.lines)
		for _, w := range u.lines[u.reviewed].waiters {
			u.free(u.reviewed, w.awaited())
			room--
		}
	}
}

func (is *issuer) reviewOldest(relay genesis.Node) {
	u, seat := &is.unready, is.cfg.Genesis.Seat(relay)
	if len(u.lines[relay].waiters) == 0 {
		u.stranded[seat.Shard].Remove(seat.Origin)
		return
	}
	w := u.lines[relay].waiters[0]
	switch earlier := nameAt(seat, w.awaited()); {
	case !is.binds(earlier, w.until) || is.mesh.Pool().Gone(nameAt(seat, w.tick)):
		u.free(relay, earlier.Tick)
	case (is.mesh.Ticks()+uint64(relay))%judgedEvery != 0:
	case uint32(is.mesh.Ticks())-w.since > strandedTicks && !is.coming(earlier):
		u.stranded[seat.Shard].Add(seat.Origin)
	default:
		u.stranded[seat.Shard].Remove(seat.Origin)
	}
}
