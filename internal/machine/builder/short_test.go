package builder_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

func TestABuilderLeavesItsTurnToOthersOnlyWhileAQuorumOfThemHaveTime(t *testing.T) {
	const relays, builders = 14, 7
	for slow, want := range []bool{false, true, true, false} {
		s := stage.New(fixture.NewChain(relays, builders, time.Second))
		s.Ticks(4)
		s.Intercept = func(from int, effect core.Effect) core.Effect {
			if _, ok := effect.(core.Task); ok && from >= relays+builders-slow {
				return nil
			}
			return effect
		}
		if s.Ticks(6); s.Builder().ShortOfTime() != want {
			t.Errorf("with %d of %d builders slow, the last would pass: %v", slow, builders, !want)
		}
	}
}
