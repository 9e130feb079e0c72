package comet

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/set"
)

// Honest pools drop such a segment, so only a hostile proposer brings one to a vote.
func TestNoBuilderVotesForWhatARemovedKeySignedAfterwards(t *testing.T) {
	c := newCouncil(t, 1)
	only := c.seats[0]
	vetted := make(chan struct{})
	only.wrap = func(app chain.App) chain.App {
		vet := sync.OnceFunc(func() {
			defer close(vetted)
			removed := only.roster.Current().Amendments()[0].From
			for _, tick := range []set.Tick{removed - 1, removed} {
				segment := c.Segment(tick, 0, int(tick-removed)+2)
				c.offer(segment)
				var ledger chain.Ledger
				ledger.Apply(app.Tip().Head, new(batch.Batch))
				block := c.draft(&ledger, c.prove(segment))
				err := app.Vet(t.Context(), chain.Proposal{Block: *block, Arrived: block.Head.Time})
				if errors.Is(err, chain.ErrUnfit) != (tick == removed) {
					t.Errorf("a segment of %d ticks before the removal: %v", removed-tick, err)
				}
			}
		})
		// An App takes one call at a time, so these are made within one of the engine's.
		return hooked{App: app, propose: func(ctx context.Context, lead time.Duration) (*chain.Block, error) {
			if only.roster.Current().Number() == 1 {
				vet()
			}
			return app.Propose(ctx, lead)
		}}
	}
	c.start()
	if err := only.validator.Request(t.Context(), c.Request(only.roster.Current(), 0, genesis.Member{}, only.key)); err != nil {
		t.Fatal(err)
	}
	c.await("the relay's removal", func() bool {
		select {
		case <-vetted:
			return true
		default:
			return false
		}
	})
}
