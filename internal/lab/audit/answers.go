package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

const answeredLate = "a running relay gave no answer within 2 s"

// checkAnswers checks that each answer was the right kind and in time.
func (a *audit) checkAnswers() {
	var syncs, spared, acks, lags histogram
	firstAnswers := a.firstAnswers()
	for seq := range a.ledger.sends {
		s := &a.ledger.sends[seq]
		e, relay := &a.ledger.items[s.item], &a.world.nodes[s.relay]
		if !s.recorded {
			a.found.add(Soundness, "a planned send is in no record", "item %d, to relay %d at %v", s.item, s.relay, e.intended)
			continue
		}
		lags.add(s.sent - s.meant(e))
		if subject, what := a.judgeAnswer(s, e, firstAnswers); what != "" {
			sent := "sent"
			if s.retry { // from the machine of the first try's relay
				sent = "sent again"
			}
			a.found.add(subject, what, "item %d (%v), %s to relay %d at %v: %v after %v", s.item, e.defect, sent, s.relay, s.sent, s.toldAs, s.told-s.sent)
		}
		if a.world.onShortMachine(int(s.relay), s.sent, s.told) {
			continue
		}
		switch {
		case s.outcome != record.Accepted || !relay.serving(s.sent, s.answered):
		case a.maySpare(s):
			spared.add(s.answered - s.meant(e))
		default:
			syncs.add(s.answered - s.meant(e))
		}
		if s.ack == core.AckLogged && s.toldAs == record.Accepted && relay.serving(s.sent, s.told) {
			acks.add(s.told - s.meant(e))
		}
	}
	for _, answer := range a.seen.Answers {
		if s := a.ledger.find(answer.Seq, answer.Try); (s.turnedDown() || s.unconfirmed()) && a.ledger.items[s.item].defect == scenario.Valid {
			a.result.Refusals[answer.Code]++
		}
	}
	a.result.SyncMs, a.result.AckMs, a.result.GeneratorLagMs = syncs.spread(1), acks.spread(1), lags.spread(1)
	a.result.SparedSyncMs = spared.spread(1)
	a.result.RefusedShare = a.refusedShare(func(s *send) bool { return s.sent >= warmUp && a.world.answerable(s) })
	a.result.FirstRefusedShare = a.refusedShare(func(*send) bool { return true })
	if lag := a.result.GeneratorLagMs; lag.P99 > float64(a.tick/10) {
		a.result.warn("the load generator fell behind, by %.0f ms at p99 and %.0f ms at worst; waits include that", lag.P99, lag.Max)
	}
}

func (a *audit) judgeAnswer(s *send, e *entry, firstAnswers map[[2]int]record.Time) (Subject, string) {
	relay, due := &a.world.nodes[s.relay], s.sent+answerWithin
	if s.ack == core.AckReplicated && s.outcome == record.Accepted && s.answered <= due {
		due = s.sent + a.replicatedWithin
	}
	late := s.toldAs == record.Unanswered || s.told > due
	if late && a.world.onShortMachine(int(s.relay), s.sent, due) {
		a.result.ShortMachines.AnswersLate++
	}
	switch {
	case relay.hostile <= s.answered:
	case s.outcome == record.Accepted && e.defect != scenario.Valid:
		return Durable, "an invalid submission was accepted"
	case s.toldAs == record.Failed:
		return NeverDrop, "an answer was neither success, a rejection nor a retryable refusal"
	case s.toldAs == record.Rejected && e.defect == scenario.Valid && !a.nearLifetimeLimit(s, e):
		return NeverDrop, "a valid item was rejected as bad input"
	case late && a.running(s.relay, s.sent, due, firstAnswers) && !relay.under(s.sent, due, scenario.Delay) && !a.world.onShortMachine(int(s.relay), s.sent, due):
		return NeverDrop, answeredLate
	}
	return "", ""
}

// nearLifetimeLimit reports whether a rejection named a limit on the item's lifetime, and the item
// was within a tick of that limit, or past it, at some moment while the relay had it.
func (a *audit) nearLifetimeLimit(s *send, e *entry) bool {
	switch s.code {
	case core.CodeExpired:
		return e.expiry-s.answered <= a.tick
	case core.CodeExpiresSoon:
		return e.expiry-s.answered <= a.coverWithin+a.tick
	case core.CodeExpiresLate:
		return e.expiry-s.sent >= record.At(item.MaxLifetime)-a.tick
	}
	return false
}

// running reports whether a relay was honest, and its process up and not paused, from first to last.
// One that is not ready is running once it has answered anybody, or has had the time for an answer.
func (a *audit) running(relay int32, first, last record.Time, firstAnswers map[[2]int]record.Time) bool {
	n := &a.world.nodes[relay]
	life := n.lifeAt(first)
	if life < 0 || n.serving(first, last) {
		return life >= 0
	}
	since := n.spansOf(scenario.Pause).run(n.lives[life].Started, answerWithin).deadline
	if answered, ever := firstAnswers[[2]int{int(relay), life}]; ever {
		since = min(since, answered)
	}
	return since <= first && min(n.lives[life].Ended, n.hostile) > last &&
		!n.under(first, last, scenario.Pause, scenario.Kill, scenario.PowerLoss, scenario.Wipe, scenario.Rollback)
}

// firstAnswers gives, by relay and life, the first answer of one that was not ready.
func (a *audit) firstAnswers() map[[2]int]record.Time {
	first := map[[2]int]record.Time{}
	for _, s := range a.ledger.sends {
		n := &a.world.nodes[s.relay]
		if life := n.lifeAt(s.sent); s.outcome != record.Unanswered && life >= 0 && s.answered < n.lives[life].Ready {
			key := [2]int{int(s.relay), life}
			if at, known := first[key]; !known || s.answered < at {
				first[key] = s.answered
			}
		}
	}
	return first
}

// countFates counts each valid item once, and how many were pending in each tick.
func (a *audit) countFates() {
	r, t := a.result, &a.result.Timeline
	for i := range a.ledger.items {
		e := &a.ledger.items[i]
		if e.defect != scenario.Valid {
			r.InvalidSent++
			continue
		}
		r.Sent++
		t.Sent[e.intended/second]++
		switch sends := a.ledger.sendsOf(e); {
		case a.ledger.acknowledged(e) != never:
			r.Accepted++
			t.Accepted[e.intended/second]++
			a.countFate(int32(i), e)
		case sends[0].turnedDown() || sends[len(sends)-1].turnedDown():
			r.Refused++
			t.Refused[e.intended/second]++
		default:
			r.Unanswered++
		}
	}
	a.countPending()
	if r.Undecided > 0 {
		r.warn("%d accepted items were neither included nor expired when the run ended", r.Undecided)
	}
}

func (a *audit) countFate(item int32, e *entry) {
	switch {
	case e.included != never:
		a.result.Included++
	case a.plan.Network.HasChain() && e.expiry > a.seen.Machine.End && a.coveredBetween(item, 0, never):
		a.result.Undecided++
	default:
		a.result.Expired++
		a.countExpiry(e)
	}
	if e.included == never && !a.owedByAnHonestRelay(item, e) {
		a.result.Betrayed++
	}
}

// owedByAnHonestRelay reports whether some relay that accepted an item was still honest when it
// was due, or when a builder got it. Any other was only ever a hostile relay's word.
func (a *audit) owedByAnHonestRelay(item int32, e *entry) bool {
	return slices.ContainsFunc(a.ledger.sendsOf(e), func(s send) bool {
		turned := a.world.nodes[s.relay].hostile
		return s.outcome == record.Accepted && (turned > s.answered+a.coverWithin || a.coveredBetween(item, 0, turned))
	})
}

func (a *audit) countPending() {
	const step = second / 10
	changes := make([]int, seconds(a.plan)*int(second/step)+1)
	last := record.Time(len(changes) - 1)
	for i := range a.ledger.items {
		e := &a.ledger.items[i]
		if from := a.ledger.acknowledged(e); from < e.gone() {
			changes[min(max(from, 0)/step, last)]++
			changes[min(max(e.gone(), 0)/step, last)]--
		}
	}
	pending := 0
	for i, change := range changes[:last] {
		pending += change
		peak := &a.result.Timeline.Pending[i/int(second/step)]
		*peak = max(*peak, float64(pending))
		a.result.PendingMax = max(a.result.PendingMax, pending)
	}
}
