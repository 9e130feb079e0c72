package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// pendingAtTheMend has all clocks run ahead, a batch take the false date, and the clocks be mended before any batch has two items:
// one in a checkpoint, and one that is only in the log. Both expire before an item that was included.
func pendingAtTheMend(t *testing.T, ahead time.Duration, restart bool) (s *timed, included item.Body, pending []item.Body) {
	s = newTimed(4, 4)
	skewAll(s.Stage, ahead)
	s.restartAll()
	s.seconds(6)
	included = lasting(s.Stage, ahead+100*time.Second)
	accept(t, s.Stage, 2, included)
	if s.seconds(4); !s.included[included.ID()] {
		t.Fatal("no batch has taken the false date")
	}
	pending = []item.Body{lasting(s.Stage, ahead+60*time.Second), lasting(s.Stage, ahead+61*time.Second)}
	accept(t, s.Stage, 0, pending[0])
	s.Ticks(20)
	accept(t, s.Stage, 0, pending[1])
	if skewAll(s.Stage, 0); restart {
		s.restartAll()
	}
	return s, included, pending
}

// The other side of that edge: to leave those expiries open, every builder would need an hour of batches to vote.
func TestTheEndOfAFalseTimeThatWasAnHourAheadClosesTheExpiriesThatItIncluded(t *testing.T) {
	t.Parallel()
	s, _, pending := pendingAtTheMend(t, time.Hour, true)
	s.seconds(12)
	if tip := s.ledger.Tip(); !tip.Closed(pending[0].Expiry()) || s.included[pending[0].ID()] || tip.Closed(s.Time().Add(time.Minute)) {
		t.Errorf("the item is included: %v, and the tip's leap is %+v", s.included[pending[0].ID()], tip.Leap)
	}
}
