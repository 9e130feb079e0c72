package fold

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

// The urgencies of a change to a row, from most to least.
const (
	urgent  = iota // the row is fresh, or gains a segment of our own
	late           // it gains another's
	cleanup        // it only loses some
)

// change is a row in which the aggregate differs from the pool.
type change struct {
	id      set.RowID
	urgency int
	since   uint64
	bytes   int
}

// rewritable says which rows this tick's fold may change. A relay changes no more
// than one offer can describe, so its set encoding does not grow with what is pending,
// and no peer falls behind its offers. The rows that wait go first in a later tick.
func (f *Folder) rewritable() func(set.RowID) bool {
	if !f.cfg.Genesis.IsRelay(f.cfg.Self) {
		return func(set.RowID) bool { return true }
	}
	changes := f.changes()
	slices.SortFunc(changes, func(a, b change) int {
		return cmp.Or(a.urgency-b.urgency, cmp.Compare(a.since, b.since), b.id.Compare(a.id))
	})
	room, waiting := wire.SetBudget(f.cfg.Genesis)*5/8, map[set.RowID]uint64{}
	for _, c := range changes {
		if room -= c.bytes; room < 0 && !f.pool.Fresh(c.id) {
			waiting[c.id] = c.since
		}
	}
	f.waiting = waiting
	return func(id set.RowID) bool {
		_, waits := waiting[id]
		return !waits
	}
}

// changes leaves out the rows that have emptied, which cost next to nothing.
func (f *Folder) changes() (changes []change) {
	self := f.cfg.Genesis.Seat(f.cfg.Self).Origin
	for _, r := range f.pool.Rows() {
		folded := f.aggregate.Set.Row(r.ID).Origins()
		if r.Live.Empty() || r.Live.Equal(folded) {
			continue
		}
		added, dropped := r.Live.Minus(folded), folded.Minus(r.Live)
		c := change{r.ID, cleanup, cmp.Or(f.waiting[r.ID], f.ticks), wire.ChangeBytes + wire.RowBytes(added, dropped)}
		switch {
		case f.pool.Fresh(r.ID) || added.Has(self):
			c.urgency = urgent
		case added != nil:
			c.urgency = late
		}
		changes = append(changes, c)
	}
	return changes
}
