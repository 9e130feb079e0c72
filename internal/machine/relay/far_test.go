package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// delay has each message take so long on its way. One whose link has ended meanwhile is lost.
func delay(s *stage.Stage, way func(from, to genesis.Node) time.Duration) {
	type flight struct {
		core.Send
		from  genesis.Node
		lands item.Time
	}
	var flying []flight
	s.Intercept = func(from genesis.Node, effect core.Effect) core.Effect {
		dial, dials := effect.(core.Dial)
		flying = slices.DeleteFunc(flying, func(f flight) bool {
			if f.lands <= s.Time() {
				s.Post(f.Peer, core.Received{Peer: f.from, Message: f.Message})
				return true
			}
			return dials && (f.from == from && f.Peer == dial.Peer || f.from == dial.Peer && f.Peer == from)
		})
		if send, ok := effect.(core.Send); ok && way(from, send.Peer) > 0 {
			flying = append(flying, flight{send, from, s.Time().Add(way(from, send.Peer))})
			return nil
		}
		return effect
	}
}

// moveAway delays what relay 0 sends, and what it is sent.
func moveAway(s *stage.Stage, out, back time.Duration) {
	delay(s, func(from, to genesis.Node) time.Duration {
		switch 0 {
		case from:
			return out
		case to:
			return back
		}
		return 0
	})
}

func TestAnItemThatOnlyAFarBuilderHasReachesTheOthers(t *testing.T) {
	const far, other = 1, 2
	for _, way := range []time.Duration{700 * time.Millisecond, 2500 * time.Millisecond} {
		s := stage.New(fixture.NewChain(1, 2, 0))
		delay(s, func(from, to genesis.Node) time.Duration {
			switch {
			case from != other && to != other:
				return 0
			case from == far || to == far:
				return way
			}
			return time.Hour
		})
		s.Ticks(12)
		body := lasting(s, time.Minute)
		accept(t, s, 0, body)
		if s.Pass(5*time.Second + 3*way); !s.Covered(body) {
			t.Errorf("with %v each way between the builders, only one has the item", way)
		}
	}
}

// A handshake can outlast a one-way delay that is longer than a peer may be silent. The first beat then takes as long.
func TestBuildersKeepALinkWhoseFirstBeatIsSlow(t *testing.T) {
	const far, other = 1, 2
	s := stage.New(fixture.NewChain(1, 2, 0))
	delay(s, func(from, to genesis.Node) time.Duration {
		switch {
		case from == far && to == other:
			return 3750 * time.Millisecond
		case from != far && to != far:
			return time.Hour
		}
		return 0
	})
	s.Ticks(12)
	body := lasting(s, time.Minute)
	accept(t, s, 0, body)
	if s.Pass(20 * time.Second); !s.Covered(body) {
		t.Error("only one builder has the item")
	}
}

// The delay hides the clock's error, or its size. An earlier life may have named the tick after the restart, and a later one may name the ticks to come.
func TestARelayThatRestartsFarAwaySendsItsLogUnderANameOfThisLife(t *testing.T) {
	const second = time.Second
	for _, c := range []struct{ out, back, skew time.Duration }{
		{second / 2, second / 2, 0},
		{2 * second, 0, -second / 4},
		{2 * second, 0, second / 4},
		{second / 2, 2 * second, -2 * second},
		{2 * second, second / 2, 2 * second},
		{second / 2, second / 2, -10 * second},
		{second / 2, 2 * second, 10 * second},
		{2 * second, second / 2, -time.Hour},
		{second, second, time.Hour},
	} {
		s := stage.New(fixture.NewChain(4, 4, 0))
		body := lasting(s, time.Minute)
		accept(t, s, 0, body)
		s.Kill(0)
		moveAway(s, c.out, c.back)
		s.Nodes[0].Skew = c.skew
		s.Start(0)
		tick := s.Genesis.Tick()
		restart, story := tick.At(s.Time()), core.Story{}
		for ; story.Segment == (set.Name{}) && s.Time() < body.Expiry(); story, _ = s.Relay(0).Story(body.ID()) {
			s.Ticks(1)
		}
		if named, now := story.Segment.Tick, tick.At(s.Time()); named <= restart+2 || named > now {
			t.Errorf("%+v: restarted in tick %d, it named tick %d in tick %d", c, restart, named, now)
		}
		if s.Ticks(20); !s.Covered(body) || s.Relay(0).Status().Ready {
			t.Errorf("%+v: covered is %v, and ready is %v", c, s.Covered(body), s.Relay(0).Status().Ready)
		}
	}
}

func TestOneBuilderOfFourCannotSetAFarRelaysClock(t *testing.T) {
	restartFarFromOneWrongBuilder(t, 4)
}

func TestOneBuilderOfTwoCannotSetAFarRelaysClock(t *testing.T) {
	restartFarFromOneWrongBuilder(t, 2)
}

func restartFarFromOneWrongBuilder(t *testing.T, builders int) {
	t.Helper()
	s := stage.New(fixture.NewChain(4, builders, 0))
	body := lasting(s, time.Minute)
	accept(t, s, 0, body)
	s.Kill(0)
	own := overlay.Peers(s.Genesis, 0)
	tellTime(s, time.Minute, func(n genesis.Node) bool { return n == slices.Max(own) })
	lie := s.Intercept
	moveAway(s, time.Second/2, time.Second/2)
	slow := s.Intercept
	s.Intercept = func(from genesis.Node, e core.Effect) core.Effect { return slow(from, lie(from, e)) }
	s.Start(0)
	s.Ticks(30)
	if wrong := s.Relay(0).Status().Time.Sub(s.Time()); wrong.Abs() > time.Second || !s.Covered(body) {
		t.Errorf("its clock is %v wrong, and covered is %v", wrong, s.Covered(body))
	}
}

// farBuilderPassesOn reports whether an item's last copy leaves the disk of a builder that restarts on a slow line.
func farBuilderPassesOn(t *testing.T, skew time.Duration) bool {
	t.Helper()
	const holder, other = 2, 3
	s := stage.NewWith(fixture.NewChain(2, 2, time.Second), func(n genesis.Node) bool { return n != other })
	s.RestoresReplicas = true
	s.Ticks(12)
	body := lasting(s, time.Minute)
	accept(t, s, 0, body)
	s.Ticks(8)
	for n := range other {
		s.Kill(n)
	}
	delay(s, func(from, to genesis.Node) time.Duration {
		if from == holder || to == holder {
			return time.Second / 2
		}
		return 0
	})
	s.Nodes[holder].Skew = skew
	s.Start(1)
	s.Start(holder)
	s.Start(other)
	s.Ticks(40)
	return s.Covered(body)
}

func TestABuilderThatRestartsFarAwayPassesItsReplicasOn(t *testing.T) {
	if !farBuilderPassesOn(t, 0) {
		t.Error("the item is only on the disk of a builder that is not ready")
	}
}

func TestAFarBuilderWithAWrongClockPassesItsReplicasOn(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, 10 * time.Second, time.Hour} {
		if !farBuilderPassesOn(t, skew) {
			t.Errorf("with a clock %v wrong, the item is only on the builder's disk", skew)
		}
	}
}

func TestAFarRelayWithAWrongClockSendsWhatItHadFolded(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		s := stage.New(fixture.NewChain(4, 4, 0))
		body := lasting(s, time.Minute)
		accept(t, s, 0, body)
		moveAway(s, time.Hour, time.Hour)
		s.Ticks(30)
		s.Kill(0)
		moveAway(s, time.Second/2, time.Second/2)
		s.Nodes[0].Skew = skew
		s.Start(0)
		if s.Ticks(40); !s.Covered(body) {
			t.Errorf("with a clock %v wrong, the item is only in the relay's checkpoint", skew)
		}
	}
}

// Its peers deny its clock at first. Then the line gets so slow that they allow it, and so there is nothing to guess.
func TestAFarRelaySendsItsLogThoughItsClockWasOnceDisputed(t *testing.T) {
	s := stage.New(fixture.NewChain(4, 2, 0))
	body := lasting(s, time.Minute)
	accept(t, s, 0, body)
	s.Kill(0)
	way := time.Second / 2
	delay(s, func(from, to genesis.Node) time.Duration {
		if from == 0 || to == 0 {
			return way
		}
		return 0
	})
	s.Nodes[0].Skew = time.Second
	s.Start(0)
	if s.Ticks(7); s.Relay(0).Status().Clock != "disputed" {
		t.Fatalf("its clock is %s", s.Relay(0).Status().Clock)
	}
	way = time.Second
	if s.Ticks(40); !s.Covered(body) {
		t.Errorf("the item is only in the log of a relay whose clock is %s", s.Relay(0).Status().Clock)
	}
}
