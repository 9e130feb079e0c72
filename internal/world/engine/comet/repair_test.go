package comet

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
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
	lie := fixture.Must(store.OpenBatches(hostile.disk, "/notices"))
	notice := fixture.Must(lie.Get(replaced.Height))
	c.stopAll()
	for _, s := range others {
		s.lose("/notices", replaced.Height)
		s.lose("/notices", replaced.Height+1)
		if err := s.disk.RemoveAll("/heads"); err != nil {
			t.Fatal(err)
		}
		s.start()
	}
	hostile.impersonate(map[string]func([]byte) []byte{
		"chain-notice": func([]byte) []byte { return notice },
		"chain-heads":  func([]byte) []byte { return replaced.Append(nil) },
	})
	n, err := others[0].validator.Certificate(t.Context(), replaced.Height)
	if err == nil && bytes.HasPrefix(n, replaced.Append(nil)) {
		t.Errorf("it takes the replaced batch %d for final, on one builder's word", replaced.Height)
	}
}

func TestBelowALostNoticeABuilderFetchesWhatOneHonestBuilderHas(t *testing.T) {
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
	if !forgetful.Batches.Has(4) || !forgetful.Linked(2) {
		t.Error("it doesn't serve a final batch that an honest builder has")
	}
}

// Its third batch is the last that it has, and the only copy. It doesn't know that to be witnessed.
func (c *council) leaveOnlyCopy(away *seat) {
	c.start()
	c.advance(6, c.seats...)
	c.outliveHorizon(c.seats...)
	c.stopAll()
	for _, s := range c.seats {
		lost := []uint64{3}
		if s.firm = 2; s == away {
			lost = []uint64{4, 5}
		}
		if err := s.disk.RemoveAll("/heads"); err != nil {
			c.t.Fatal(err)
		}
		for _, height := range lost {
			s.lose("/notices", height)
			s.lose("/batches", height)
		}
	}
}

func TestAnOnlyCopyIsServedOnceTheNextHeadNamesIt(t *testing.T) {
	c := newCouncil(t, 4)
	away := c.seats[3]
	c.leaveOnlyCopy(away)
	for _, s := range c.seats[1:] { // only the first has the next head
		s.lose("/notices", 4)
		s.start()
	}
	v := away.validator
	c.await("the end of its search", func() bool { return v.Linked(5) && !v.Unlinked(away.firm) })
	if v.Linked(3) {
		t.Error("nothing shows that batch 3 is the chain's, and it would serve it")
	}
	c.seats[0].start()
	c.await("the only copy", func() bool { return v.Linked(3) && v.Batches.Has(3) && v.Notices.Has(3) })
}

func TestABuilderDropsNothingWhileTheOthersAreSilent(t *testing.T) {
	c := newCouncil(t, 4)
	away := c.seats[3]
	c.leaveOnlyCopy(away)
	away.start()
	v := away.validator
	c.await("an attempt to catch up", func() bool { return v.History().Unanswered })
	if !v.Batches.Has(3) || !v.Notices.Has(3) || !v.Unlinked(away.firm) {
		t.Error("it has dropped a true batch, or given up on the link, and nobody has said anything")
	}
}

// servesStray reports whether a builder still has a replaced batch once it has caught up, if so many builders have lost that height's notice, itself first.
func servesStray(t *testing.T, losers int) bool {
	c, stray := newCouncil(t, 4), []byte("a replaced batch")
	away := c.seats[3]
	height := c.leaveWithReplaced(away).Height
	c.stopAll()
	batches := fixture.Must(store.OpenBatches(away.disk, "/batches"))
	if err := errors.Join(batches.Put(height, stray), batches.Close()); err != nil {
		t.Fatal(err)
	}
	for _, s := range c.seats[:3] {
		s.firm = height + 1
	}
	for _, s := range c.seats[4-losers:] {
		s.lose("/notices", height)
	}
	c.start()
	c.advance(1, c.seats...)
	c.await("the backfill", func() bool { return away.validator.History().Filling == 0 })
	file, _ := away.validator.File(height)
	return bytes.Equal(file, stray)
}

func TestABuilderDropsAReplacedBatchWhoseNoticeItHasLost(t *testing.T) {
	if servesStray(t, 1) {
		t.Error("it serves the replaced batch under the chain's notice")
	}
}

func TestABuilderDropsAReplacedBatchThoughNobodyHasANoticeOfItsHeight(t *testing.T) {
	if servesStray(t, 4) {
		t.Error("it serves the replaced batch, with no certificate")
	}
}
