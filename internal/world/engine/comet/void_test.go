package comet

import (
	"errors"
	"testing"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/set"
)

// Honest pools drop such a segment, so only a hostile proposer brings one to a vote.
func TestNoBuilderVotesForWhatARemovedKeySignedAfterwards(t *testing.T) {
	c := newCouncil(t, 1)
	only := c.seats[0]
	c.start()
	if err := only.validator.Request(t.Context(), c.Request(only.roster.Current(), 0, genesis.Member{}, only.key)); err != nil {
		t.Fatal(err)
	}
	c.await("the relay's removal", func() bool { return only.roster.Current().Number() == 1 })
	removed := only.roster.Current().Amendments()[0].From
	for _, tick := range []set.Tick{removed - 1, removed} {
		segment := c.Segment(tick, 0, int(tick-removed)+2)
		c.offer(segment)
		var ledger chain.Ledger
		ledger.Apply(only.validator.Tip().Head, new(batch.Batch))
		block := c.draft(&ledger, c.prove(segment))
		err := only.validator.Vet(t.Context(), chain.Proposal{Block: *block, Arrived: block.Head.Time})
		if errors.Is(err, chain.ErrUnfit) != (tick == removed) {
			t.Errorf("a segment of %d ticks before the removal: %v", removed-tick, err)
		}
	}
}
