package audit

import (
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/proof"
)

// What the wait for receipts may cost. Nothing here excuses an item that a relay has taken, only the client's not being told so.

// receiptsBug is that acknowledgements miss their bound of one tick.
const receiptsBug = 102

// checkAcks expects the miss that receipts explain: a wait for the relay's tick, and then a
// fold and a round trip. With faults, a tick more in which to ask other keepers. Any more fails the run.
func (a *audit) checkAcks() {
	const what = "send to acknowledgement, p99 in ms"
	got, explained := a.result.AckMs.P99, 2*a.tick
	if a.disturbed() {
		explained += a.tick
	}
	switch {
	case got <= float64(a.tick) || a.result.SyncMs.P99 > float64(a.tick): // that has failed the run
	case got > float64(explained):
		a.found.add(Bounds, what, "%.4g, and may be %v; receipts explain up to %d", got, float64(a.tick), explained)
	default:
		a.result.ExpectedMisses = append(a.result.ExpectedMisses, fmt.Sprintf("%s: %.4g, and may be %d (bug %d, expected)", what, got, a.tick, receiptsBug))
	}
}

func (a *audit) disturbed() bool { return len(a.world.faults) > 0 || len(a.plan.Hostile) > 0 }

// checkUnconfirmed reports the refusals that mustConfirm excuses, since they miss the bound on refusals. Where a relay had keepers only a
// long tick explains any, faults or none: those that come too soon after one for the next, a fold and a round trip to fit in a request.
func (a *audit) checkUnconfirmed() {
	const what = "valid items unconfirmed, in percent"
	var taken, excused, hadKeepers, missed float64
	for i := range a.ledger.sends {
		s := &a.ledger.sends[i]
		if s.outcome != record.Accepted || s.sent < warmUp || !a.world.mustAccept(s) {
			continue
		}
		if a.overloads.touch(s.sent-a.refusalsEndWithin, s.answered) && !a.world.outlastsARequest() {
			continue // the 90% bounds these, but not those that a long tick excuses
		}
		if taken++; s.unconfirmed() && !a.world.mustConfirm(s) {
			excused++
		}
		if !a.disturbed() || a.world.outlastsARequest() && a.world.hadKeepers(s) {
			if hadKeepers++; s.unconfirmed() {
				missed++
			}
		}
	}
	switch share, explained := missed/max(hadKeepers, 1), a.missesItsTick(); {
	case excused/max(taken, 1) <= ratedRefusals:
	case share > max(ratedRefusals, explained):
		a.found.add(Bounds, what, "%.3g, and may be %v; the tick explains up to %.3g", 100*share, 100*ratedRefusals, 100*explained)
	default:
		a.result.ExpectedMisses = append(a.result.ExpectedMisses, fmt.Sprintf("%s: %.3g, and may be %v (bug %d, expected)", what, 100*excused/taken, 100*ratedRefusals, receiptsBug))
	}
}

// missesItsTick is the share of a tick in which a submission comes too soon for the next.
func (a *audit) missesItsTick() float64 {
	const lastTick, slack = 1500, 500                          // ms; the first leaves the last quarter second of a relay's wait to the links
	profile, _ := proof.ProfileNamed(a.plan.Network.Prover)    // it has been checked
	price := record.At(profile.FoldCost(2*genesis.Rings+1, 0)) // every peer's proof, and its own last
	fold := max(min(a.tick/2, price+slack), record.Time(a.plan.Network.FoldMs))
	return max(0, 1-float64(lastTick-fold)/float64(a.tick))
}

// leftUnconfirmed reports whether a submission counts as refused, though its relay took the item.
func (w *world) leftUnconfirmed(s *send) bool { return s.unconfirmed() && w.mustConfirm(s) }

// itemsLeftUnconfirmed counts those that relays took only so.
func (a *audit) itemsLeftUnconfirmed() (items int) {
	counts := func(s send) bool { return s.outcome == record.Accepted && !a.world.leftUnconfirmed(&s) }
	for i := range a.ledger.items {
		if e := &a.ledger.items[i]; e.defect == scenario.Valid && a.ledger.acknowledged(e) != never && !slices.ContainsFunc(a.ledger.sendsOf(e), counts) {
			items++
		}
	}
	return items
}

// aKeeperIsWell reports whether one that gave a submission its success must have had no fault from its sync until
// some time, and nor had a builder: the other nodes that had one, or were hostile, are too few to have given all the receipts.
func (w *world) aKeeperIsWell(s *send, builder int, until record.Time) bool {
	during := func(o *scenario.Outage) bool { return record.At(o.From) <= until && record.At(o.Until) > s.answered }
	troubled := func(i int) bool {
		n := &w.nodes[i]
		return i != int(s.relay) && (!n.serving(s.answered, until) || slices.ContainsFunc(n.outages, during))
	}
	return !troubled(builder) && !w.areEnough(troubled)
}

// mustConfirm reports whether an unconfirmed item counts as refused. At a long tick none does, and checkUnconfirmed bounds them.
func (w *world) mustConfirm(s *send) bool {
	return !(w.outlastsARequest() && s.told < s.answered+2*w.tick) && w.hadKeepers(s)
}

// outlastsARequest reports whether the two ticks that receipts may take do.
func (w *world) outlastsARequest() bool { return 2*w.tick >= answerWithin }

// hadKeepers reports whether a submission's relay had to accept up to the reply, had keepers within reach, and had not just lost those that it was linked to.
func (w *world) hadKeepers(s *send) bool {
	whole := *s
	whole.answered = s.told
	relay, since := int(s.relay), s.sent-w.repairWithin
	for i := range w.epochs {
		e := &w.epochs[i]
		if e.until <= since || e.from > s.told {
			continue
		}
		able := func(n int) bool { return w.canKeep(n, relay, e, since, s.told) }
		linked := func(n int) bool {
			return able(n) && slices.ContainsFunc(w.nodes[relay].links, func(l record.Link) bool { return l.Peer == n && l.Up <= since && l.Down > s.told })
		}
		if !w.areEnough(able) || i > 0 && e.from > since && !w.areEnough(linked) {
			return false
		}
	}
	return w.mustAccept(&whole)
}

// canKeep reports whether a node could be linked to a relay in an epoch, and was honest, up and with room on its disk from first to last.
func (w *world) canKeep(n, relay int, e *epoch, first, last record.Time) bool {
	node := &w.nodes[n]
	return n != relay && e.side[n] != nowhere && e.side[n] == e.side[relay] && (node.shard == noShard || node.shard == w.nodes[relay].shard) &&
		node.serving(first, last) && !node.under(first, last, scenario.DiskFull)
}

// areEnough reports whether the receipts of some nodes would do: any two, one of under four builders, or the other of two relays.
func (w *world) areEnough(keeps func(node int) bool) bool {
	count := 0
	for n := range w.nodes {
		if !keeps(n) {
			continue
		}
		if count++; count == 2 || w.plan.IsBuilder(n) && w.plan.Network.Builders < 4 || !w.plan.IsBuilder(n) && w.plan.Network.Relays == 2 {
			return true
		}
	}
	return false
}
