package custody

import (
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// leaseTicks outlast the pause between two checkpoints of a busy relay.
	leaseTicks = 2 * checkpointTicks
	// An item that is spared now has been logged or refused within closedWithin ticks, if it is in no segment by then.
	closedWithin = 4
)

// lease lets a busy relay send items before its disk has them.
//
// Invariant: the disk says beforehand which segments may have such items. So after a crash, a segment
// that peers give back and the disk never had is a sign of damage only if it is beyond the lease.
type lease struct {
	busy       func() bool
	earlier    set.Tick // how far the lease of earlier lives went
	failed     bool     // the last checkpoint has
	savedFolds uint64   // the outbox's HurriedFolds when the last one began
}

// MaySpare reports whether the relay may leave a new item out of its log.
func (c *Custody) MaySpare() bool {
	return !c.failed && c.mesh.Row()+closedWithin <= c.saved.SparesUntil
}

func (c *Custody) nextLease() set.Tick {
	if c.busy() {
		return max(c.saved.SparesUntil, c.mesh.Row()+leaseTicks)
	}
	return c.saved.SparesUntil
}

func (c *Custody) spentFor(column set.Set) int {
	return c.outbox.SpentFor(column, c.nextLease() >= c.mesh.Row())
}

// owesFold reports whether the last fold needs a checkpoint at once.
func (c *Custody) owesFold() bool { return c.savedFolds != c.outbox.HurriedFolds() }

// hurried reports whether a checkpoint is due, however recent the last is.
func (c *Custody) hurried() bool {
	return c.owesFold() || !c.failed && (c.outbox.OwesSpent() || c.outbox.OwesAdvance() || c.busy() && !c.MaySpare())
}

// EndStep begins such a checkpoint as soon as the last has ended.
func (c *Custody) EndStep() {
	if c.owesFold() && c.proving == nil {
		c.Checkpoint()
	}
}

// noteSaved reports the items of the segments that a checkpoint has brought to the disk.
func (c *Custody) noteSaved(column set.Set) {
	if c.saved.SparesUntil == 0 {
		return
	}
	var ids []item.ID
	for s := range column.Segments() {
		if c.saved.Column.Set.Segment(s.Name()) != nil {
			continue
		}
		all := s.IDs()
		for position, body := range s.Items() {
			if c.inTimeFor(s, body) {
				ids = append(ids, all[position])
			}
		}
	}
	c.status.Saved(ids)
}
