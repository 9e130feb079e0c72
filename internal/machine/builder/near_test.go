package builder_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

func TestNoMinorityMakesAQuorumSeemFar(t *testing.T) {
	const relays, builders = 14, 7
	for name, slow := range map[string]func(core.Send) core.Effect{
		"slow":   func(s core.Send) core.Effect { s.Message.(*wire.Beat).Echo -= 2 * 1000; return s },
		"silent": func(core.Send) core.Effect { return nil },
	} {
		for far, want := range []bool{true, true, true, false} {
			s := stage.New(fixture.NewChain(relays, builders, time.Second))
			s.Ticks(4)
			s.Intercept = func(from int, effect core.Effect) core.Effect {
				if send, ok := effect.(core.Send); ok && relays <= from && from < relays+far && send.Peer == relays+builders-1 && send.Message.Kind() == wire.KindBeat {
					return slow(send)
				}
				return effect
			}
			if s.Pass(2 * chain.NearWithin); s.Builder().Near() != want {
				t.Errorf("with %d of %d builders %s, a quorum is near: %v", far, builders, name, !want)
			}
		}
	}
}
