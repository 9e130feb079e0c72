package builder

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// sequence keeps a proposal to what its segments' links allow: see set.Link.
type sequence struct {
	tick  set.Cadence
	now   item.Time // no later than the block's date
	had   func(set.Name, set.Term) bool
	seats *roster.Roster
}

// A target is what a link waits for: a segment of a name, and of at least some term.
type target struct {
	name  set.Name
	least set.Term
}

func (q sequence) awaited(s linked, link set.Link) (_ target, until item.Time) {
	earlier, until := link.Target(s.Name(), q.tick)
	return target{earlier, q.seats.LeastLinked(s.Term(), earlier)}, until
}

func (q sequence) binds(t target, until item.Time) bool {
	return q.now < until && q.had != nil && !q.had(t.name, t.least)
}

// unblocked returns a test of whether a segment fits a block, with some version of each that it must wait for. Any other yields its name to a rival.
func (b *Builder) unblocked(q sequence, fits func(*set.Segment) bool) (test func(*set.Segment) bool) {
	reached := map[target]bool{}
	reaches := func(t target) bool {
		if _, known := reached[t]; !known {
			reached[t] = false // a link may name its own segment
			live, meets := b.mesh.Live(t.name), func(s *set.Segment) bool { return s.Term() >= t.least && test(s) }
			reached[t] = live != nil && meets(live) || slices.ContainsFunc(b.orphans.Named(t.name), meets)
		}
		return reached[t]
	}
	return func(s *set.Segment) bool {
		return fits(s) && !slices.ContainsFunc(s.Links(), func(link set.Link) bool {
			t, until := q.awaited(s, link)
			return q.binds(t, until) && !reaches(t)
		})
	}
}

// owedTicks is the age at which a block first owes a segment, by promise 3.
const owedTicks = 6

// lastOwed is the newest row that the last block may have owed, so it is overdue and can't wait for another. A row's first items are logged a tick before it begins.
func (b *Builder) lastOwed() set.Tick {
	tip := b.mesh.Chain().Tip()
	if tip == nil {
		return 0
	}
	return b.cfg.Genesis.Tick().At(tip.Head.Date()) + 1 - owedTicks
}

// leftOut names the live segments that a proposal's proofs don't reach. Their origins' next segments have no links to them yet.
// So that those keep their order, it names them too, unless they are of an overdue row. Nor does it name one
// with an item that expires before the next block, or any earlier one, since that may link to it.
func leftOut(live snapshot, reaches func(set.Name) bool, overdue set.Tick, next item.Time) map[set.Name]bool {
	left, behind, held := map[set.Name]bool{}, map[genesis.Seat]bool{}, map[genesis.Seat][]set.Name{}
	for _, r := range live {
		for _, s := range r.segments {
			switch name, seat := s.Name(), genesis.SeatOf(s.Name()); {
			case !reaches(name):
				left[name], behind[seat] = true, true
			case !behind[seat] || name.Tick <= overdue:
			case expiresBy(s, next):
				held[seat] = nil
			default:
				held[seat] = append(held[seat], name)
			}
		}
	}
	for _, names := range held {
		for _, name := range names {
			left[name] = true
		}
	}
	return left
}

type linked interface {
	Name() set.Name
	Term() set.Term
	Links() []set.Link
}

// inSequence leaves out each segment that must wait for one which is neither in the list nor in a batch. It keeps
// the order of the rest, but moves a segment up before any that links to it, so that a full block takes them in turn.
func inSequence[S linked](q sequence, segments []S) []S {
	const unseen, waits, placed = 0, 1, 2
	var places byCell[int32] // counted from 1
	states, result := make([]uint8, len(segments)), make([]S, 0, len(segments))
	for i, s := range segments {
		*places.at(s.Name()) = int32(i + 1)
	}
	var place func(int) bool
	place = func(i int) bool {
		if states[i] != unseen {
			return states[i] == placed
		}
		states[i] = waits
		for _, link := range segments[i].Links() {
			t, until := q.awaited(segments[i], link)
			if j := int(places.get(t.name)) - 1; !(j >= 0 && segments[j].Term() >= t.least && place(j)) && q.binds(t, until) {
				return false
			}
		}
		states[i], result = placed, append(result, segments[i])
		return true
	}
	for i := range segments {
		place(i)
	}
	return result
}
