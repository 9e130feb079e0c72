package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// The vouchers of a relay that is in debt wait for a quorum, so it can't say `replicated` in a halt.
func TestARetiredKeyDrawsNothingOfTheNextKeysAllowance(t *testing.T) {
	const builder = 3
	network := fixture.NewChain(builder, 1, time.Second)
	network.Genesis.RatedItemsPerS = 1000 // so that an allowance is repaid slowly
	s, _ := changedUnawares(t, network, roster.Change{Member: fixture.Key(99).Relay("next:1"), OldKey: roster.Retired})
	s.Kill(0)
	next := newItems(s)
	name := func() set.Name { return set.Name{Tick: s.Genesis.Tick().At(s.Time())} }
	var backlog []*set.Segment
	s.Ticks(70)
	for ago := range set.Tick(70) {
		backlog = append(backlog, forge(s, set.Name{Tick: name().Tick - ago}, 10, next)[0].Segment)
	}
	maker := burstStage{Stage: s}
	if !give(s, 0, bequest.Under(nil, maker.prove(backlog).Input(), backlog)) {
		t.Fatal("the builder does not take the retired key's backlog")
	}
	asker := bequest.Giver{Seat: builder}
	if answer, ok := s.Builder().Answer(asker, nil); !ok || answer.Debts != nil {
		t.Errorf("answered: %v, with the debts %v", ok, answer.Debts)
	}
	if answer, _ := s.Builder().Answer(asker, []bequest.Listed{{Stub: set.Stub(name(), item.Hash{1}), Weight: bequest.BaseClaim(s.Genesis)}}); !answer.Room.Has(0) {
		t.Error("the next key has no room for an orphan")
	}
}
