package comet

import (
	"bytes"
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
	if away.holds(replaced) {
		t.Errorf("it has caught up, and still takes the replaced batch %d for final", replaced.Height)
	}
}

func TestNoBuilderFillsAHoleInAnothersHistoryWithAReplacedBatch(t *testing.T) {
	c := newCouncil(t, 4)
	others, hostile := c.seats[:3], c.seats[3]
	replaced := c.leaveWithReplaced(hostile)
	hostile.firm = replaced.Height // so it keeps that
	c.stopAll()
	for _, s := range others {
		s.lose("/notices", replaced.Height)
		s.lose("/notices", replaced.Height+1)
	}
	c.start()
	n, err := others[0].validator.Certificate(t.Context(), replaced.Height)
	if err == nil && bytes.HasPrefix(n, replaced.Append(nil)) {
		t.Errorf("it takes the replaced batch %d for final, on one builder's word", replaced.Height)
	}
}

// One that is honest and has the chain's batch looks just like the last test's hostile one.
func TestBelowALostNoticeABuilderFetchesWhatAnHonestOneHasAsWitnessed(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(6, c.seats...)
	c.outliveHorizon(c.seats...)
	c.stopAll()
	for i, s := range c.seats {
		s.firm = 5
		s.lose("/notices", 3)
		s.lose("/notices", 5)
		for height, keepers := range map[uint64]int{2: 2, 4: 1} {
			if i >= keepers {
				s.lose("/notices", height)
				s.lose("/batches", height)
			}
		}
	}
	c.start()
	forgetful := c.seats[3].validator
	c.await("the batch that two have", func() bool { return forgetful.Batches.Has(2) && forgetful.History().Filling == 0 })
	if !forgetful.History().Awaits(4) {
		t.Error("it would say that there is no batch 4, which another builder serves")
	}
	knownbug.Expect(t, 44, !forgetful.Batches.Has(4), "it doesn't serve a final batch that an honest builder has")
}
