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
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

func TestASealedItemIsNotSealedAgainWhenItComesBackAfterItsBlock(t *testing.T) {
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	s.Submit(0, s.Body(0))
	s.Ticks(6)
	s.Post(builder, core.Seal{Request: 1})
	s.Post(builder, core.Propose{Request: 2})
	s.Ticks(1)
	proposed := stage.Effects[core.Proposed](s.Nodes[builder])[0]
	draft := fixture.Must(new(chain.Ledger).Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proposed.Aggregate))
	s.Post(builder, core.Finalized{Notice: chaintest.Commits{}.Sign(&draft.Block)})
	if s.Ticks(30); s.Covered(s.Body(0)) {
		t.Fatal("the block did not settle the item")
	}

	s.Submit(1, s.Body(0))
	s.Submit(1, s.Body(1))
	s.Ticks(6)
	s.Post(builder, core.Seal{Request: 3})
	s.Ticks(1)
	if first, second := nonces(t, s, 1), nonces(t, s, 3); !slices.Equal(first, []uint64{0}) || !slices.Equal(second, []uint64{1}) {
		t.Errorf("sealed %v and then %v, want [0] and [1]", first, second)
	}
}

func TestTheOnlyBuilderProposesWhileEveryRelayIsDown(t *testing.T) {
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	s.Ticks(6)
	for relay := range relays {
		s.Kill(relay)
	}
	s.Ticks(6)
	s.Post(builder, core.Propose{Request: 1})
	s.Ticks(1)
	if refusal := stage.Effects[core.Proposed](s.Nodes[builder])[0].Refusal; refusal != nil {
		t.Error(refusal)
	}
}

// showColumn has a relay prove some of its own segments to the builder.
func showColumn(s *stage.Stage, cutoff item.Time, segments ...*set.Segment) {
	column, relay := fixture.Must(set.Of(segments...)), segments[0].Name().Origin
	s.Post(builder, core.Received{Peer: relay, Message: &wire.Export{Cutoff: cutoff, Set: column}})
	s.Post(builder, core.Received{Peer: relay, Message: &wire.Proof{Proof: fixture.Forge(s.Genesis.SetupSecret, s.ID, column.Statement(cutoff))}})
	s.Ticks(1)
}

func TestAnExportWhoseCutoffIsAheadCoversNothing(t *testing.T) {
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	segment := s.Segment(fixture.Tick, 0, 0)
	if showColumn(s, s.Time().Add(time.Hour), segment); s.Builder().Segment(segment.Name()) != nil {
		t.Error("a segment is live under a proof that covers none of its items")
	}
	if showColumn(s, s.Time(), segment); !s.Covered(s.Body(0)) {
		t.Error("the same segment was not taken under a proof that does")
	}
}

func TestAfterAnUnavailableProposalLittleThatCameLateIsProposed(t *testing.T) {
	const rows, items = 20, 1024
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	var old []*set.Segment
	for age := range set.Tick(rows) {
		old = append(old, fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick - 10 - age}, 0, slices.Repeat(s.Body(0), items))))
	}
	showColumn(s, s.Time(), old...)
	for unavailable, want := range []int{rows, 16} {
		s.Post(builder, core.Propose{Unavailable: unavailable})
		s.Ticks(1)
		if got := stage.Effects[core.Proposed](s.Nodes[builder])[unavailable].Aggregate.Set.Rows(); len(got) != want {
			t.Errorf("after %d, it proposed %d segments, want %d", unavailable, len(got), want)
		}
	}
}

func TestALeadDatesAProposalLater(t *testing.T) {
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	s.Ticks(6)
	earliest := s.Time().Add(3 * time.Second)
	s.Post(builder, core.Propose{Lead: 3 * time.Second})
	s.Ticks(1)
	if p := stage.Effects[core.Proposed](s.Nodes[builder])[0]; p.Refusal != nil || p.Aggregate.Cutoff < earliest {
		t.Errorf("it is dated %v too soon; refusal: %v", earliest.Sub(p.Aggregate.Cutoff), p.Refusal)
	}
}

func TestABlockTakesAYoungSegmentOnlyIfItCannotWaitForTheNext(t *testing.T) {
	s := stage.New(fixture.NewChain(relays, 1, 3*time.Second))
	s.Ticks(6)
	for relay, life := range []time.Duration{3500 * time.Millisecond, time.Minute} {
		it := s.Body(relay).Decode()
		it.Expiry = s.Time().Add(life)
		s.Submit(relay, fixture.Must(it.Encode()))
	}
	s.Ticks(2)
	s.Post(builder, core.Propose{Request: 1})
	s.Ticks(1)
	taken := slices.Collect(stage.Effects[core.Proposed](s.Nodes[builder])[0].Aggregate.Set.Segments())
	if len(taken) != 1 || taken[0].Name().Origin != 0 {
		t.Errorf("the block takes %d segments, want only that of the item that expires first", len(taken))
	}
}
