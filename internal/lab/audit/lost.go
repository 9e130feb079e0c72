package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// lostWithDisk reports whether promise 2 excuses an item that missed a deadline: its relay
// lost it with a disk, and no surviving honest node held it. One that
// restarted did not survive. A replicated item is owed more: see checkOutlivesRelay.
func (b *builderAudit) lostWithDisk(item int32, e *entry, s *send, deadline record.Time) bool {
	outage := b.world.nodes[s.relay].diskLoss(s, deadline)
	switch {
	case outage == nil:
		return false
	case b.seen.Run.Mode == record.Processes:
		return !b.presumedHeld(item, s, record.At(outage.From), deadline)
	}
	owes := func(holder int, since record.Time) bool {
		return b.owedBy(holder, since, item, e, s, deadline) != never
	}
	return !slices.ContainsFunc(b.seen.Coverage, func(c *record.Coverage) bool { return owes(c.Builder, c.Time(item)) }) &&
		!slices.ContainsFunc(b.seen.Holdings, func(h record.Holding) bool {
			_, held := slices.BinarySearch(h.Items, item)
			return held && owes(h.Relay, h.At)
		})
}

// checkPassedOn holds the other builders to an item whose relay never comes within reach again, whatever its client was told.
func (b *builderAudit) checkPassedOn(item int32, e *entry, s *send, t terms) {
	if b.world.nodes[s.relay].hostile < e.gone() {
		return
	}
	due := never
	for _, c := range b.seen.Coverage {
		due = min(due, b.owedBy(c.Builder, c.Time(item), item, e, s, after(s.answered, t.within)))
	}
	if due != never {
		b.reportLate(item, s, due, b.node.covered(item, due))
	}
}

// owedBy returns by when a node that held an item since some time should have passed it on to this builder,
// or never if it did so, or could not reach the builder for long enough.
func (b *builderAudit) owedBy(holder int, since record.Time, item int32, e *entry, s *send, deadline record.Time) record.Time {
	if holder == b.builder || since == never {
		return never
	}
	from, life := since, b.node.lifeAt(deadline)
	if life >= 0 {
		from = max(since, b.node.lives[life].Started)
	}
	due := max(deadline, b.obstacles[holder].run(from, b.world.termsOf(s, b.builder).within).deadline)
	if due < min(e.gone(), b.seen.Machine.End) && b.world.nodes[holder].survives(since, due) &&
		b.node.lifeAt(due) == life && b.node.covered(item, due) > due {
		return due
	}
	return never
}

// presumedHeld stands in for a look into every pool, which no run on processes can take.
func (a *audit) presumedHeld(item int32, s *send, loss, deadline record.Time) bool {
	provenToASurvivor := func(l record.Link) bool {
		return a.world.nodes[l.Peer].survives(s.answered, deadline) &&
			slices.ContainsFunc(l.Proofs, func(t record.Time) bool { return t > s.answered+a.tick && t < loss })
	}
	return s.answered+a.coverWithin <= loss || slices.ContainsFunc(a.seen.Coverage, func(c *record.Coverage) bool {
		switch had := c.Time(item); {
		case had == never:
			return false
		case had >= loss || a.world.nodes[c.Builder].survives(had, deadline):
			return true
		default:
			return had <= loss-2*a.tick && slices.ContainsFunc(a.world.nodes[s.relay].links, provenToASurvivor)
		}
	})
}
