package chain

import (
	"fmt"
	"maps"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A relay's items must not overtake those that it has replicated, whoever proposes. So its segments have links (set.Link), and voters heed them.
//
// Invariant: while a link binds, no batch has its segment before the one that it names.

// aheadTicks is how far a segment's tick can be after the date of an honest quorum's batch: 2 for the row, 2 for the batch's age, and 1 for clocks.
const aheadTicks = 5

// taken is the names that recent batches had.
type taken struct {
	rows map[set.RowID]*takenRow
	// unseen is the time of the last batch that the ledger has not applied.
	unseen item.Time
}

type takenRow struct {
	origins set.Bitmap
	terms   map[int]set.Term // the latest of each origin, unless that is 0
	date    item.Time        // of the last batch that had any
}

func (t *taken) add(last, head Head, b *batch.Batch) {
	if head.Height != last.Height+1 {
		t.unseen = head.Previous
	}
	if t.rows == nil {
		t.rows = map[set.RowID]*takenRow{}
	}
	maps.DeleteFunc(t.rows, func(_ set.RowID, r *takenRow) bool { return r.date.Add(Horizon) < head.Cleared() })
	for i := range b.Parts {
		name := b.Parts[i].Name
		r := t.rows[name.Row()]
		if r == nil {
			r = &takenRow{terms: map[int]set.Term{}}
			t.rows[name.Row()] = r
		}
		r.origins.Add(name.Origin)
		if term := b.Parts[i].Title.Term; term > r.terms[name.Origin] {
			r.terms[name.Origin] = term
		}
		r.date = max(r.date, head.Date())
	}
}

// Had reports whether a batch has had a segment of a name, and of at least some term. It says so too if one that the ledger
// lacks may have, since a lost batch must hold up nothing. Like Includes, it may be called at any time.
func (l *Ledger) Had(name set.Name, least set.Term, tick set.Cadence) bool {
	l.changing.RLock()
	defer l.changing.RUnlock()
	r := l.taken.rows[name.Row()]
	return r != nil && r.origins.Has(name.Origin) && r.terms[name.Origin] >= least || tick.Start(name.Tick-aheadTicks) <= l.taken.unseen
}

// checkLinks is for one segment of a batch that has a set and a date.
func (l *Ledger) checkLinks(seats *roster.Roster, s *set.Segment, all set.Set, date item.Time, tick set.Cadence) error {
	for _, link := range s.Links() {
		earlier, until := link.Target(s.Name(), tick)
		beside, least := all.Segment(earlier), seats.LeastLinked(s.Term(), earlier)
		if date < until && (beside == nil || beside.Term() < least) && !l.Had(earlier, least, tick) {
			return fmt.Errorf("%w: segment %v would overtake %v", ErrUnfit, s.Name(), earlier)
		}
	}
	return nil
}
