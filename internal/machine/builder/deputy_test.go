package builder_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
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

func TestAnyBuilderExportsASegmentThatNoDeputyDoes(t *testing.T) {
	const relays, builders = 24, 7
	n := fixture.NewChain(relays, builders, 0)
	n.Genesis.Shards = 2
	s, own, exports := stage.New(n), overlay.Peers(n.Genesis, 0), 0
	s.Intercept = func(from int, effect core.Effect) core.Effect {
		send, _ := effect.(core.Send)
		switch m := send.Message.(type) {
		case *wire.Have: // so that nobody asks
			return nil
		case *wire.Beat: // and nobody is a deputy
			m.Routes = nil
		case *wire.Export, *wire.Proof:
			if from >= relays && slices.Contains(own, from) {
				return nil
			}
			if export, ok := m.(*wire.Export); ok && from >= relays {
				for segment := range export.Set.Segments() {
					if genesis.SeatOf(segment.Name()) == n.Genesis.Seat(0) {
						exports++
					}
				}
			}
		}
		return effect
	}
	s.Ticks(2)
	s.Submit(0, s.Body(0))
	for tick := range 5 { // a builder looks when a feed brings news
		for relay := 1; relay < relays; relay++ {
			s.Submit(relay, s.Body(tick*relays+relay))
		}
		s.Ticks(1)
	}
	if exports == 0 {
		t.Error("no other builder has exported it")
	}
}
