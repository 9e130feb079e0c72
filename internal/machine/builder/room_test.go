package builder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/set"
)

func TestABlockIsCutToItsRoomButHoldsAnySegment(t *testing.T) {
	const rows, items = 60, 1000
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	s.Ticks(6)
	for age := range set.Tick(rows) {
		segment := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick - 10 - age}, 0, slices.Repeat(s.Body(0), items)))
		showColumn(s, s.Time(), segment)
	}
	for _, c := range []struct{ room, want int }{{0, rows * items}, {30_000, 30_000}, {1, 16_000}} {
		if got := items * countSegments(proposal(t, s, builder, core.Propose{Room: c.room}).Set); got != c.want {
			t.Errorf("with room for %d items it proposed %d, want %d", c.room, got, c.want)
		}
	}
}

func TestAProposalIsDatedByWhatDraftsHaveCost(t *testing.T) {
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	s.Ticks(6)
	showColumn(s, s.Time(), fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick - 10}, 0, slices.Repeat(s.Body(0), 1000))))
	done := s.Time().Add(2 * time.Second)
	if dated := proposal(t, s, builder, core.Propose{PerItem: 2 * time.Millisecond}).Cutoff; dated.Sub(done).Abs() > s.Genesis.Tick().Of(chain.MaxAge) {
		t.Errorf("it is dated %v from when its draft will be done", dated.Sub(done))
	}
}

// Bug 2320.
func TestNoEstimateDatesAProposalBeyondItsTurn(t *testing.T) {
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	s.Ticks(6)
	showColumn(s, s.Time(), fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick - 10}, 0, slices.Repeat(s.Body(0), 1000))))
	began := s.Time()
	if ahead := proposal(t, s, builder, core.Propose{PerItem: 40 * time.Millisecond, Left: time.Second}).Cutoff.Sub(began); ahead != time.Second {
		t.Errorf("in a turn of a second it is dated %v ahead", ahead)
	}
}

func TestASegmentThatWillHaveExpiredTakesNoRoom(t *testing.T) {
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	s.Ticks(6)
	it := s.Body(0).Decode()
	it.Expiry = s.Time().Add(5 * time.Second)
	showColumn(s, s.Time(), fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick - 10}, 0, fixture.Must(it.Encode()))))
	for _, c := range []struct {
		lead time.Duration
		want int
	}{{0, 1}, {5 * time.Second, 0}} {
		if got := countSegments(proposal(t, s, builder, core.Propose{Lead: c.lead}).Set); got != c.want {
			t.Errorf("a block that is dated %v ahead has %d segments, want %d", c.lead, got, c.want)
		}
	}
}

// A block has room for 1,050 items, and each brings new small segments.
func TestALargeSegmentThatTheLastBlockOwedGoesFirst(t *testing.T) {
	if !largeGoesFirst(t, time.Minute, 0) {
		t.Error("the block leaves the large segment out")
	}
}

// Bug 2321.
func TestShortLivesKeepALargeSegmentOutOnlyAfterABlockAsLarge(t *testing.T) {
	for lastItems, want := range map[uint32]bool{0: true, 500: true, 1000: false} {
		if got := largeGoesFirst(t, 3*time.Second, lastItems); got != want {
			t.Errorf("after a block of %d items the large segment goes first: %v", lastItems, got)
		}
	}
}

// largeGoesFirst reports whether a proposal has an owed segment of 1,000 items, or else a new one of 100 with some life.
func largeGoesFirst(t *testing.T, life time.Duration, lastItems uint32) bool {
	t.Helper()
	s := stage.New(fixture.NewChain(relays, 1, time.Second).With(func(g *genesis.Genesis) { g.RatedItemsPerS, g.SegmentItems = 7, 1024 }))
	s.Ticks(6)
	large := fixture.Must(set.NewSegment(set.Name{Tick: s.Genesis.Tick().At(s.Time())}, 0, slices.Repeat(s.Body(0), 1000)))
	showColumn(s, s.Time(), large)
	s.Ticks(6)
	empty := s.Aggregate()
	empty.Cutoff = s.Time()
	draft := fixture.Must(new(chain.Ledger).Draft(s.ID, chain.LimitsOf(s.Genesis), 0, empty))
	draft.Head.Items = lastItems
	s.Post(builder, core.Finalized{Notice: chaintest.Commits{}.Sign(&draft.Block)})
	it := s.Body(1).Decode()
	it.Expiry = s.Time().Add(life)
	small := fixture.Must(set.NewSegment(set.Name{Tick: s.Genesis.Tick().At(s.Time()), Origin: 1}, 0, slices.Repeat(fixture.Must(it.Encode()), 100)))
	showColumn(s, s.Time(), small)
	if s.Ticks(4); s.Builder().Segment(small.Name()) == nil {
		t.Fatal("the builder lacks the small segment")
	}
	chosen := proposal(t, s, builder, core.Propose{}).Set
	if countSegments(chosen) != 1 {
		t.Fatalf("the block has %d segments", countSegments(chosen))
	}
	return chosen.Segment(large.Name()) != nil
}

// The engine's requests go before the events that have been posted.
func TestAProposalThatOvertakesTheLastBlockDoesNotRepeatIt(t *testing.T) {
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	s.Submit(0, s.Body(0))
	s.Ticks(6)
	last := fixture.Must(new(chain.Ledger).Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proposal(t, s, builder, core.Propose{})))
	var first []core.Task
	s.Intercept = func(_ int, effect core.Effect) core.Effect {
		if task, ok := effect.(core.Task); ok {
			first = append(first, task)
			return nil
		}
		return effect
	}
	s.Nodes[builder].Effects = nil
	s.Post(builder, core.Propose{After: 1})
	s.Settle()
	s.Intercept = nil
	s.Post(builder, core.Finalized{Notice: chaintest.Commits{}.Sign(&last.Block)})
	for _, task := range first {
		s.Post(builder, task.Run(s.Prover))
	}
	s.Settle()
	if again := countSegments(stage.Effects[core.Proposed](s.Nodes[builder])[0].Aggregate.Set); last.Head.Items != 1 || again > 0 {
		t.Errorf("it proposes %d segments again, after a block of %d items", again, last.Head.Items)
	}
}
