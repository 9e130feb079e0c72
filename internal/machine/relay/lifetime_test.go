package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// The builders' answers bear out a clock that is up to four ticks off.
func TestAClockThatIsSlightlyOffRejectsNoValidItem(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		wrong, valid, bad time.Duration
		want              core.Code
	}{
		{-1400 * ms, 119_200 * ms, 125 * time.Second, core.CodeExpiresLate},
		{1400 * ms, 3800 * ms, time.Second, core.CodeExpiresSoon},
	} {
		s := newTimed(8, 7)
		own := overlay.Peers(s.Genesis, 0)
		tellTime(s.Stage, c.wrong, func(n genesis.Node) bool { return slices.Contains(own, n) || s.Genesis.IsRelay(n) })
		s.restartWrong(c.wrong)
		s.seconds(8)
		if code := answer(t)(s.Submit(0, lasting(s.Stage, c.valid))); code != core.CodeNotReady {
			t.Errorf("%v ahead, it answers %q for an item with %v to live", c.wrong, code, c.valid)
		}
		if code := verdictOn(t, s.Stage, lasting(s.Stage, c.bad)); code != c.want {
			t.Errorf("%v ahead, it answers %q for an item with %v to live", c.wrong, code, c.bad)
		}
	}
}

func TestAShortLifeIsJudgedByWhenTheNextBlockIsDue(t *testing.T) {
	const interval = 12 * time.Second
	s := sagaOf(t, fixture.NewChain(3, 4, interval))
	s.Ticks(8)
	s.blocks(1)
	due := s.ledger.Tip().Date().Add(interval)
	until := func(before time.Duration) { s.Ticks(ticksIn(due.Sub(s.Time()) - before)) }
	want := func(life time.Duration, code core.Code) {
		t.Helper()
		if got := answer(t)(s.Submit(1, lasting(s.Stage, life))); got != code {
			t.Errorf("%v before a block, an item with %v to live gets %q, want %q", due.Sub(s.Time()), life, got, code)
		}
	}

	until(5 * time.Second)
	want(4*time.Second, core.CodeNotReady) // the block may be early
	want(7*time.Second, core.CodeNotReady) // the block may be a little late
	body := lasting(s.Stage, 9*time.Second)
	accept(t, s.Stage, 0, body)

	until(time.Second)
	want(9*time.Second, core.CodeNotReady) // it may miss this block, and can't wait for the next

	until(0)
	if s.blocks(1); s.included[body.ID()] == 0 {
		t.Error("the block lacks the item that was accepted for it")
	}
}

func TestARelayRejectsNoLivingItemThatItHasAcceptedThoughItsBatchIsLost(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	body := lasting(s.Stage, 30*time.Second)
	accept(t, s.Stage, 0, body)
	s.Ticks(8)
	s.Kill(0)
	s.blocks(4)
	s.lose(true)
	s.blocks(4)
	s.Start(0)
	for s.blocks(8); s.Time() < body.Expiry(); s.blocks(1) {
		if a, _ := s.Submit(0, body); a.Refusal != nil && a.Refusal.RetryAfter == 0 {
			t.Fatalf("with %v to live it gets %v", body.Expiry().Sub(s.Time()), a.Refusal)
		}
	}
}
