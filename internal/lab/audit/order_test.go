package audit

import (
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// atRelayOf lists those of the sends that one's relay has accepted whose numbers pass a test.
func (r *run) atRelayOf(one scenario.Send, passes func(seq int32) bool) (sends []scenario.Send) {
	for i, s := range r.sends {
		if s.Relay == one.Relay && r.Answers[i].Outcome == r.Answers[one.Seq].Outcome && passes(s.Seq) {
			sends = append(sends, s)
		}
	}
	return sends
}

func TestAnItemThatOvertakesALoggedOneIsReported(t *testing.T) {
	r := flawless(t, "2s")
	r.seal(1, 5*second, r.accepted(0, second))
	r.sealDue(2, 7*second)
	if r.passes(); r.audited().OvertookLogged != 1 {
		t.Errorf("%d items overtook", r.audited().OvertookLogged)
	}
}

// The earlier item reaches the proposer last. That excuses nothing if it was replicated.
func TestOnlyAnItemThatWasNotReplicatedMayBeOvertakenOnItsWay(t *testing.T) {
	overtaking := func(loggedShare string) *run {
		r := flawlessOn(t, strings.Replace(testNetwork, "[[load]]", "[[load]]\nlogged_share = "+loggedShare, 1), "2s")
		later := r.accepted(0, 2*second)
		for i := range r.Answers {
			if a := &r.Answers[i]; a.Outcome == record.Accepted && loggedShare == "0" {
				r.answerLater(a, second)
			}
		}
		r.cover(builder0, later, 2*second)
		for _, s := range r.atRelayOf(later, func(seq int32) bool { return seq < later.Seq }) {
			r.cover(builder0, s, max(2*second+1, record.At(s.At)+second))
		}
		r.seal(1, 5*second, later)
		r.sealDue(2, 7*second)
		return r
	}
	overtaking("1").passes()
	overtaking("0").breaks(Inclusion, "called replicated")
}

func TestALaterFaultHidesNoOvertakingOfALoggedItem(t *testing.T) {
	overtaking := func(faultAt string) *run {
		r := flawless(t, "2s", fault("skew", faultAt, "", "relays = \"1\"\nby = \"1ms\""))
		r.seal(1, 5*second, r.accepted(0, second))
		r.sealDue(2, 7*second)
		return r
	}
	if before, after := overtaking("6s").audited().OvertookLogged, overtaking("4s").audited().OvertookLogged; before != 1 || after != 0 {
		t.Errorf("%d items overtook before a fault, and %d after one", before, after)
	}
}
