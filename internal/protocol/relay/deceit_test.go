package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestNoBuilderMakesAWipedRelayDenyAnIncludedItem(t *testing.T) {
	s := newSaga(t)
	body := s.Body(1)
	s.forgetting(body, true)
	s.Records.Batches[s.included[body.ID()]-1].Batch = new(batch.Batch)
	said, _ := s.hear(body, 10)
	if slices.Contains(said, core.StateExpired) {
		t.Errorf("the relay said %q", said)
	}
	knownbug.Expect(t, 19, slices.Contains(said, "not found"), "on the word of a builder that hides the item, the relay said %q", said)
}

func TestAWipedRelayDoesNotDenyAnItemOfALostBatch(t *testing.T) {
	s := newSaga(t)
	body := s.Body(1)
	s.forgetting(body, true)
	s.ledger.Skip(s.ledger.Tip())
	s.Records.Batches = nil
	said, _ := s.hear(body, 10)
	if slices.Contains(said, core.StateExpired) {
		t.Errorf("the relay said %q", said)
	}
	knownbug.Expect(t, 26, slices.Contains(said, "not found"), "the relay said %q", said)
}

// rival returns a batch for the next height that the builders sign, and then forget. One of them keeps it.
func (s *saga) rival(a proof.Aggregate) chaintest.Record {
	d := fixture.Must(s.ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, a))
	return chaintest.Record{Notice: chaintest.Commits{}.Sign(&d.Block), Batch: d.Batch}
}

// deceive has the builder answer from a rival batch, and starts relay 0 once it can have no notice of that height.
func (s *saga) deceive(rival chaintest.Record) {
	s.blocks(int(chain.Horizon/time.Second) + 10)
	s.Kill(sagaBuilder) // so that it has no census in memory
	s.Start(sagaBuilder)
	s.blocks(5)
	s.Records.Batches = append(s.Records.Batches[:rival.Notice.Height()-1], rival)
	s.unrecorded = true
	s.Start(0)
}

func TestNoBuilderEndsAStoryByABatchThatWasReplaced(t *testing.T) {
	t.Run("included", func(t *testing.T) {
		s := newSaga(t)
		s.Kill(0)
		segment := s.Segment(fixture.Tick, 0, 1)
		s.deceive(s.rival(proof.Aggregate{Set: fixture.Must(set.Of(segment)), Cutoff: s.Time()}))
		_, last := s.hear(s.Body(1), 15)
		knownbug.Expect(t, 97, last.State == core.StateIncluded && last.Final, "the item is in no batch of the chain, and the story is %+v", last)
	})
	t.Run("expired, if the builders' clocks were ahead", func(t *testing.T) {
		s := newSaga(t)
		body := lasting(s.Stage, 10*time.Second)
		rival := s.rival(proof.Aggregate{Cutoff: body.Expiry()})
		accept(t, s.Stage, 0, body)
		s.Ticks(4)
		s.Kill(0)
		s.deceive(rival)
		_, last := s.hear(body, 15)
		if s.included[body.ID()] == 0 {
			t.Fatal("the item was not included")
		}
		knownbug.Expect(t, 97, last.State == core.StateExpired, "the item is in batch %d, and the story is %+v", s.included[body.ID()], last)
	})
}
