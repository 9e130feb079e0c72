package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// unsurePeers keeps relay 0 from learning the time from its peers.
func unsurePeers(_ int, e core.Effect) core.Effect {
	if send, ok := e.(core.Send); ok && send.Peer == 0 {
		if b, ok := send.Message.(*wire.Beat); ok {
			unsure := *b
			unsure.Sure = false
			return core.Send{Peer: 0, Message: &unsure}
		}
	}
	return e
}

func TestARelayStartedWithAWrongClockLearnsTheTimeFromPeersThatAreSure(t *testing.T) {
	for _, skew := range []time.Duration{time.Minute, -time.Minute} {
		s := newStage(4)
		before := lasting(s, 30*time.Second)
		accept(t, s, 0, before)
		s.Kill(0)
		s.Nodes[0].Skew = skew
		s.Start(0)
		s.Ticks(10)
		accept(t, s, 0, s.Body(1))
		s.Ticks(3)
		if wrong := s.Relay(0).Status().Time.Sub(s.Time()); !s.Covered(before) || !s.Covered(s.Body(1)) || wrong.Abs() > 200*time.Millisecond {
			t.Errorf("started %v wrong, it is %v wrong; the items are covered: %v and %v", skew, wrong, s.Covered(before), s.Covered(s.Body(1)))
		}
	}
}

// The whole network's clocks are ahead, so the relay accepts an item that outlives the horizon by the true time.
func TestAnItemWaitsForItsRowAfterTheClockIsSetBack(t *testing.T) {
	const ahead = 10 * time.Second
	for _, restart := range []bool{false, true} {
		s := newStage(3)
		setClocks := func(skew time.Duration, restart bool) {
			for i, n := range s.Nodes {
				if n.Skew = skew; restart || i > 0 {
					s.Kill(i)
					s.Start(i)
				}
			}
		}
		setClocks(ahead, true)
		s.Ticks(8)
		early := lasting(s, ahead+item.MaxLifetime)
		accept(t, s, 0, early)
		setClocks(0, restart)
		s.Ticks(ticksIn(ahead) + 2*ticksIn(time.Second))
		accept(t, s, 0, s.Body(1))
		if s.Ticks(6); !s.Covered(early) || !s.Covered(s.Body(1)) {
			t.Errorf("with restart %v, the early item is covered: %v, and the next: %v", restart, s.Covered(early), s.Covered(s.Body(1)))
		}
	}
}

func ticksIn(d time.Duration) int { return int(d / set.DefaultTick) }

func TestRelaysThatRestartTogetherWaitForNoVacantSeat(t *testing.T) {
	const relays, spare = 4, 16
	n := fixture.NewChain(relays+spare, 1, time.Second)
	clear(n.Genesis.Relays[relays:])
	s := stage.New(n)
	for relay := range relays {
		accept(t, s, relay, s.Body(relay))
	}
	for node := range s.Nodes {
		s.Kill(node)
	}
	for relay := range relays {
		s.Start(relay)
	}
	s.Ticks(20)
	for relay := range relays {
		if why := s.Relay(relay).Status().NotReady; why != "" {
			t.Errorf("relay %d is not ready: %s", relay, why)
		}
	}
}

// Its peers and its own builders lie, so it is ready with a wrong time.
func TestARelayThatOnlyLiarsAnswerRejectsNoValidItem(t *testing.T) {
	for wrong, life := range map[time.Duration]time.Duration{30 * time.Second: 20 * time.Second, 10 * time.Minute: time.Minute} {
		s := newTimed(8, 7)
		own := overlay.Peers(s.Genesis, 0)
		tellTime(s.Stage, wrong, func(n genesis.Node) bool { return slices.Contains(own, n) || s.Genesis.IsRelay(n) })
		s.restartWrong(wrong)
		s.seconds(8)
		if code := answer(t)(s.Submit(0, lasting(s.Stage, life))); code != core.CodeNotReady {
			t.Errorf("%v ahead, it answers %q for an item with %v to live", wrong, code, life)
		}
		if code := answer(t)(s.Submit(1, lasting(s.Stage, time.Second))); code != core.CodeExpiresSoon {
			t.Errorf("a relay whose time batches bear out answers %q for an item with a second to live", code)
		}
	}
}

// The chain has halted, so the relay's slow clock passes the date of the last batch. Its peers confirm that clock.
func TestTheDateOfAnOldBatchMakesNoValidItemExpireTooLate(t *testing.T) {
	s := newTimed(8, 4)
	s.seconds(6)
	if code := verdictOn(t, s.Stage, lasting(s.Stage, 130*time.Second)); code != core.CodeExpiresLate {
		t.Errorf("with a right clock, it answers %q for an item with 130 s to live", code)
	}
	for b := len(s.Genesis.Relays); b < s.Genesis.Nodes(); b++ {
		s.Kill(b)
	}
	s.Ticks(120)
	wrong := s.ledger.Tip().Date().Sub(s.Time()) - 3*time.Second
	tellTime(s.Stage, wrong, s.Genesis.IsRelay)
	s.restartWrong(wrong)
	if s.Ticks(20); !s.Relay(0).Status().Ready {
		t.Fatal("its peers have not confirmed its clock")
	}
	if code := answer(t)(s.Submit(0, lasting(s.Stage, 100*time.Second))); code != core.CodeNotReady {
		t.Errorf("%v behind, it answers %q for an item with 100 s to live", -wrong, code)
	}
}

func TestHalfOfTheBuildersClocksMakeARelayRejectNoValidItem(t *testing.T) {
	for _, wrong := range []time.Duration{-100 * time.Second, 100 * time.Second} {
		s := newTimed(8, 4)
		skewAll(s.Stage, wrong)
		restartAll(s.Stage, func() {})
		s.Kill(10)
		s.Kill(11)
		if s.Ticks(30); !s.Relay(0).Status().Ready {
			t.Fatal("nobody has confirmed its clock")
		}
		if code := answer(t)(s.Submit(0, lasting(s.Stage, time.Minute))); code != core.CodeNotReady {
			t.Errorf("%v ahead, it answers %q for an item with a minute to live", wrong, code)
		}
	}
}

// Its peers are as slow, and have only the first batch, which so seems to have been sealed since its start.
func TestASlowClockDoesNotMakeAWipedRelayCallAnIncludedItemPending(t *testing.T) {
	s := newTimed(4, 4)
	for s.last.Notice == nil {
		s.seconds(1)
	}
	s.Ticks(4)
	first := s.Relay(1).Follower().Kept(1)
	s.seconds(4)
	body := lasting(s.Stage, 50*time.Second)
	accept(t, s.Stage, 0, body)
	if s.seconds(6); !s.included[body.ID()] {
		t.Fatal("it is in no batch")
	}
	for n := range s.Nodes {
		s.Kill(n)
	}
	skewAll(s.Stage, first.Head.Date().Sub(s.Time())-4*time.Second)
	for relay := range s.Genesis.Relays {
		s.Nodes[relay].Disk = core.Recovered{}
		if s.Start(relay); relay > 0 {
			s.Relay(relay).Follower().Recall(first)
		}
	}
	if s.Ticks(30); s.Relay(0).Status().Height != 1 {
		t.Fatal("it has not had the first batch")
	}
	if a, _ := s.Submit(0, body); a.Story().State != core.StateUndecided {
		t.Errorf("the item is included, and the answer is %+v, %v", a.Story(), a.Refusal)
	}
}
