package audit

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// checkOrder checks that an item is in no earlier batch than one that its relay had logged before it was sent.
func (a *audit) checkOrder(final []*record.Batch) {
	if a.plan.Network.Unordered {
		return
	}
	dates, excused := map[uint64]record.Time{}, 0
	for _, b := range final {
		dates[b.Height] = b.Timestamp
	}
	breach := func(what string, first, second *send) {
		a.found.add(Inclusion, what, "relay %d logged item %d at %v, which is in batch %d; item %d was sent at %v, and is in batch %d",
			first.relay, first.item, first.answered, a.heightOf(first), second.item, second.sent, a.heightOf(second))
	}
	ordered, all := a.sendsByRelay()
	for relay, sent := range ordered {
		slices.SortStableFunc(sent, func(x, y *send) int { return cmp.Compare(x.sent, y.sent) })
		for first, second := range a.overtaken(sent, sent, func(s *send) record.Time { return s.answered }) {
			if a.pressed(all[relay], first, second, dates[a.heightOf(second)]) {
				excused++
			} else {
				breach("an item overtook one that its relay had logged before", first, second)
			}
		}
		n := &a.world.nodes[relay]
		safe := slices.DeleteFunc(slices.Clone(sent), func(s *send) bool {
			return !s.replicated() || n.lifeAt(s.sent) != n.lifeAt(a.ledger.items[s.item].included)
		})
		for first, second := range a.overtaken(safe, sent, func(s *send) record.Time { return s.told }) {
			breach("an item overtook one that its relay had called replicated before", first, second)
		}
	}
	if excused > 0 {
		a.result.warn("%d items overtook earlier ones of their relays, so that an item would not expire", excused)
	}
}

func (a *audit) heightOf(s *send) uint64 { return a.ledger.items[s.item].height }

// overtaken yields each of sent, which is in order, that is in an earlier batch than one of firsts that was done before it.
func (a *audit) overtaken(firsts, sent []*send, done func(*send) record.Time) iter.Seq2[*send, *send] {
	return func(yield func(first, second *send) bool) {
		firsts := slices.SortedStableFunc(slices.Values(firsts), func(x, y *send) int { return cmp.Compare(done(x), done(y)) })
		var highest *send
		for _, s := range sent {
			for ; len(firsts) > 0 && done(firsts[0]) < s.sent; firsts = firsts[1:] {
				if highest == nil || a.heightOf(firsts[0]) > a.heightOf(highest) {
					highest = firsts[0]
				}
			}
			if highest != nil && a.heightOf(s) < a.heightOf(highest) && !yield(highest, s) {
				return
			}
		}
	}
}

// pressed reports whether a relay had logged an item after one, and in time for another's segment, whose last call had come by a date.
func (a *audit) pressed(taken []*send, first, second *send, date record.Time) bool {
	n := a.plan.Network
	lastCall := record.At(chain.LastCall(&genesis.Genesis{Prover: n.Prover, RatedItemsPerS: n.RatedItemsPerS, BlockIntervalMs: n.BlockInterval.Milliseconds()}))
	return slices.ContainsFunc(taken, func(s *send) bool {
		e := &a.ledger.items[s.item]
		beside := s.sent <= second.answered+2*a.tick || e.included != never && e.height <= a.ledger.items[second.item].height
		return s != first && first.sent <= s.answered && beside && e.expiry <= date+lastCall
	})
}

// sendsByRelay lists all that each relay may have taken, and the part whose order is promised. That leaves out the items
// that two relays may have taken, a hostile relay's, and those whose relay lost its disk while they were pending.
func (a *audit) sendsByRelay() (ordered, all [][]*send) {
	ordered, all = make([][]*send, a.plan.Network.Relays), make([][]*send, a.plan.Network.Relays)
	for i := range a.ledger.sends {
		if s := &a.ledger.sends[i]; !s.turnedDown() {
			all[s.relay] = append(all[s.relay], s)
		}
	}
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
	return ordered, all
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
