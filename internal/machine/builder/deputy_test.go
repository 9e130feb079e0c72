package builder_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

func TestDeputiesExportTheFirstSegmentThatItsBuildersLeaveOutAndNoOther(t *testing.T) {
	const relays, builders = 24, 7
	for _, censored := range []bool{false, true} {
		n := fixture.NewChain(relays, builders, 0)
		n.Genesis.Shards = 2
		s, own := stage.New(n), overlay.Peers(n.Genesis, 0)
		byDeputies, strays := 0, false
		s.Intercept = func(from int, effect core.Effect) core.Effect {
			send, _ := effect.(core.Send)
			switch m := send.Message.(type) {
			case *wire.Have: // so that nobody asks
				return nil
			case *wire.Beat:
				strays = strays || m.Report != nil && m.Report.Strays
			case *wire.Export, *wire.Proof:
				if from >= relays && !slices.Contains(own, from) {
					byDeputies++
				} else if from >= relays && censored {
					return nil
				}
			}
			return effect
		}
		s.Submit(0, s.Body(0))
		if s.Ticks(5); byDeputies > 0 != censored || strays != censored {
			t.Errorf("censored: %v; deputies sent %d messages, and feeds heard of strays: %v", censored, byDeputies, strays)
		}
	}
}
