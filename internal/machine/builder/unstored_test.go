package builder_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

func TestAnItemIsSealedAgainOnlyIfNoStoredBatchHasIt(t *testing.T) {
	const builder = 3
	s := stage.New(fixture.NewChain(3, 1, time.Second))
	seal := func(ids ...item.ID) *batch.Batch {
		s.Nodes[builder].Effects = nil
		s.Post(builder, core.Seal{Request: 1, Choice: core.Choice{IDs: ids}})
		s.Ticks(1)
		return stage.Effects[core.Sealed](s.Nodes[builder])[0].Batch
	}
	s.Submit(0, s.Body(1))
	s.Submit(0, s.Body(2))
	s.Ticks(4)
	failed := seal()
	seal(s.Body(1).ID()) // before the builder hears of the failure
	s.Post(builder, core.Unstored{Batch: failed})
	if again := seal(); failed.Len() != 2 || again.Len() != 1 {
		t.Errorf("of %d items in the batch that was not stored, %d were sealed again, want 1", failed.Len(), again.Len())
	}
	s.Post(builder, core.Unstored{Batch: seal(s.Body(2).ID())})
	if again := seal(); again.Len() != 0 {
		t.Errorf("%d items of stored batches were sealed again", again.Len())
	}
}
