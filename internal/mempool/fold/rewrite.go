package fold

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/set"
)

// The urgencies of a change to a row, from most to least.
const (
	fresh   = iota // its items are in a hurry
	own            // it gains a segment of the node's own
	late           // it gains another's
	cleanup        // it only loses some
)

// change is a row in which the aggregate differs from the pool.
type change struct {
	id      set.RowID
	urgency int
	since   uint64
	cost    int
}

// Ration returns a Plan's Rewrites: the fresh rows, and as many others as there is room for, at some cost each.
// So no fold grows with what is pending. Rows that gain some of the node's own cells come first, and then those that have waited longest.
func (f *Folder) Ration(room int, ours set.Bitmap, cost func(r *pool.Row, added, dropped set.Bitmap) int) func(set.RowID) bool {
	var changes []change
	for r, last := range f.rows() {
		folded := last.Origins()
		if r.Live.Empty() || r.Live.Equal(folded) { // one that has emptied costs next to nothing
			continue
		}
		added, dropped := r.Live.Minus(folded), folded.Minus(r.Live)
		c := change{r.ID, cleanup, cmp.Or(f.waiting[r.ID], f.ticks), cost(r, added, dropped)}
		switch {
		case f.pool.Fresh(r.ID):
			c.urgency = fresh
		case added.Common(ours) > 0:
			c.urgency = own
		case added != nil:
			c.urgency = late
		}
		changes = append(changes, c)
	}
	slices.SortFunc(changes, func(a, b change) int {
		return cmp.Or(a.urgency-b.urgency, cmp.Compare(a.since, b.since), b.id.Compare(a.id))
	})
	waiting := map[set.RowID]uint64{}
	for _, c := range changes {
		if room -= c.cost; room < 0 && c.urgency != fresh {
			waiting[c.id] = c.since
		}
	}
	f.waiting = waiting
	return func(id set.RowID) bool {
		_, waits := waiting[id]
		return !waits
	}
}
