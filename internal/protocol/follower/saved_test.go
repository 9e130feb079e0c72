package follower_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/follower"
	"github.com/tidewater-chain/tidewater/item"
)

func TestWhenABatchIsWitnessed(t *testing.T) {
	// A claim is a height. The builder has batches 1 to 3.
	const rival, unfed = 4, 5 // another batch 3; a builder that lists no feeds
	ofFour := fixture.NewChain(relays, 4, interval).Genesis
	for name, c := range map[string]struct {
		feeds, builders []int
		want            uint64
	}{
		"nobody has saved it":                 {[]int{0, 0}, []int{0, 0, 0}, 0},
		"most feeds of two builders of four":  {[]int{3, 2, 1}, []int{3, 0, 0}, 2},
		"half of its feeds are too few":       {[]int{3, 1}, []int{3, 1, 1}, 1},
		"its own feeds can't hold it back":    {[]int{0, 0}, []int{3, 3, 0}, 3},
		"one builder's word is not enough":    {[]int{1}, []int{3, 1, 1}, 1},
		"builders that are away count too":    {[]int{3}, nil, 0},
		"it has no feed":                      {nil, []int{2, 3, 0}, 2},
		"one relay is all that there is":      {nil, []int{3, unfed, unfed}, 3},
		"no relay is up":                      {nil, []int{unfed, unfed, unfed}, 0},
		"they have saved another of a height": {[]int{rival}, []int{rival, rival, rival}, 0},
	} {
		town, times := newTown(), map[int]item.Time{}
		h := follower.New(core.Config{Genesis: ofFour, Self: builder, Commits: commits}, func(core.Effect) {})
		for height := 1; height <= 3; height++ {
			d := town.draft()
			h.Finalized(core.Finalized{Notice: commits.Sign(&d.Block), Census: town.ledger.Apply(d.Head, d.Batch)})
			times[height], times[rival] = d.Head.Time, d.Head.Time+1
		}
		for relay, claim := range c.feeds {
			h.HeardSaved(genesis.Node(relay), times[claim], 0)
		}
		for i, claim := range c.builders {
			h.HeardSaved(builder+1+i, times[claim], min(1, unfed-claim))
		}
		if h.Tick(times[3]); h.Witnessed() != c.want {
			t.Errorf("%s: height %d is witnessed, want %d", name, h.Witnessed(), c.want)
		}
	}
}

func TestHostileBuildersAloneCanNeitherWitnessNorHoldUpABatch(t *testing.T) {
	const all, hostile = 40, 13
	g := fixture.NewChain(relays, all, interval).Genesis
	for fed := hostile + 1; fed < all-hostile; fed++ { // of the other honest builders
		for _, saved := range []bool{true, false} {
			town := newTown()
			h, d := follower.New(core.Config{Genesis: g, Self: builder, Commits: commits}, func(core.Effect) {}), town.draft()
			h.Finalized(core.Finalized{Notice: commits.Sign(&d.Block)})
			claims := map[bool]item.Time{true: d.Head.Time}
			for i := range all - 1 {
				switch {
				case i < hostile:
					h.HeardSaved(builder+1+i, claims[!saved], 1)
				case i < hostile+fed:
					h.HeardSaved(builder+1+i, claims[saved], 1)
				default:
					h.HeardSaved(builder+1+i, 0, 0)
				}
			}
			if h.Tick(d.Head.Time); (h.Witnessed() == 1) != saved {
				t.Errorf("%d honest builders have feeds, which have saved it: %v; height %d is witnessed", fed, saved, h.Witnessed())
			}
		}
	}
}

func TestUninvitedFeedsCanNeitherHoldUpNorHastenABuilder(t *testing.T) {
	for _, saved := range []bool{true, false} {
		town := newTown()
		h, d := town.nodes[builder], town.draft()
		h.Finalized(core.Finalized{Notice: commits.Sign(&d.Block)})
		claims := map[bool]item.Time{true: d.Head.Time}
		h.HeardSaved(0, claims[saved], 0)
		for liar := 1; liar < relays; liar++ {
			h.Chosen(liar, false)
			h.Heard(liar, 100)
			h.HeardSaved(liar, claims[!saved], 0)
		}
		h.tamper = func(wire.Message) wire.Message { return nil }
		if town.tick(stallTicks); (h.Witnessed() == 1) != saved || !h.Surveyed() {
			t.Errorf("saved by its own feed: %v; height %d is witnessed; surveyed: %v", saved, h.Witnessed(), h.Surveyed())
		}
	}
}
