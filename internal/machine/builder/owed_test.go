package builder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/set"
)

func TestABlockPassesOverOnlyALiveSegmentThatItOwedAndLacks(t *testing.T) {
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	segment, began := s.Segment(s.Genesis.Tick().At(s.Time()), 0, 0), s.Time()
	showColumn(s, began, segment)
	for name, c := range map[string]struct {
		after time.Duration
		has   []*set.Segment
		want  bool
	}{
		"too young to be owed": {after: 2 * time.Second},
		"left out":             {after: 3 * time.Second, want: true},
		"taken":                {after: 3 * time.Second, has: []*set.Segment{segment}},
		"expired":              {after: 2 * time.Minute},
	} {
		a := s.Aggregate(c.has...)
		a.Cutoff = began.Add(c.after)
		draft := fixture.Must(new(chain.Ledger).Draft(s.ID, chain.LimitsOf(s.Genesis), 0, a))
		if got := s.Builder().PassedOver(chaintest.Commits{}.Sign(&draft.Block), a.Cutoff)(); got != c.want {
			t.Errorf("a segment that is %s is passed over: %v", name, got)
		}
	}
}

// Each segment is under an export of its own, and the builder's aggregate has none of them. They are more than its two folds have time for.
func TestAProposalTakesMoreInputsForRowsThatTheLastBlockOwed(t *testing.T) {
	const relays, others, ticks = 40, 20, 9
	proposed := func(owed bool) int {
		n := fixture.NewChain(relays, others+1, 10*time.Second)
		n.Genesis.Shards, n.Genesis.Prover = 2, "rated"
		s, proposer := stage.New(n), relays+others
		first := s.Genesis.Tick().At(s.Time())
		if s.Ticks(ticks + 6); owed {
			empty := s.Aggregate()
			empty.Cutoff = s.Time()
			draft := fixture.Must(new(chain.Ledger).Draft(s.ID, chain.LimitsOf(s.Genesis), 0, empty))
			s.Post(proposer, core.Finalized{Notice: chaintest.Commits{}.Sign(&draft.Block)})
		}
		s.Intercept = func(from int, effect core.Effect) core.Effect {
			if task, ok := effect.(core.Task); ok && from == proposer && task.Lane == core.LaneTick {
				return nil
			}
			if send, ok := effect.(core.Send); ok && send.Message.Kind() == wire.KindHave {
				return nil
			}
			return effect
		}
		for tick := range set.Tick(ticks) {
			for other := range others {
				export := fixture.Must(set.Of(s.Segment(first+tick, other, int(tick))))
				s.Post(proposer, core.Received{Peer: relays + other, Message: &wire.Export{Set: export}})
				s.Post(proposer, core.Received{Peer: relays + other, Message: &wire.Proof{Proof: fixture.Forge(s.Genesis.SetupSecret, s.ID, export.Statement(0))}})
			}
			s.Ticks(1)
		}
		s.Intercept = nil
		s.Post(proposer, core.Propose{})
		s.Ticks(1)
		return len(slices.Collect(stage.Effects[core.Proposed](s.Nodes[proposer])[0].Aggregate.Set.Segments()))
	}
	if usual, overdue := proposed(false), proposed(true); usual >= others*ticks || overdue != others*ticks {
		t.Errorf("of %d segments it proposes %d, and %d once a block has owed them", others*ticks, usual, overdue)
	}
}
