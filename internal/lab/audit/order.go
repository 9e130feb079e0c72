package audit

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// checkOrder checks that an item is in no earlier batch than one that its relay had answered as replicated before it was sent.
// No order is promised from `logged`. The report counts the items that overtook a logged one before any fault or overload, though the proposer had covered that one no later.
func (a *audit) checkOrder(final []*record.Batch) {
	if a.plan.Network.Unordered {
		return
	}
	batches := map[uint64]*record.Batch{}
	for _, b := range final {
		batches[b.Height] = b
	}
	trouble := a.healthyUntil()
	if len(a.offered) > 0 {
		trouble = min(trouble, a.offered[0].from)
	}
	for relay, sent := range a.sendsByRelay() {
		slices.SortStableFunc(sent, func(x, y *send) int { return cmp.Compare(x.sent, y.sent) })
		n := &a.world.nodes[relay]
		replicated := slices.DeleteFunc(slices.Clone(sent), func(s *send) bool { return !s.replicated() })
		for first, second := range a.overtaken(replicated, sent, func(s *send) record.Time { return s.told }, func(first, second *send) bool {
			return n.lifeAt(first.answered) == n.lifeAt(second.answered)
		}) {
			a.found.add(Inclusion, "an item overtook one that its relay had called replicated before",
				"relay %d logged item %d at %v, which is in batch %d; item %d was sent at %v, and is in batch %d",
				first.relay, first.item, first.answered, a.heightOf(first), second.item, second.sent, a.heightOf(second))
		}
		sent = slices.DeleteFunc(sent, func(s *send) bool { return s.sent >= trouble })
		for range a.overtaken(sent, sent, func(s *send) record.Time { return s.answered }, func(first, second *send) bool {
			b := batches[a.heightOf(second)]
			proposer, sealed := &a.world.nodes[b.Proposer], min(b.Sealed, b.Timestamp)
			return sealed < trouble && proposer.covered(first.item, sealed) <= proposer.covered(second.item, sealed)
		}) {
			a.result.OvertookLogged++
		}
	}
}

func (a *audit) heightOf(s *send) uint64 { return a.ledger.items[s.item].height }

// overtaken yields each of sent, which is in order, that is in an earlier batch than one of firsts that was done before it and is owed the lead.
func (a *audit) overtaken(firsts, sent []*send, done func(*send) record.Time, owed func(first, second *send) bool) iter.Seq2[*send, *send] {
	return func(yield func(first, second *send) bool) {
		firsts := slices.SortedStableFunc(slices.Values(firsts), func(x, y *send) int { return cmp.Compare(done(x), done(y)) })
		byHeight, top := map[uint64][]*send{}, uint64(0)
		for _, s := range sent {
			for ; len(firsts) > 0 && done(firsts[0]) < s.sent; firsts = firsts[1:] {
				height := a.heightOf(firsts[0])
				byHeight[height], top = append(byHeight[height], firsts[0]), max(top, height)
			}
			for height := top; height > a.heightOf(s); height-- {
				if i := slices.IndexFunc(byHeight[height], func(first *send) bool { return owed(first, s) }); i >= 0 {
					if !yield(byHeight[height][i], s) {
						return
					}
					break
				}
			}
		}
	}
}

// sendsByRelay lists the included items whose order is promised. That leaves out the items
// that two relays may have taken, a hostile relay's, and those whose relay lost its disk while they were pending.
func (a *audit) sendsByRelay() [][]*send {
	ordered := make([][]*send, a.plan.Network.Relays)
	for i := range a.ledger.items {
		e := &a.ledger.items[i]
		if e.included == never {
			continue
		}
		s := onlyTaken(a.ledger.sendsOf(e))
		if s == nil {
			continue
		}
		if relay := &a.world.nodes[s.relay]; relay.hostile > e.included && relay.diskLoss(s, e.included) == nil {
			ordered[s.relay] = append(ordered[s.relay], s)
		}
	}
	return ordered
}

// onlyTaken returns the accepted send of an item, unless any other may have been taken too.
func onlyTaken(sends []send) (taken *send) {
	for i := range sends {
		switch s := &sends[i]; {
		case s.outcome == record.Accepted && (taken == nil || s.relay == taken.relay && s.sent < taken.sent):
			taken = s
		case taken == nil || s.relay != taken.relay || s.sent < taken.sent:
			return nil
		}
	}
	return taken
}
