package witness

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// reportsKept is more of a builder's Beats than are ever recent enough to matter.
const reportsKept = 8

// A report is how far another builder knew the chain to be witnessed, at some time by this one's clock or later.
type report struct {
	height uint64
	at     item.Time
}

// noteReport dates a Beat by its echo, since one that has waited out a pause or a cut says nothing of the present.
func (l *link) noteReport(b *wire.Beat) {
	if b.Echo != 0 {
		l.reports = append(l.reports[max(0, len(l.reports)+1-reportsKept):], report{b.Witnessed.Height, b.Echo.Add(b.Held)})
	}
}

// CurrentAsOf is the latest time at which a quorum of the builders knew of no more that is witnessed than this one does now, or 0.
// Hostile builders can't put that back, and can't bring it forward without honest ones.
func (t *Tally) CurrentAsOf(now item.Time) item.Time {
	times := []item.Time{now}
	for _, builder := range t.builders() {
		if l := t.links[builder]; l != nil {
			var latest item.Time
			for _, r := range l.reports {
				if r.height <= t.witnessed.Height() && r.at <= now { // or else the clock has been set back
					latest = max(latest, r.at)
				}
			}
			times = append(times, latest)
		}
	}
	slices.Sort(times)
	if spare := len(times) - chain.Quorum(t.chain.Roster().Builders()); spare >= 0 {
		return times[spare]
	}
	return 0
}
