package chain_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func cell(tick set.Tick, shard, origin, nonce int) *set.Segment {
	return fixture.Must(set.NewSegment(set.Name{Tick: tick, Shard: shard, Origin: origin}, 1, network.Body(nonce)))
}

func TestAPartIsItsOwnShardsAndCannotBeChanged(t *testing.T) {
	d := fixture.Must(draft(new(chain.Ledger), fixture.Now, cell(fixture.Tick, 0, 1, 1), cell(fixture.Tick, 2, 1, 2), cell(fixture.Tick+1, 2, 0, 3)))
	whole := chaintest.Commits{}.Sign(&d.Block)
	for shard, segments := range []int{1, 0, 2, 0} {
		encoded := whole.Part(shard)
		n := fixture.Must(chain.OpenPart(encoded, shard, commits))
		if n.Settlement.Len() != segments || n.Settlement.Whole() || n.Part(shard+1) != nil {
			t.Errorf("shard %d's part has %d segments, want %d and nothing of the others", shard, n.Settlement.Len(), segments)
		}
		if _, err := chain.OpenPart(encoded, shard+1, commits); !errors.Is(err, chain.ErrMalformed) {
			t.Errorf("shard %d's part passed for the next one's: %v", shard, err)
		}
		if _, err := chain.ParseSettlement(d.Head, n.Settlement.Bytes()); !errors.Is(err, chain.ErrMalformed) {
			t.Errorf("shard %d's part passed for a block's settlement: %v", shard, err)
		}
		for at := len(encoded) - len(n.Settlement.Bytes()); at < len(encoded); at++ {
			changed := slices.Clone(encoded)
			changed[at] ^= 1
			if _, err := chain.OpenPart(changed, shard, commits); err == nil {
				t.Errorf("shard %d: byte %d of %d was changed", shard, at, len(encoded))
			}
		}
	}
}

func TestInOneMeshARelaysNoticeIsWhole(t *testing.T) {
	d := fixture.Must(draft(new(chain.Ledger), fixture.Now, cell(fixture.Tick, 0, 1, 1)))
	if n := fixture.Must(chain.OpenPart(commits.Sign(&d.Block).Part(0), 0, commits)); !n.Settlement.Whole() {
		t.Error("it is not")
	}
}

func rated(itemsPerS, relays int, interval time.Duration) *genesis.Genesis {
	return &genesis.Genesis{
		RatedItemsPerS: itemsPerS, BlockIntervalMs: interval.Milliseconds(), Relays: make([]genesis.Member, relays), Builders: make([]genesis.Member, 40),
	}
}

func TestLimitsFollowTheRating(t *testing.T) {
	for g, want := range map[*genesis.Genesis][2]int{
		rated(1, 4, time.Second):              {150, 150},
		rated(500, 64, 2*time.Second):         {75_000, 75_000},
		rated(20_000, 4000, 10*time.Second):   {400_000, 160_000},
		rated(80_000, 16_000, 10*time.Second): {1_600_000, 640_000},
	} {
		if got := chain.LimitsOf(g); [2]int{got.Items, got.Segments} != want || got.Items < g.SegmentCeiling() {
			t.Errorf("at %d items/s: got %+v, want %v", g.RatedItemsPerS, got, want)
		}
	}
}

// The worst block has each item in a row of its own, and has included them all before.
func TestTheFullestBlockFitsItsLimitsAndNoFullerIsDrafted(t *testing.T) {
	limits := chain.LimitsOf(rated(10, 4, time.Second))
	var segments []*set.Segment
	for i := range limits.Items + 1 {
		segments = append(segments, cell(set.Tick(i)*1_000_000, i%set.MaxShards, set.MaxOrigins-1, i))
	}
	var ledger chain.Ledger
	next := func(segments []*set.Segment) (*chain.Draft, error) {
		a := proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Cutoff: max(fixture.Now, ledger.Tip().Time+10), Proof: make(proof.Proof, proof.Size)}
		return ledger.Draft(network.ID, limits, 0, a)
	}
	if _, err := next(segments); !errors.Is(err, chain.ErrUnfit) {
		t.Errorf("one item too many: %v", err)
	}
	for range 2 {
		d := fixture.Must(next(segments[1:]))
		ledger.Apply(d.Head, d.Batch)
		notice, file := chaintest.Commits{Builders: 59}.Sign(&d.Block).Bytes(), fixture.Must(d.Batch.MarshalBinary()) // 40 signatures
		if len(notice) > limits.NoticeBytes || len(file) > limits.BatchBytes {
			t.Errorf("a notice of %d bytes and a batch of %d, with the limits %+v", len(notice), len(file), limits)
		}
	}
}

// BenchmarkRatedNotice is a relay's part of a block of 68,000 segments, with 27 of 40 builders' signatures, which it does not check.
func BenchmarkRatedNotice(b *testing.B) {
	for _, shards := range []int{1, 16} {
		var segments []*set.Segment
		for i := range 80_000 {
			if relay := i % 4000; i*7919%100 < 85 {
				segments = append(segments, cell(fixture.Tick+set.Tick(i/4000), relay%shards, relay/shards, -i%50_000))
			}
		}
		encoded := commits.Sign(&fixture.Must(draft(new(chain.Ledger), fixture.Now, segments...)).Block).Part(0)
		b.Run(fmt.Sprint(shards, " shards"), func(b *testing.B) {
			for b.Loop() {
				fixture.Must(chain.OpenPart(encoded, 0, commits))
			}
			b.ReportMetric(float64(len(encoded)), "notice-B")
		})
	}
}

func TestABlockThatMayHaveLeftABacklogIsFollowedAtOnce(t *testing.T) {
	g := rated(10, 4, time.Second)
	limits := chain.LimitsOf(g)
	for items, want := range map[int]time.Duration{0: time.Second, limits.Items * 5 / 8: time.Second, limits.Items*5/8 + 1: 0, limits.Items: 0} {
		var segments []*set.Segment
		for i := range items {
			segments = append(segments, cell(fixture.Tick, 0, i, i))
		}
		a := proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Cutoff: fixture.Now, Proof: make(proof.Proof, proof.Size)}
		d := fixture.Must(new(chain.Ledger).Draft(network.ID, limits, 0, a))
		if got := chain.Interval(g, chaintest.Commits{Builders: 4}.Sign(&d.Block), nil); got != want {
			t.Errorf("after %d items of at most %d, the next block is due in %v, want %v", items, limits.Items, got, want)
		}
	}
}

// After a halt the pool is full, and each of its items is owed within two blocks.
func TestTwoBlocksHoldAFullPool(t *testing.T) {
	g := rated(20_000, 4000, 10*time.Second)
	items := chain.LimitsOf(g).Items
	knownbug.Expect(t, 28, 2*items < g.PoolLimit(), "a block holds %d items, and the pool %d", items, g.PoolLimit())
}

// Each row has only the last origin, which takes two bytes to say and 2 KB to hold.
func TestAPartHasNoMoreRowsThanAPoolCouldHold(t *testing.T) {
	var origins set.Bitmap
	origins.Add(set.MaxOrigins - 1)
	for rows, want := range map[int]error{int(chain.Horizon / time.Duration(genesis.ShortestTick)): nil, 100_000: chain.ErrMalformed} {
		var part codec.Writer
		var last set.Tick
		for range rows {
			part.Tick(last+1, &last)
			part.Bitmap(origins)
			part.Prints([]set.Print{1})
			part.Count(0) // repeats
			part.Count(0) // tags
		}
		if _, err := chain.SettlementOf(part.Buffer()); !errors.Is(err, want) {
			t.Errorf("%d rows: got %v, want %v", rows, err, want)
		}
	}
}
