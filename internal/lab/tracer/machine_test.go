package tracer

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

type wasted struct{}

func (wasted) Wasted() bool { return true }

type lenient struct{ proof.System }

func (lenient) VerifyItem(item.ID, proof.Proof) error { return nil }

// A checker has each upload checked, and keeps its events.
type checker struct {
	core.Machine
	events []core.Event
}

func (c *checker) Step(_ core.Now, event core.Event) []core.Effect {
	c.events = append(c.events, event)
	if e, ok := event.(core.Submitted); ok {
		return []core.Effect{core.Task{Lane: core.LaneItem, Run: func(system proof.System) core.Event {
			_ = system.VerifyItem(item.ID{}, e.Proof)
			return wasted{}
		}}}
	}
	return nil
}

func TestATracedTaskIsTheSameToItsNodeAndItsMachine(t *testing.T) {
	plan := fixture.Must(scenario.Parse([]byte(`
name = "one"
network = {relays = 4, builders = 1, prover = "free", rated_items_per_s = 100}
load = [{from = "0s", until = "200s", items_per_s = 1, lifetime = ["60s", "60s"]}]`)))
	for since, traced := range map[time.Duration]bool{-time.Hour: false, time.Second: true, time.Hour: false} {
		var traces []record.Trace
		clock, inner, upload := record.NewClock(item.TimeOf(time.Now().Add(-since))), new(checker), proof.Proof("a proof of an item")
		tracer := newTracer(nil, Config{Plan: plan, Clock: func() *record.Clock { return &clock }, Report: func(t record.Trace) { traces = append(traces, t) }})
		m := tracer.watch(inner)

		task := m.Step(core.Now{}, core.Submitted{Proof: upload})[0].(core.Task)
		outcome := task.Run(lenient{})
		m.Step(core.Now{}, outcome)
		if check, ok := outcome.(core.Check); !ok || !check.Wasted() || task.Lane != core.LaneItem || core.Kind(outcome) != "tracer.wasted" || inner.events[1] != (wasted{}) {
			t.Errorf("at %v the node had a %s in lane %d, and the machine had %T", since, core.Kind(outcome), task.Lane, inner.events[1])
		}
		if tracer.flush(); traced != (len(traces) == 1) || traced && (len(traces[0].Tasks) != 1 || traces[0].Tasks[0].Mark != record.MarkOf(upload)) {
			t.Errorf("at %v it reported %+v", since, traces)
		}
	}
}
