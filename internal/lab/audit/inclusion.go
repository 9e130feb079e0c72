package audit

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// blocksToInclude is how many blocks after an item's deadline may pass before it is in one.
const blocksToInclude = 2

const (
	missedTwoBlocks = "an item was not included within two blocks of its deadline"
	// passedOver rests on what proposers were seen to hold, and on no deadline. So it fails a run on any machines.
	passedOver = "a replicated item expired although two honest blocks followed its delivery"
	// loggedPassedOver is the same for an item that was only `logged` or `unconfirmed`.
	loggedPassedOver = "a logged item expired although two honest blocks followed its delivery"
)

// inclusionAudit checks that no honest item is given up. A block counts against an
// item if its proposer's deadline under promise 3 had passed when it was sealed.
type inclusionAudit struct {
	*audit
	chain     []*record.Batch  // by height, and so by time
	obstacles map[[2]int]spans // by relay and builder, for the few that need them
}

func (a *audit) checkNothingGivenUp(chain []*record.Batch) {
	in := inclusionAudit{a, slices.DeleteFunc(chain, func(b *record.Batch) bool { return !b.Opened || b.Failure != "" }), map[[2]int]spans{}}
	for i := range a.ledger.items {
		e := &a.ledger.items[i]
		for _, s := range a.ledger.sendsOf(e) {
			if s.outcome != record.Accepted || e.defect != scenario.Valid {
				continue
			}
			if b := in.lastChanceMissed(e, &s, in.owes); b != nil {
				what := missedTwoBlocks
				if in.lastChanceMissed(e, &s, in.passesOver) != nil {
					if what = passedOver; !s.replicated() {
						what = loggedPassedOver
					}
				} else if a.expired(e) {
					what += andExpired
				}
				a.found.add(Inclusion, what,
					"item %d, accepted by relay %d at %v, was owed by height %d, of %v; included: %v", i, s.relay, s.answered, b.Height, b.Timestamp, e.included)
				break
			}
		}
	}
}

// lastChanceMissed returns the block by which an item was owed, if it was not in by then.
func (in inclusionAudit) lastChanceMissed(e *entry, s *send, owes func(*record.Batch, *entry, *send) bool) *record.Batch {
	first, _ := slices.BinarySearchFunc(in.chain, s.answered+in.coverWithin, func(b *record.Batch, t record.Time) int { return cmp.Compare(b.Timestamp, t) })
	missed := 0
	for _, b := range in.chain[first:] {
		if e.included != never && e.height <= b.Height || e.expiry <= b.Timestamp {
			break
		}
		if !owes(b, e, s) {
			continue
		}
		if missed++; missed == blocksToInclude {
			return b
		}
	}
	return nil
}

// owes reports whether a block's proposer was honest, and bound to hold an item by then.
func (in inclusionAudit) owes(b *record.Batch, e *entry, s *send) bool {
	pair, sealed, proposer := [2]int{int(s.relay), b.Proposer}, min(b.Sealed, b.Timestamp), &in.world.nodes[b.Proposer]
	obstacles, known := in.obstacles[pair]
	if !known {
		obstacles = in.world.obstacles(pair[0], pair[1])
		in.obstacles[pair] = obstacles
	}
	life := proposer.lifeAt(sealed)
	if life < 0 || !in.honestlyProposed(b) {
		return false
	}
	relay, within, covered := &in.world.nodes[s.relay], in.world.termsOf(s, b.Proposer).within, proposer.covered(s.item, sealed)
	if in.passesOver(b, e, s) {
		return true // though its relay may never be in reach again
	}
	deadline := obstacles.run(max(s.answered, proposer.lives[life].Started), within).deadline
	// Whether a lost disk excuses an item that the proposer lacks is for promise 2 to say.
	return deadline <= sealed && (relay.diskLoss(s, deadline) == nil || covered <= deadline && !in.onlyAHostileCopy(e, s, deadline))
}

func (in inclusionAudit) honestlyProposed(b *record.Batch) bool {
	return in.world.nodes[b.Proposer].hostile > max(b.Timestamp, min(b.Sealed, b.Seen))
}

// passesOver reports whether an honest proposer had held, for as long as promise 3 allows, an item that then expired.
// Of an item that is not replicated, the copy must be one that only an honest relay can have sent.
func (in inclusionAudit) passesOver(b *record.Batch, e *entry, s *send) bool {
	sealed, proposer := min(b.Sealed, b.Timestamp), &in.world.nodes[b.Proposer]
	covered := proposer.covered(s.item, sealed)
	toAHostileRelay := func(other send) bool { return in.world.nodes[other.relay].hostile <= e.expiry }
	return in.expired(e) && !toAHostileRelay(*s) && (s.replicated() || !slices.ContainsFunc(in.ledger.sendsOf(e), toAHostileRelay)) && in.honestlyProposed(b) &&
		after(covered, in.world.termsOf(s, b.Proposer).within) <= sealed && proposer.serving(covered, sealed)
}

// onlyAHostileCopy reports whether all that builders have of a logged item, whose relay has lost its disk, can be a hostile relay's copy.
// The record doesn't say whose copy a builder has. This relay's counts as sent if an item that it alone took, no sooner, reached any builder.
func (in inclusionAudit) onlyAHostileCopy(e *entry, s *send, deadline record.Time) bool {
	toAHostileRelay := func(other send) bool {
		return other.relay != s.relay && in.world.nodes[other.relay].hostile <= deadline
	}
	if s.replicated() || !slices.ContainsFunc(in.ledger.sendsOf(e), toAHostileRelay) {
		return false
	}
	loss := record.At(in.world.nodes[s.relay].diskLoss(s, deadline).From)
	return !slices.ContainsFunc(in.ledger.sends, func(later send) bool {
		return later.relay == s.relay && later.outcome == record.Accepted && s.answered <= later.answered && later.sent < loss &&
			onlyTaken(in.ledger.sendsOf(&in.ledger.items[later.item])) != nil && in.coveredBetween(later.item, 0, deadline)
	})
}
