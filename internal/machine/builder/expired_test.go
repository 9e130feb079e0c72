package builder_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/proof"
)

// finalizeNothing has the builder apply an empty batch of the present date.
func finalizeNothing(s *stage.Stage, ledger *chain.Ledger) {
	draft := fixture.Must(ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
	ledger.Apply(draft.Head, draft.Batch)
	s.Post(builder, core.Finalized{Notice: chaintest.Commits{}.Sign(&draft.Block)})
	s.Ticks(1)
}

func submitShortLived(s *stage.Stage, nonce int) {
	it := s.Body(nonce).Decode()
	it.Expiry = s.Time().Add(5 * time.Second)
	s.Submit(nonce%relays, fixture.Must(it.Encode()))
}

func TestAnExpiredItemIsRememberedUntilABatchClosesItsExpiry(t *testing.T) {
	s, ledger := stage.New(fixture.NewChain(relays, 1, time.Second)), new(chain.Ledger)
	submitShortLived(s, 0)
	s.Ticks(4)
	finalizeNothing(s, ledger)
	s.Ticks(12)
	if e := s.Builder().Expired(); len(e.Segments) != 1 || e.Unknown != 0 {
		t.Fatalf("it remembers %d segments, and may lack items until %d", len(e.Segments), e.Unknown)
	}
	if finalizeNothing(s, ledger); len(s.Builder().Expired().Segments) != 0 {
		t.Error("it remembers an item that no batch can include")
	}
}

func TestABuilderThatHasJustStartedKnowsThatItMayLackExpiredItems(t *testing.T) {
	s, ledger := stage.New(fixture.NewChain(relays, 1, time.Second)), new(chain.Ledger)
	submitShortLived(s, 0)
	s.Ticks(4)
	finalizeNothing(s, ledger)
	s.Kill(builder)
	s.Ticks(12)
	s.Start(builder)
	if s.Ticks(12); s.Builder().Expired().Unknown == 0 {
		t.Fatal("an item expired while it was away, and it would say that there is none")
	}
	if finalizeNothing(s, ledger); s.Builder().Expired().Unknown != 0 {
		t.Error("a batch has closed every expiry until now, and it is still in doubt")
	}
}

func TestInAHaltABuilderRemembersOnlySoManyExpiredItemsAndSaysSo(t *testing.T) {
	s, ledger := stage.New(fixture.NewChain(relays, 1, time.Second)), new(chain.Ledger)
	s.Ticks(4)
	finalizeNothing(s, ledger)
	s.Genesis.RatedItemsPerS = 2 // so there is room for six
	for nonce := range 8 {
		submitShortLived(s, nonce)
		s.Ticks(4)
	}
	s.Ticks(12)
	if e := s.Builder().Expired(); len(e.Segments) != 6 || e.Unknown == 0 {
		t.Errorf("it remembers %d segments of 8, and may lack items until %d", len(e.Segments), e.Unknown)
	}
}
