package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

// verdict submits again and again for a client's 2 s, as a node does while the relay's clock is in doubt.
func verdict(s *stage.Stage, submit func() core.Code) core.Code {
	code := submit()
	for end := s.Time().Add(1900 * time.Millisecond); code == core.CodeNotReady && s.Time() < end; code = submit() {
		s.Pass(50 * time.Millisecond)
	}
	return code
}

func verdictOn(t *testing.T, s *stage.Stage, body item.Body) core.Code {
	return verdict(s, func() core.Code { return answer(t)(s.Submit(0, body)) })
}

// To the relay, its own suspension for a minute is the same as every other clock's being a minute ahead.
func TestASuspendedRelayAmongLiarsRejectsNoValidItem(t *testing.T) {
	const suspension = time.Minute
	s := newTimed(8, 7)
	s.seconds(6)
	resent := lasting(s.Stage, suspension+100*time.Second)
	if code := verdictOn(t, s.Stage, resent); code != core.CodeExpiresLate {
		t.Fatalf("before the suspension it answers %q for an item that came too soon", code)
	}
	tellTime(s.Stage, 0, func(genesis.Node) bool { return true })
	skewAll(s.Stage, suspension)
	s.Nodes[0].Skew = 0
	s.Ticks(40)
	if behind := s.Builder().Status().Time.Sub(s.Relay(0).Status().Time); !s.Relay(0).Status().Ready || behind < suspension-time.Second {
		t.Fatalf("the relay is %v behind, and not ready if: %q", behind, s.Relay(0).Status().NotReady)
	}
	for _, valid := range []item.Body{lasting(s.Stage, suspension+110*time.Second), resent} {
		if code := verdictOn(t, s.Stage, valid); code != core.CodeNotReady {
			t.Errorf("it answers %q for an item with %v to live", code, valid.Expiry().Sub(s.Time())-suspension)
		}
	}
}

func TestWithNoChainOnlyPeersThatHaveSpokenSinceMakeAnItemExpireTooLate(t *testing.T) {
	s := stage.New(fixture.NewChain(8, 1, 0))
	s.Ticks(8)
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Peer == 0 && from > 1 && send.Message.Kind() == wire.KindBeat {
			return nil
		}
		return e
	}
	distant := lasting(s, time.Hour)
	if code := verdictOn(t, s, distant); code != core.CodeNotReady {
		t.Errorf("on one peer's word it answers %q", code)
	}
	s.Intercept = nil
	if code := verdictOn(t, s, distant); code != core.CodeExpiresLate {
		t.Errorf("when all of its peers speak it answers %q", code)
	}
}

func TestARelayAsksTheTimeOnceATickHoweverManyItemsExpireTooLate(t *testing.T) {
	const ticks = 8
	s, asked := newTimed(8, 7), 0
	s.seconds(6)
	s.Intercept = func(from int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		if m, ok := send.Message.(*wire.Inquiry); ok && from == 0 && m.ForFates() && len(m.Questions) == 0 {
			asked++
		}
		return e
	}
	if s.Ticks(ticks); asked > 0 {
		t.Errorf("with no such item it has asked %d times", asked)
	}
	for range 25 * ticks {
		s.Submit(0, lasting(s.Stage, time.Hour))
		s.Pass(20 * time.Millisecond)
	}
	if asked < ticks-1 || asked > ticks+1 {
		t.Errorf("in %d ticks it has asked %d times", ticks, asked)
	}
}
