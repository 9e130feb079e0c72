package builder_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

// The echo of a builder's beat is old if its line is full, and also if its loop has stalled and it has yet to read what came meanwhile.
func TestExportsPauseForAFullLineAndNotForAStall(t *testing.T) {
	const relays, exporter, slow, ticks = 9, 9, 10, 8
	for _, stalls := range []bool{false, true} {
		n := fixture.NewChain(relays, 3, 0)
		n.Genesis.Shards = 2
		s, tick := stage.New(n), n.Genesis.Tick()
		steady := func() time.Duration { return s.Time().Sub(fixture.Now) }
		from, until := steady()+tick.Of(ticks), steady()+tick.Of(ticks+1)
		echoed, starved := false, time.Duration(0)
		s.Intercept = func(node int, effect core.Effect) core.Effect {
			switch e := effect.(type) {
			case core.WakeAt:
				if stalls && node == slow && from <= e.Steady && e.Steady < until {
					return core.WakeAt{Steady: e.Steady + tick.Of(0.3)}
				}
			case core.Send:
				beat, ok := e.Message.(*wire.Beat)
				if ok && beat.Starved {
					starved = steady()
				}
				if ok && node == slow && e.Peer == exporter && !echoed && steady() >= until {
					old := *beat
					old.Held, echoed = tick.Of(1.6), true
					return core.Send{Peer: exporter, Message: &old}
				}
			}
			return effect
		}
		for i := range 2 * ticks {
			if i == ticks {
				s.Nodes[exporter].Effects = nil
			}
			for relay := range relays {
				s.Submit(relay, s.Body(i*relays+relay))
			}
			s.Ticks(1)
		}
		if sent := sentTo(s.Nodes[exporter], slow, wire.KindExport); sent == ticks != stalls {
			t.Errorf("with a stall: %v; %d exports in %d ticks", stalls, sent, ticks)
		}
		if starved > 0 != stalls || starved > until+tick.Of(3) {
			t.Errorf("with a stall: %v; a builder last said that it was starved at %v", stalls, starved)
		}
	}
}

// The last builder has nothing but the first one's exports to go by.
func TestABuilderThatIsSilentIsStillSentEveryExport(t *testing.T) {
	const relays, exporter, silent, ticks = 24, 24, 27, 4
	n := fixture.NewChain(relays, 4, 0)
	n.Genesis.Shards = 2
	s, muted := stage.New(n), false
	s.Intercept = func(from int, effect core.Effect) core.Effect {
		if e, ok := effect.(core.Send); ok {
			kind := e.Message.Kind()
			if e.Peer == silent && (kind == wire.KindHave || from != exporter && kind != wire.KindBeat) || muted && from == silent && e.Peer == exporter {
				return nil
			}
		}
		return effect
	}
	feed := overlay.Peers(n.Genesis, exporter)[0]
	s.Ticks(4)
	for i := range 3 * ticks {
		muted = i/ticks == 1
		s.Submit(feed, s.Body(i))
		if s.Ticks(1); i > 0 && !s.Covered(s.Body(i-1)) {
			t.Errorf("item %d did not come in two ticks", i-1)
		}
	}
}
