package builder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// inShards is a chain whose builders export. The first of them is node relays.
func inShards(relays, builders int, prover string) *stage.Stage {
	n := fixture.NewChain(relays, builders, time.Second)
	n.Genesis.Shards, n.Genesis.Prover = 2, prover
	s := stage.New(n)
	s.Ticks(8)
	return s
}

// proposal lets no time pass.
func proposal(t *testing.T, s *stage.Stage, proposer int, e core.Propose) proof.Aggregate {
	t.Helper()
	s.Nodes[proposer].Effects = nil
	s.Post(proposer, e)
	s.Settle()
	p := stage.Effects[core.Proposed](s.Nodes[proposer])[0]
	if p.Refusal != nil {
		t.Fatal(p.Refusal)
	}
	if err := s.Prover.Verify(p.Aggregate.Statement(), p.Aggregate.Proof); err != nil {
		t.Fatal(err)
	}
	return p.Aggregate
}

func countSegments(s set.Set) int { return len(slices.Collect(s.Segments())) }

func TestASegmentIsRipeAsSoonAsItHasBeenInAnExport(t *testing.T) {
	const relays, builders = 8, 4
	s := inShards(relays, builders, "free")
	exporter := -1
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && from >= relays && send.Message.Kind() == wire.KindExport && exporter < 0 {
			exporter = from
		}
		return e
	}
	s.Submit(0, s.Body(0))
	for began := s.Time(); exporter < 0; s.Pass(5 * time.Millisecond) {
		for proposer := relays; proposer < relays+builders; proposer++ {
			if countSegments(proposal(t, s, proposer, core.Propose{}).Set) > 0 {
				t.Fatalf("node %d proposes a segment that no builder has exported", proposer)
			}
		}
		if s.Time().Sub(began) > 2*set.DefaultTick {
			t.Fatal("no builder has exported the segment")
		}
	}
	s.Pass(50 * time.Millisecond) // its copies go one after another
	for proposer := relays; proposer < relays+builders; proposer++ {
		if countSegments(proposal(t, s, proposer, core.Propose{}).Set) != 1 {
			t.Errorf("node %d has exported the segment, and node %d leaves it out", exporter, proposer)
		}
		if countSegments(proposal(t, s, proposer, core.Propose{Unavailable: 1}).Set) != 0 {
			t.Errorf("node %d proposes a young segment after a proposal that was unavailable", proposer)
		}
	}
}

// Each export is an input, and these are more than one fold of a proposal may have.
func TestAProposalHasEverySegmentThatManyBuildersHaveJustExported(t *testing.T) {
	const relays, builders = 60, 15
	s := inShards(relays, builders, "rated")
	exported, widest := map[set.Name]bool{}, 0
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && from >= relays && send.Message.Kind() == wire.KindExport {
			for segment := range send.Message.(*wire.Export).Set.Segments() {
				exported[segment.Name()] = true
			}
		}
		return e
	}
	for tick := range 2 {
		for relay := range relays {
			s.Submit(relay, s.Body(tick*relays+relay))
		}
		s.Ticks(1)
	}
	s.Pass(set.DefaultTick * 3 / 4)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if task, ok := e.(core.Task); ok {
			return core.Task{Lane: task.Lane, Run: func(p proof.System) core.Event { return task.Run(widths{p, &widest}) }}
		}
		return e
	}
	proposed := proposal(t, s, relays, core.Propose{}).Set
	for name := range exported {
		if proposed.Segment(name) == nil {
			t.Errorf("segment %v was exported, and is left out", name)
		}
	}
	if len(exported) < relays || widest > 18 {
		t.Errorf("%d segments were exported, and the proposal's widest fold has %d inputs", len(exported), widest)
	}
}

// widths notes the most inputs that any fold has had.
type widths struct {
	proof.System
	most *int
}

func (w widths) Fold(f proof.Fold) (proof.Proof, error) {
	*w.most = max(*w.most, len(f.Inputs))
	return w.System.Fold(f)
}
