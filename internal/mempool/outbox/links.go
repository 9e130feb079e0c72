package outbox

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A new segment links to the relay's pending ones, so that no batch has it before them (set.Link).
//
// Invariant: no item expires by waiting for a segment that could be lost with this relay. A link lasts for as long as the segment
// that it names only if that is safe, which is replicated. Any other ends in time for the new segment's first expiry.

// linking is what links are made from.
type linking struct {
	column    column
	lastSaved set.Tick // the last row of the checkpoint that this life began with
}

// column is the relay's live segments, by rising tick.
type column []pendingSegment

type pendingSegment struct {
	*set.Segment
	linked   bool     // this life has linked it to all before it
	safeFrom set.Tick // the first segment that took it for safe, or 0
}

func (c column) search(tick set.Tick) (int, bool) {
	return slices.BinarySearchFunc(c, tick, func(p pendingSegment, tick set.Tick) int { return cmp.Compare(p.Name().Tick, tick) })
}

func (c *column) add(s *set.Segment, linked bool) {
	i, _ := c.search(s.Name().Tick)
	for j := range (*c)[i:] {
		(*c)[i+j].linked = false
	}
	*c = slices.Insert(*c, i, pendingSegment{Segment: s, linked: linked})
}

func (c *column) remove(s *set.Segment) {
	if i, found := c.search(s.Name().Tick); found {
		*c = slices.Delete(*c, i, i+1)
	}
}

// A tie is a link that is being made.
type tie struct {
	*pendingSegment
	until item.Time
}

// implies reports whether a tie to a later segment makes one to an earlier needless, since that segment has its own.
func (t tie) implies(earlier tie) bool {
	return t.linked && t.until >= earlier.until && earlier.safeFrom <= t.Name().Tick
}

// links returns those of a new segment.
func (o *Outbox) links(tick set.Tick, bodies []item.Body) (links []set.Link) {
	g := o.cfg.Genesis
	if !g.Ordered || g.BlockInterval() == 0 {
		return nil
	}
	first := slices.MinFunc(bodies, func(a, b item.Body) int { return cmp.Compare(a.Expiry(), b.Expiry()) })
	pressed := first.Expiry().Add(-chain.LastCall(g))
	var ties []tie
	for _, p := range slices.Backward(o.predecessors(tick)) {
		t := tie{p, p.Expiry()}
		if p.safeFrom == 0 {
			t.until = min(t.until, pressed)
		}
		if t.until > o.mesh.Time() && !slices.ContainsFunc(ties, func(later tie) bool { return later.implies(t) }) {
			ties = append(ties, t)
		}
	}
	for _, t := range thin(ties) {
		links = append(links, set.NewLink(tick, t.Name().Tick, t.until, g.Tick()))
	}
	return links
}

// predecessors lists the segments that one of a tick follows, and notes which are safe.
func (o *Outbox) predecessors(tick set.Tick) (list []*pendingSegment) {
	var stuck []set.Name
	for i := range o.linking.column {
		p := &o.linking.column[i]
		if age := tick - p.Name().Tick; age <= 0 || age > set.MaxLinkTicks || p.Term() != o.cfg.Term { // the seat's last key may have been stolen
			continue
		}
		if !p.linked && o.waitsInVain(p.Segment, stuck) {
			stuck = append(stuck, p.Name())
			continue
		}
		if p.safeFrom == 0 && o.owner.Replicated(p.Segment) {
			p.safeFrom = tick
		}
		list = append(list, p)
	}
	return list
}

// waitsInVain reports whether a segment of an earlier life links to one that a crash has taken, or to one of some that do.
// The log had the items of both, so they are in a later segment too.
func (o *Outbox) waitsInVain(s *set.Segment, stuck []set.Name) bool {
	return slices.ContainsFunc(s.Links(), func(l set.Link) bool {
		name, until := l.Target(s.Name(), o.cfg.Genesis.Tick())
		return o.mesh.Time() < until && (o.wentWithACrash(name) || slices.Contains(stuck, name))
	})
}

// wentWithACrash reports whether one of the relay's segments is neither pending nor in a batch.
// A checkpoint leaves out what batches have had, so of a segment from before it only their notices can tell.
func (o *Outbox) wentWithACrash(name set.Name) bool {
	if o.mesh.Pool().Find(name.Row()).Known.Has(name.Origin) {
		return false
	}
	kept := o.mesh.Chain().AllKept()
	return name.Tick > o.linking.lastSaved || len(kept) > 0 && kept[0].Head.Date() < o.cfg.Genesis.Tick().Start(name.Tick)
}

// thin leaves as many ties as a segment has room for. Those go that outlast a tie to a later segment by the least.
func thin(ties []tie) []tie {
	for len(ties) > set.MaxLinks {
		weakest, least, latest := 0, item.Time(0), ties[0].until
		for i := 1; i < len(ties); i++ {
			if gain := max(0, ties[i].until-latest); weakest == 0 || gain <= least {
				weakest, least = i, gain
			}
			latest = max(latest, ties[i].until)
		}
		ties = slices.Delete(ties, weakest, weakest+1)
	}
	return ties
}
