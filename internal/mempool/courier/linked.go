package courier

import (
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/set"
)

// A segment is included only after those that it links to (set.Link).
//
// Invariant: a builder vouches for a segment only once it vouches for all that this must wait for. So the same disks hold them all.

// unready is the synced segments that have no voucher yet, by the name that each waits for. All were live at the last tick, or since.
type unready map[set.Name][]waiter

type waiter struct {
	*set.Segment
	since uint64 // in ticks
}

// strandedTicks is longer than a backlog takes to come.
const strandedTicks = 20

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

// release looks again at the segments that wait for a name.
func (is *issuer) release(name set.Name) {
	waiting := is.unready[name]
	delete(is.unready, name)
	for _, w := range waiting {
		is.add(w)
	}
}

// releaseAll is for each tick, since links lapse and batches settle what they name.
func (is *issuer) releaseAll() {
	for _, name := range slices.SortedFunc(maps.Keys(is.unready), set.Name.Compare) {
		is.release(name)
	}
}
