package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// lostWithDisk reports whether promise 2 excuses an item that missed a deadline: its relay
// lost it with a disk, and nothing shows that a surviving honest node held it. Nodes keep
// each other's items in memory only, so one that restarted is no witness.
func (b *builderAudit) lostWithDisk(item int32, e *entry, s *send, deadline record.Time) bool {
	outage := b.world.nodes[s.relay].diskLoss(s, deadline)
	return outage != nil && !b.owedByABuilder(item, e, s, deadline) && !b.heldByARelay(item, s, record.At(outage.From), deadline)
}

// owedByABuilder reports whether another builder held an item, could reach this one for
// long enough to pass it on, and did not.
func (b *builderAudit) owedByABuilder(item int32, e *entry, s *send, deadline record.Time) bool {
	for other := b.plan.Network.Relays; other < len(b.world.nodes); other++ {
		n := &b.world.nodes[other]
		for life, coverage := range n.coverage {
			held := coverage.Time(item)
			if other == b.builder || held == never {
				continue
			}
			from := held
			if own := b.node.lifeAt(deadline); own >= 0 {
				from = max(held, b.node.lives[own].Started)
			}
			due := max(deadline, b.obstacles[other].run(from, b.world.termsAt(s.answered).within).deadline)
			if due < min(e.gone(), n.lives[life].Ended, b.seen.Machine.End) && b.node.lifeAt(due) == b.node.lifeAt(deadline) && b.node.covered(item, due) > due {
				return true
			}
		}
	}
	return false
}

// heldByARelay reports whether anything shows that a relay of the item's shard had it before
// the loss of its disk, and stayed up until the deadline. No run can see into every pool.
func (a *audit) heldByARelay(item int32, s *send, loss, deadline record.Time) bool {
	origin, relays := &a.world.nodes[s.relay], a.world.nodes[:a.plan.Network.Relays]
	witness := func(n node) bool { return n.shard == origin.shard && n.undisturbed(s.answered, deadline) }
	spread := s.answered + a.world.termsAt(s.answered).within
	switch {
	case !origin.undisturbed(s.answered, min(spread, loss-1)) || !slices.ContainsFunc(relays, witness):
		return false
	case spread <= loss: // it had had time to reach everybody
		return true
	case a.coveredBetween(item, loss+a.tick, deadline): // somebody passed it on afterwards
		return !slices.ContainsFunc(a.world.epochs, func(e epoch) bool { return e.paths != nil && e.from > loss && e.from <= deadline })
	case a.coveredBetween(item, 0, loss-2*a.tick): // its relay had proven it to its peers
		return slices.ContainsFunc(origin.links, func(l record.Link) bool {
			proved := slices.ContainsFunc(l.Proofs, func(t record.Time) bool { return t > s.answered+a.tick && t < loss })
			return !a.plan.IsBuilder(l.Peer) && l.Up <= s.answered && l.Down >= loss && proved && witness(relays[l.Peer])
		})
	}
	return false
}
