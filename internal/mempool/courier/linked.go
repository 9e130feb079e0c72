package courier

import (
	"slices"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A segment is included only after those that it links to (set.Link).
//
// Invariant: a builder vouches for a segment only once it vouches for all that this must wait for. So the same disks hold them all.

// unready is the synced segments that have no voucher yet, by the name that each waits for. All were live within reviewTicks.
type unready map[set.Name][]waiter

type waiter struct {
	*set.Segment
	since uint64    // in ticks
	until item.Time // when the link by which it waits lapses
}

const (
	// strandedTicks is longer than a backlog takes to come.
	strandedTicks = 20
	// In reviewTicks every waiter is looked at once, in case it has been dropped.
	reviewTicks = 16
)

// Stranded lists the live segments that have long waited for others. No block will show whether they have rivals, so the builder must.
func (c *Courier) Stranded() (stranded []*set.Segment) {
	for _, waiting := range c.issuer.unready {
		for _, w := range waiting {
			if w.since+strandedTicks < c.mesh.Ticks() && c.mesh.Live(w.Name()) == w.Segment {
				stranded = append(stranded, w.Segment)
			}
		}
	}
	slices.SortFunc(stranded, func(a, b *set.Segment) int { return a.Name().Compare(b.Name()) })
	return stranded
}

// Waits reports whether a segment's links keep its voucher back.
func (c *Courier) Waits(s *set.Segment) bool {
	_, _, waits := c.issuer.awaited(s)
	return waits
}

// awaited returns a name that a segment must wait for, and until when, unless each is synced or has left the pool.
func (is *issuer) awaited(s *set.Segment) (set.Name, item.Time, bool) {
	for _, link := range s.Links() {
		name, until := link.Target(s.Name(), is.cfg.Genesis.Tick())
		if !is.mesh.Pool().Gone(name) && is.mesh.Time() < until && !is.synced[name.Row()].Has(name.Origin) {
			return name, until, true
		}
	}
	return set.Name{}, 0, false
}

// release looks again at the segments that wait for a name.
func (is *issuer) release(name set.Name) {
	waiting := is.unready[name]
	delete(is.unready, name)
	for _, w := range waiting {
		is.add(w)
	}
}

// releaseDue is for each tick, since links lapse and batches settle what they name. A backlog comes youngest first, so nearly all of it may be waiting.
func (is *issuer) releaseDue() {
	var due []set.Name
	now := is.mesh.Time()
	lapsed := func(w waiter) bool { return w.until <= now }
	for name, waiting := range is.unready {
		if (is.mesh.Ticks()+uint64(name.Origin))%reviewTicks == 0 || is.mesh.Pool().Gone(name) || slices.ContainsFunc(waiting, lapsed) {
			due = append(due, name)
		}
	}
	slices.SortFunc(due, set.Name.Compare)
	for _, name := range due {
		is.release(name)
	}
}
