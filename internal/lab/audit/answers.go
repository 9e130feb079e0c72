package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

// checkAnswers checks that each answer was the right kind and in time.
func (a *audit) checkAnswers() {
	var acks, lags histogram
	firstAnswers := a.firstAnswers()
	for seq := range a.ledger.sends {
		s := &a.ledger.sends[seq]
		e, relay := &a.ledger.items[s.item], &a.world.nodes[s.relay]
		if !s.recorded {
			a.found.add(Soundness, "a planned send is in no record", "item %d, to relay %d at %v", s.item, s.relay, e.intended)
			continue
		}
		lags.add(s.sent - e.intended)
		if subject, what := a.judgeAnswer(s, e, firstAnswers); what != "" {
			a.found.add(subject, what, "item %d (%v), sent to relay %d at %v: %v after %v", s.item, e.defect, s.relay, s.sent, s.outcome, s.answered-s.sent)
		}
		if s.outcome == record.Accepted && relay.serving(s.sent, s.answered) {
			acks.add(s.answered - e.intended)
		}
	}
	for _, answer := range a.seen.Answers {
		if s := &a.ledger.sends[answer.Seq]; turnedDown(s) && a.ledger.items[s.item].defect == scenario.Valid {
			a.result.Refusals[answer.Code]++
		}
	}
	a.result.AckMs, a.result.GeneratorLagMs = acks.spread(1), lags.spread(1)
	a.result.RefusedShare = a.refusedShare(func(s *send) bool { return s.sent >= warmUp && a.world.nodes[s.relay].connected(s.sent, s.answered) })
	if lag := a.result.GeneratorLagMs; lag.P99 > float64(a.tick/10) {
		a.result.warn("the load generator fell behind, by %.0f ms at p99 and %.0f ms at worst; waits include that", lag.P99, lag.Max)
	}
}

func turnedDown(s *send) bool { return s.outcome != record.Accepted && s.outcome != record.Unanswered }

func (a *audit) judgeAnswer(s *send, e *entry, firstAnswers map[[2]int]record.Time) (Subject, string) {
	relay, due := &a.world.nodes[s.relay], s.sent+answerWithin
	late := s.outcome == record.Unanswered || s.answered > due
	switch {
	case relay.hostile <= s.answered:
	case s.outcome == record.Accepted && e.defect != scenario.Valid:
		return Durable, "an invalid submission was accepted"
	case s.outcome == record.Failed:
		return NeverDrop, "an answer was neither success, a rejection nor a retryable refusal"
	case s.outcome == record.Rejected && e.defect == scenario.Valid && a.lifetimeAcceptable(s, e):
		return NeverDrop, "a valid item was rejected as bad input"
	case late && a.running(s.relay, s.sent, due, firstAnswers) && !relay.under(s.sent, due, scenario.Delay):
		return NeverDrop, "a running relay gave no answer within 2 s"
	}
	return "", ""
}

// lifetimeAcceptable reports whether the item's expiry was in range for as long as
// the relay had it, by any clock that is within a tick of true.
func (a *audit) lifetimeAcceptable(s *send, e *entry) bool {
	return e.expiry-s.answered > a.coverWithin+a.tick && e.expiry-s.sent < record.At(item.MaxLifetime)-a.tick
}

// running reports whether a relay was honest, and its process up and not paused, from first to
// last. One that is not ready is running once it has answered anybody; the lab can't tell sooner.
func (a *audit) running(relay int32, first, last record.Time, firstAnswers map[[2]int]record.Time) bool {
	n := &a.world.nodes[relay]
	if n.serving(first, last) {
		return true
	}
	life := n.lifeAt(first)
	answered, ever := firstAnswers[[2]int{int(relay), life}]
	return ever && answered <= first && min(n.lives[life].Ended, n.hostile) > last &&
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

// refusedShare is of the valid submissions that count.
func (a *audit) refusedShare(counts func(*send) bool) float64 {
	sent, refused := 0, 0
	for seq := range a.ledger.sends {
		s := &a.ledger.sends[seq]
		if !s.recorded || a.ledger.items[s.item].defect != scenario.Valid || !counts(s) {
			continue
		}
		if sent++; turnedDown(s) {
			refused++
		}
	}
	return float64(refused) / float64(max(sent, 1))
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
		case turnedDown(&sends[0]) || turnedDown(&sends[len(sends)-1]):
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
