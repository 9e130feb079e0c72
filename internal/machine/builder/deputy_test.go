package builder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/set"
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

func TestABuilderRescuesAnOverdueSegmentFromItsRelaysOwnColumn(t *testing.T) {
	const relays, builders = 24, 7
	n := fixture.NewChain(relays, builders, 0)
	n.Genesis.Shards = 2
	relay := n.Genesis.RelayAt(genesis.Seat{})
	s, home := stage.New(n), overlay.NewLayout(n.Genesis).Home(relay)
	exported := map[genesis.Node][]set.Name{}
	lose := func(from int, effect core.Effect) core.Effect {
		send, _ := effect.(core.Send)
		switch m := send.Message.(type) {
		case *wire.Have: // so that nobody asks
			return nil
		case *wire.Beat: // and nobody is a deputy
			m.Routes = nil
		case *wire.Export:
			for segment := range m.Set.Segments() {
				exported[from] = append(exported[from], segment.Name())
			}
			return nil
		case *wire.Proof:
			if from >= relays {
				return nil
			}
		}
		return effect
	}
	s.Intercept = lose
	s.Ticks(8) // for the relays to align
	s.Submit(relay, s.Body(0))
	s.Ticks(3)
	overdue := stage.Effects[core.Covered](s.Nodes[home])[0].Segments[0]
	other := relays + slices.IndexFunc(s.Nodes[relays:], func(b *stage.Node) bool {
		return b != s.Nodes[home] && len(stage.Effects[core.Covered](b)) > 0
	})

	var lacking wire.Column
	lacking.Add(overdue.Name().Tick - 1)
	dial := core.Effect(core.Dial{Peer: other, Column: lacking})
	s.Intercept = func(from int, effect core.Effect) core.Effect {
		if from != relay {
			return lose(from, effect)
		}
		effect, dial = dial, nil // from now on, the test speaks for the relay
		return effect
	}
	for dial != nil {
		s.Pass(time.Millisecond)
	}
	column := n.Aggregate(overdue, n.Segment(overdue.Name().Tick+1, 0, 1))
	s.Post(other, core.Received{Peer: relay, Message: &wire.Export{Cutoff: column.Cutoff, Set: column.Set}})
	s.Post(other, core.Received{Peer: relay, Message: &wire.Proof{Proof: column.Proof}})
	if s.Ticks(2); !slices.Contains(exported[other], overdue.Name()) {
		t.Errorf("builder %d has exported only %v", other, exported[other])
	}
}
