package courier

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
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
	// A step goes through about releasedInStep waiters, which takes 3 ms if all are released. The next step goes on.
	releasedInStep = 16 << 10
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

type waiter struct {
	*set.Segment
	tick, awaited set.Tick
	since         uint64 // in ticks
}

// A tickMask has a bit for each tick that a link can reach.
type tickMask [(set.MaxLinkTicks + 1) / 64]uint64

func (m *tickMask) add(t set.Tick)      { m[uint8(t)/64] |= 1 << (uint8(t) % 64) }
func (m *tickMask) has(t set.Tick) bool { return m[uint8(t)/64]>>(uint8(t)%64)&1 != 0 }

func newUnready(g *genesis.Genesis) unready {
	return unready{lines: make([]line, len(g.Relays)), cells: map[set.RowID]set.Bitmap{}, stranded: make([]set.Bitmap, g.ShardCount())}
}

// Stranded returns a row's cells that wait for a segment which may never come. No block will show whether they have rivals, so the builder must.
func (c *Courier) Stranded(id set.RowID) set.Bitmap {
	if u := &c.issuer.unready; !u.stranded[id.Shard].Empty() {
		return u.cells[id].And(u.stranded[id.Shard])
	}
	return nil
}

// Waits reports whether a segment's links keep its voucher back.
func (c *Courier) Waits(s *set.Segment) bool {
	_, waits := c.issuer.awaited(s)
	return waits
}

// awaited returns a name that a segment must wait for, unless each is synced or has left the pool.
func (is *issuer) awaited(s *set.Segment) (set.Name, bool) {
	for _, link := range s.Links() {
		name, until := link.Target(s.Name(), is.cfg.Genesis.Tick())
		if !is.mesh.Pool().Gone(name) && is.mesh.Time() < until && !is.synced[name.Row()].Has(name.Origin) {
			return name, true
		}
	}
	return set.Name{}, false
}

// add takes a segment that has been synced.
func (is *issuer) add(s *set.Segment) {
	name, u := s.Name(), &is.unready
	if !is.unvouched(s) {
		return
	}
	earlier, waits := is.awaited(s)
	relay := is.cfg.Genesis.RelayAt(genesis.SeatOf(name))
	if !waits {
		is.vouch(s)
		u.free(relay, name.Tick)
		return
	}
	l, w := &u.lines[relay], waiter{s, name.Tick, earlier.Tick, is.mesh.Ticks()}
	if i, found := slices.BinarySearchFunc(l.waiters, w.tick, func(w waiter, t set.Tick) int { return cmp.Compare(w.tick, t) }); !found {
		l.waiters = slices.Insert(l.waiters, i, w)
	} else if l.waiters[i].Digest() != s.Digest() {
		l.waiters[i] = w
	}
	origins := u.cells[name.Row()]
	origins.Add(name.Origin)
	u.cells[name.Row()] = origins
}

// unvouched reports whether a segment is live, and has had no voucher.
func (is *issuer) unvouched(s *set.Segment) bool {
	name := s.Name()
	live := is.mesh.Live(name)
	return (live == s || live != nil && live.Digest() == s.Digest()) && !is.synced[name.Row()].Has(name.Origin)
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
		l := &u.lines[u.due[0]]
		room -= len(l.waiters)
		left := l.waiters[:0]
		for _, w := range l.waiters {
			if !l.freed.has(w.awaited) || is.stillWaits(l, &w) {
				left = append(left, w)
			}
		}
		clear(l.waiters[len(left):])
		if *l = (line{waiters: left}); len(left) == 0 {
			l.waiters = nil
		}
	}
}

// stillWaits vouches for a waiter if it can.
func (is *issuer) stillWaits(l *line, w *waiter) bool {
	if is.unvouched(w.Segment) {
		if earlier, waits := is.awaited(w.Segment); waits {
			w.awaited = earlier.Tick
			return true
		}
		is.vouch(w.Segment)
	}
	l.freed.add(w.tick)
	is.unready.cells[w.Name().Row()].Remove(w.Name().Origin)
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
			u.free(u.reviewed, w.awaited)
			room--
		}
	}
	is.release()
}

func (is *issuer) reviewOldest(relay genesis.Node) {
	u, seat := &is.unready, is.cfg.Genesis.Seat(relay)
	if len(u.lines[relay].waiters) == 0 {
		u.stranded[seat.Shard].Remove(seat.Origin)
		return
	}
	w := u.lines[relay].waiters[0]
	earlier, waits := is.awaited(w.Segment)
	switch {
	case !waits || !is.unvouched(w.Segment):
		u.free(relay, w.awaited)
	case (is.mesh.Ticks()+uint64(relay))%judgedEvery != 0:
	case w.since+strandedTicks < is.mesh.Ticks() && !is.coming(earlier):
		u.stranded[seat.Shard].Add(seat.Origin)
	default:
		u.stranded[seat.Shard].Remove(seat.Origin)
	}
}
