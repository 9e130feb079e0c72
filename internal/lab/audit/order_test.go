package audit

import (
	"testing"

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

func TestNoItemOvertakesAnotherOfItsRelay(t *testing.T) {
	r := flawless(t, "2s")
	r.seal(1, 5*second, r.accepted(0, second))
	r.sealDue(2, 7*second)
	r.breaks(Inclusion, "overtook")
}
