package builder_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/export"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// The other builder has nothing but exports to go by.
func TestAnExportThatFollowsALateOneIsNotLost(t *testing.T) {
	const relays, exporter, items = 8, 8, 4
	n := fixture.NewChain(relays, 2, 0)
	n.Genesis.Shards = 2
	s := stage.New(n)
	var late core.Event
	var due item.Time
	s.Intercept = func(from int, effect core.Effect) core.Effect {
		if late != nil && s.Time() >= due {
			s.Post(exporter, late)
			late = nil
		}
		switch e := effect.(type) {
		case core.Send:
			if kind := e.Message.Kind(); e.Peer > exporter && (kind == wire.KindHave || from < relays && kind != wire.KindBeat) {
				return nil
			}
		case core.Task:
			if run := e.Run; from == exporter && due == 0 {
				e.Run = func(p proof.System) core.Event {
					event := run(p)
					if _, first := event.(export.Proven); first {
						late, due, event = event, s.Time().Add(set.DefaultTick*3/4), core.Wake{}
					}
					return event
				}
				return e
			}
		}
		return effect
	}
	for i := range items {
		s.Submit(0, s.Body(i))
		s.Ticks(1)
	}
	s.Ticks(3)
	for i := range items {
		if due == 0 || !s.Covered(s.Body(i)) {
			t.Errorf("item %d did not come; an export was held until %v", i, due)
		}
	}
}
