package builder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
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
