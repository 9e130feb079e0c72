package comet

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// unvetting is a builder that never gets to check a proposal.
type unvetting struct{ chain.App }

func (unvetting) Vet(context.Context, chain.Proposal) error { return errors.New("it was too late") }

func TestABuilderThatMissedAProposalMakesTheBatchFromItsPool(t *testing.T) {
	c := newCouncil(t, 4)
	for _, s := range c.seats {
		s.tune = func(e *Engine) {
			e.Backbone.HandleStreams("chain-batch", func(from int, _ net.Conn) { t.Errorf("builder %d asked for a whole batch", from) })
		}
	}
	late := c.seats[3]
	late.wrap = func(app chain.App) chain.App { return unvetting{app} }
	c.start()
	c.offer(c.Segment(fixture.Tick, 0, 1))
	late.awaitIncluded(1)
}
