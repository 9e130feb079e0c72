package builder_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

func TestARestartedBuilderIsNotReadyWithoutWhatOnlyTheOtherBuildersHave(t *testing.T) {
	const relays, builders, restarted = 8, 4, 11
	s := stage.New(fixture.NewChain(relays, builders, 0))
	drop := func(dropped func(from int, send core.Send) bool) {
		s.Intercept = func(from int, effect core.Effect) core.Effect {
			if send, ok := effect.(core.Send); ok && dropped(from, send) {
				return nil
			}
			return effect
		}
	}
	drop(func(from int, send core.Send) bool {
		return from == 0 && send.Peer < relays && send.Message.Kind() != wire.KindBeat
	})
	body := s.Body(0)
	s.Submit(0, body)
	s.Ticks(12)
	s.Kill(0)
	s.Kill(restarted)
	drop(func(_ int, send core.Send) bool { return send.Message.Kind() == wire.KindWant })
	s.Start(restarted)
	for range 6 {
		if s.Ticks(1); s.Builder().Status().Ready {
			t.Fatalf("it is ready, and has the item: %v", s.Covered(body))
		}
	}
	s.Intercept = nil
	if s.Ticks(12); !s.Builder().Status().Ready || !s.Covered(body) {
		t.Errorf("it says %q, and has the item: %v", s.Builder().Status().NotReady, s.Covered(body))
	}
}
