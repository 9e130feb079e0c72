package sim_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
	"github.com/tidewater-chain/tidewater/set"
)

// A spy shows each of a node's steps to a test.
type spy struct {
	core.Machine
	see func(at time.Duration, effects []core.Effect)
}

func (s spy) Step(now core.Now, event core.Event) []core.Effect {
	effects := s.Machine.Step(now, event)
	s.see(now.Steady-sim.BootTime, effects)
	return effects
}

func exportsIn(effects []core.Effect) (exports []set.Set) {
	for _, effect := range effects {
		if send, ok := effect.(core.Send); ok && send.Message.Kind() == wire.KindExport {
			exports = append(exports, send.Message.(*wire.Export).Set)
		}
	}
	return exports
}

// unvouched is a relay that gets no vouchers.
type unvouched struct{ core.Machine }

func (u unvouched) Step(now core.Now, event core.Event) []core.Effect {
	if e, ok := event.(core.Received); ok && e.Message.Kind() == wire.KindVouchers {
		event = core.Received{Peer: e.Peer, Message: new(wire.Vouchers)}
	}
	return u.Machine.Step(now, event)
}

// The layout gives each relay one of the two builders. Relay 0 tries the other, though its own passes everything on.
func TestATryThatWasNotNeededAddsToNoExport(t *testing.T) {
	const relays = 128
	var exported [2]map[set.Name]bool
	rec, _ := run(t, `name = "try"
seed = 1
network = {relays = 128, builders = 2, shards = 16, fan_in = 4, rated_items_per_s = 300, block_interval = "0s", round_trip = ["20ms", "100ms"]}
load = [{from = "0s", until = "8s", items_per_s = 10, relays = "0", lifetime = ["4s", "4s"]}]`, sim.Options{Wrap: func(c core.Config, m core.Machine) core.Machine {
		if c.Self == 0 {
			return unvouched{m}
		} else if c.Self < relays {
			return m
		}
		names := map[set.Name]bool{}
		exported[c.Self-relays] = names
		return spy{m, func(_ time.Duration, effects []core.Effect) {
			for _, export := range exportsIn(effects) {
				for s := range export.Segments() {
					names[s.Name()] = true
				}
			}
		}}
	}})
	builders := map[int]bool{}
	for _, link := range rec.Links {
		if link.Node == 0 && link.Peer >= relays {
			builders[link.Peer] = true
		}
	}
	if a, b := len(exported[0]), len(exported[1]); len(builders) != 2 || max(a, b) < 12 || min(a, b) > 0 {
		t.Errorf("it fed %d builders, which exported %d and %d of its segments", len(builders), a, b)
	}
}
