package outbox

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// advanceTicks of a busy relay's load outlast the time from one of its checkpoints to the next. A restart takes that much of its claim.
	advanceTicks = 4
	// Salvaged items miss at most salvageWait closings for their advance.
	salvageWait = 2
)

// Items that were spared the log, or salvaged, leave no trace of their claim until a checkpoint has their segment. So a checkpoint's Spent has an advance for them.
//
// Invariant: whenever the relay is killed, its disk counts all that it has claimed for such items. It signs as excess what passes the advance.
type advance struct {
	onDisk   int                // the least Spent that a restart could find
	unlogged map[set.Name]claim // of the segments that no checkpoint has
	salvaged []run              // that wait for an advance
	peak     int                // the weight of its heaviest recent segment, which fades
}

// Salvage is Requeue for items that may have no other segment which builders will take, and so should not be excess.
func (o *Outbox) Salvage(part proof.Part, bodies []item.Body) {
	w, a := o.requeued(part, bodies), &o.own.advance
	if o.cfg.Genesis.BlockInterval() == 0 || len(a.salvaged) == 0 && w.unlogged > o.claimable() {
		o.lineUp(w)
	} else {
		a.salvaged = append(a.salvaged, w)
	}
}

func (a *advance) wanted() (weight int) {
	for _, w := range a.salvaged {
		weight += w.unlogged
	}
	return weight
}

// OwesAdvance reports whether salvaged items wait for a checkpoint.
func (o *Outbox) OwesAdvance() bool { return !o.advanced(o.own.advance.wanted()) }

// releaseSalvaged comes before each closing.
func (o *Outbox) releaseSalvaged() {
	if a := &o.own.advance; len(a.salvaged) > 0 && (!o.OwesAdvance() || o.closings() > a.salvaged[0].since+salvageWait) {
		for _, w := range a.salvaged {
			o.lineUp(w)
		}
		a.salvaged = nil
	}
}

// advanced reports whether the disk counts a further weight of unlogged items.
func (o *Outbox) advanced(weight int) bool {
	return weight == 0 || o.spentBeside(set.Set{})+weight <= o.own.advance.onDisk
}

// spentBeside is what a disk with some column must count as spent.
func (o *Outbox) spentBeside(column set.Set) int {
	weight := o.spent()
	for name, c := range o.own.advance.unlogged {
		if column.Segment(name) == nil {
			weight += c.weight
		}
	}
	return weight
}

// noteSigned takes a new segment, and the weight of its unlogged items.
func (o *Outbox) noteSigned(s *set.Segment, unlogged int) {
	a := &o.own.advance
	if a.peak = max(a.peak, bequest.Weight(s)); unlogged > 0 && !s.Excess() && o.cfg.Genesis.BlockInterval() > 0 {
		a.unlogged[s.Name()] = claim{unlogged, o.mesh.Ticks() + uint64(bequest.ClaimTicks(o.cfg.Genesis))}
	}
}

// SpentFor is the Spent of a checkpoint with some column, which may let the relay spare its log.
func (o *Outbox) SpentFor(column set.Set, spares bool) int {
	if o.cfg.Genesis.BlockInterval() == 0 {
		return o.spent()
	}
	spent, wanted := o.spentBeside(column), o.own.advance.wanted()
	for _, w := range slices.Concat(o.waiting, o.early) {
		wanted += w.unlogged
	}
	if spares {
		wanted += advanceTicks * o.own.advance.peak
	}
	return max(spent, min(spent+wanted, bequest.BaseClaim(o.mesh.Rated())+o.claimOfLoad())) // it could claim no more
}

// SavingSpent takes the Spent of a checkpoint that is being written.
func (o *Outbox) SavingSpent(weight int) { o.own.advance.onDisk = min(o.own.advance.onDisk, weight) }

// SavedSpent takes the Spent and the column of a checkpoint that is on the disk.
func (o *Outbox) SavedSpent(weight int, column set.Set) {
	o.own.exposure.saved, o.own.advance.onDisk = weight, weight
	for name := range o.own.advance.unlogged {
		if column.Segment(name) != nil {
			delete(o.own.advance.unlogged, name)
		}
	}
}
