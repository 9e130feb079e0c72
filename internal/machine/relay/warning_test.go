package relay_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

// levels is a network whose builders tell relay 0 of an overload that it can't see. The first that it hears is a liar.
type levels struct {
	*client
	honest, lie uint32 // in thousandths of an item a tick
	dials       int    // by relay 0, of builders
}

// newLevels leaves three of the relays running.
func newLevels(t *testing.T, relays, builders int, honest, lie uint32) *levels {
	n := fixture.NewChain(relays, builders, 0)
	n.Genesis.RatedItemsPerS = 60
	l := &levels{client: &client{T: t, s: stage.New(n)}, honest: honest, lie: lie}
	for relay := 3; relay < relays; relay++ {
		l.s.Kill(relay)
	}
	var liar genesis.Node
	l.s.Intercept = func(from genesis.Node, e core.Effect) core.Effect {
		if dial, ok := e.(core.Dial); ok && from == 0 && dial.Peer >= relays {
			l.dials++
		}
		send, _ := e.(core.Send)
		beat, ok := send.Message.(*wire.Beat)
		if !ok || send.Peer != 0 || beat.Report == nil {
			return e
		}
		if liar == 0 {
			liar = from
		}
		told, report := *beat, *beat.Report
		if told.Report, report.Level = &report, l.honest; from == liar {
			report.Level = l.lie
		}
		return core.Send{Peer: 0, Message: &told}
	}
	return l
}

func (l *levels) allowance() float64 { return l.s.Relay(0).Status().Allowance }

func TestAFalseWarningSendsNoIdleRelayRoundTheBuilders(t *testing.T) {
	l := newLevels(t, 3, 10, wire.Unlimited, 0)
	if l.s.Ticks(60); l.dials > 0 {
		t.Errorf("it dialled builders %d times", l.dials)
	}
}

func TestOneWarnerThatNamesAHighLevelKeepsNoRelayOpen(t *testing.T) {
	for _, builders := range []int{4, 7} {
		l, open := newLevels(t, 3, builders, 2000, 1e9), 0
		l.send(10)
		for range 50 {
			if l.send(1); l.allowance() > 4 {
				open++
			}
		}
		if open > 2 {
			t.Errorf("with %d builders it was over the honest ones' level in %d ticks of 50", builders, open)
		}
	}
}

func TestItsOnlyBuilderKeepsNoRelayShutAfterAnOverload(t *testing.T) {
	const relays = 225 // too many for each to have two of four builders
	l := newLevels(t, relays, 4, 100, 0)
	if l.s.Ticks(40); l.allowance() > 0.2 {
		t.Fatalf("it was warned, and may take %v items a second", l.allowance())
	}
	l.honest = wire.Unlimited
	if l.s.Ticks(3); l.allowance() <= 0.2 {
		t.Errorf("the overload is over, and it may take %v items a second", l.allowance())
	}
}
