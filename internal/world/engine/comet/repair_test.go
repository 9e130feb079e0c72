package comet

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// outliveHorizon runs the chain until no batch that it had matters to the next.
func (c *council) outliveHorizon(seats ...*seat) {
	for range 2 {
		c.skipped.Add(chain.Horizon.Milliseconds())
		c.advance(2, seats...)
	}
}

func TestABuilderFetchesTheBatchesBelowOneThatNobodyHas(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(5, c.seats...)
	c.outliveHorizon(c.seats...)
	c.stopAll()
	for _, s := range c.seats {
		s.lose("/batches", 3)
	}
	forgetful := c.seats[3]
	forgetful.lose("/batches", 1)
	forgetful.lose("/batches", 2)
	c.start()
	c.await("the older batches", func() bool { return forgetful.validator.Batches.Has(1) && forgetful.validator.Batches.Has(2) })
}

func TestABuilderDropsAReplacedBatchThoughTheNextNoticeIsGone(t *testing.T) {
	c := newCouncil(t, 4)
	others, away := c.seats[:3], c.seats[3]
	replaced := c.leaveWithReplaced(away)
	c.stopAll()
	for _, s := range others {
		s.lose("/notices", replaced.Height+1)
	}
	c.start()
	c.advance(1, c.seats...)
	knownbug.Expect(t, 44, away.holds(replaced), "it has caught up, and still takes the replaced batch %d for final", replaced.Height)
}
