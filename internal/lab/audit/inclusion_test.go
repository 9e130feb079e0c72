package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func TestAReplicatedItemThatProposersHoldIsOwedThoughItsRelayStaysDead(t *testing.T) {
	dead := func() (*run, scenario.Send) {
		r := flawlessOn(t, strings.Replace(unorderedNetwork, "[[load]]", "[[load]]\nlogged_share = 0", 1), "2s", fault("kill", "8s", "", `relays = "1"`))
		for i := range r.Answers {
			if a := &r.Answers[i]; a.Outcome == record.Accepted {
				r.answerLater(a, second)
			}
		}
		return r, r.replicated(1, 6*second)
	}
	r, _ := dead()
	r.blocks(2*second, 46*second).passes()
	r, s := dead()
	r.blocks(2*second, 46*second, s).breaks(Inclusion, passedOver)
	result, err := CheckSafety([]*record.Record{r.Record})
	if err != nil || !slices.ContainsFunc(result.Violations, func(v Violation) bool { return v.What == passedOver && failsAVoidRun(v) }) {
		t.Errorf("with no deadlines, or in a void run: %v, %v", result.Violations, err)
	}
}

func TestAHostileRelaysCopyMakesNoLostItemOwed(t *testing.T) {
	sends := flawless(t, "2s").sends
	i := slices.IndexFunc(sends, func(s scenario.Send) bool {
		return s.Duplicate && s.Defect == scenario.Valid && record.At(s.At) > 5*second
	})
	own, copied := sends[i-1], sends[i]
	lost := func(after record.Time) *run {
		wipe := fault("wipe", (own.At + after.Duration()).String(), "1s", fmt.Sprintf(`relays = "%d"`, own.Relay))
		return flawlessOn(t, unorderedNetwork, "2s", wipe, hostile("flood", fmt.Sprint(copied.Relay), "0s")).blocks(2*second, 46*second, own)
	}
	lost(1).passes()
	lost(second).breaks(Inclusion, missedTwoBlocks) // its later items got out, and so it did
}

func TestALoggedItemThatTwoHonestProposersPassedOverIsALoss(t *testing.T) {
	r := flawlessOn(t, unorderedNetwork, "2s")
	result := r.blocks(2*second, 46*second, r.accepted(1, 6*second)).check()
	if v := result.Violations; len(v) != 1 || v[0].What != loggedPassedOver || !failsAVoidRun(v[0]) {
		t.Errorf("got %v", v)
	}
}
