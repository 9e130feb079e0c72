package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

// unconfirmedAfter is how long a client has waited in all when it hears that no builder has vouched.
func unconfirmedAfter(t *testing.T, before time.Duration, meanwhile func(*stage.Stage)) time.Duration {
	t.Helper()
	s := newStage(3)
	failDisks(s)
	body, began := s.Body(1), s.Time()
	s.Post(0, core.Submitted{Request: 1000, Waited: before, Bodies: []item.Body{body}, Proof: s.Part(body).Proof})
	s.Settle()
	meanwhile(s)
	if code := answer(t)(s.Await(0, 1000)); code != core.CodeUnconfirmed {
		t.Fatalf("the answer is %q", code)
	}
	return before + s.Time().Sub(began)
}

func TestTheWaitForVouchersCountsFromWhenTheClientBeganToWait(t *testing.T) {
	for _, before := range []time.Duration{0, 120 * time.Millisecond, 900 * time.Millisecond} {
		if took := unconfirmedAfter(t, before, func(*stage.Stage) {}); took < 1900*time.Millisecond || took > 1920*time.Millisecond {
			t.Errorf("a client that had waited %v was answered after %v in all", before, took)
		}
	}
}

func TestARelayThatIsWokenLateWhileAClientWaitsLeavesMoreTimeForTheReply(t *testing.T) {
	took := unconfirmedAfter(t, 0, func(s *stage.Stage) { s.Ticks(1); pause(s, 1) })
	if took < 1600*time.Millisecond || took > 1700*time.Millisecond {
		t.Errorf("the client was answered after %v", took)
	}
}

func TestARelayThatStallsAgainAndAgainLeavesStillMoreTimeForTheReply(t *testing.T) {
	took := unconfirmedAfter(t, 0, func(s *stage.Stage) { pause(s, 1); s.Pass(50 * time.Millisecond); pause(s, 1) })
	if took < 1250*time.Millisecond || took > 1400*time.Millisecond {
		t.Errorf("the client was answered after %v", took)
	}
}
