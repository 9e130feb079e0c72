package builder

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

func TestAFullBlockKeepsOutNobodyWhoIsWithinAnEqualShare(t *testing.T) {
	const origins, shards = 2, 2
	limits, body := chain.Limits{Items: 80, Segments: 16}, fixture.NewNetwork(1, "free").Body(0)
	rapid.Check(t, func(t *rapid.T) {
		var waiting, modest []*set.Segment
		for seat := range origins * shards {
			sizes := rapid.SliceOfN(rapid.IntRange(1, 20), 0, 20).Draw(t, "segments")
			if rapid.Bool().Draw(t, "modest") {
				sizes = rapid.SliceOfN(rapid.IntRange(1, 5), 0, 4).Draw(t, "segments")
			}
			for age, items := range sizes {
				name := set.Name{Tick: fixture.Tick - set.Tick(age), Shard: seat / origins, Origin: seat % origins}
				waiting = append(waiting, fixture.Must(set.NewSegment(name, 0, slices.Repeat(body, items))))
			}
			if len(sizes) > 0 && len(sizes) <= 4 && slices.Max(sizes) <= 5 { // a quarter of the block
				modest = append(modest, waiting[len(waiting)-len(sizes):]...)
			}
		}
		block, items := share(slices.Collect(fixture.Must(set.Of(waiting...)).Segments()), limits), 0
		for _, s := range block {
			items += s.Len()
		}
		full := len(block) == limits.Segments || items > limits.Items-20
		if items > limits.Items || len(block) > limits.Segments || len(block) < len(waiting) && !full {
			t.Fatalf("the block has %d items in %d of %d segments", items, len(block), len(waiting))
		}
		if i := slices.IndexFunc(modest, func(s *set.Segment) bool { return !slices.Contains(block, s) }); i >= 0 {
			t.Fatalf("%v was kept out", modest[i].Name())
		}
	})
}

func TestAnOriginCannotPutOffWhatItHasAlreadySent(t *testing.T) {
	network := fixture.NewNetwork(1, "free")
	b, body := New(core.Config{Genesis: network.Genesis, Self: 1}), network.Body(0)
	segment := func(age set.Tick) *set.Segment {
		return fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick - age}, 0, body))
	}
	first := segment(0)
	for _, s := range []*set.Segment{first, segment(30), segment(20), segment(10)} {
		b.mesh.Pool().Row(s.Name().Row()).Prove(s)
		b.index.add([]*set.Segment{s})
	}
	live := b.snapshot(func(r *pool.Row) set.Bitmap { return r.Live })
	block := caution{equivocators: make([]set.Bitmap, 1)}.choose(byArrival(live, b.index.arrivals()), chain.Limits{Items: 2, Segments: 2})
	if !slices.Contains(block, first) {
		t.Error("later segments in older rows kept the first one out of the block")
	}
}

func TestAFullBlockTakesTheOldestOfABacklog(t *testing.T) {
	network := fixture.NewNetwork(1, "free")
	b := New(core.Config{Genesis: network.Genesis, Self: 1})
	b.mesh.Pool().Advance(fixture.Tick)
	for _, age := range []set.Tick{20, 0, 30, 40} {
		s := network.Segment(fixture.Tick-age, 0, 0)
		b.mesh.Pool().Row(s.Name().Row()).Prove(s)
		b.index.add([]*set.Segment{s})
	}
	b.index.flush(func(core.Effect) {})
	waiting := byArrival(b.snapshot(func(r *pool.Row) set.Bitmap { return r.Live }), b.index.arrivals())
	var ages []set.Tick
	for _, s := range (caution{equivocators: make([]set.Bitmap, 1)}).choose(waiting, chain.Limits{Items: 2, Segments: 2}) {
		ages = append(ages, fixture.Tick-s.Name().Tick)
	}
	if !slices.Equal(ages, []set.Tick{40, 0}) {
		t.Errorf("the block has the rows that are %v ticks old, want the oldest and the one that came in time", ages)
	}
}

func TestABlockHasLittleThatItsVotersMayLack(t *testing.T) {
	const honest, late, rival, timely, rows, items = 0, 1, 2, 3, 64, 1024
	network := fixture.NewNetwork(4, "free")
	b, bodies := New(core.Config{Genesis: network.Genesis, Self: 4}), bytes.Repeat(network.Body(0), items)
	for row := fixture.Tick; row < fixture.Tick+rows; row++ {
		b.mesh.Pool().Advance(row)
		came := []*set.Segment{network.Segment(row, honest, 0)}
		for _, name := range []set.Name{{Origin: late, Tick: row - 20}, {Origin: rival, Tick: row}, {Origin: timely, Tick: row}} {
			came = append(came, fixture.Must(set.NewSegment(name, 0, bodies)))
		}
		for _, s := range came {
			b.mesh.Pool().Row(s.Name().Row()).Prove(s)
		}
		b.index.add(came)
		b.index.flush(func(core.Effect) {})
	}
	b.mesh.Pool().Settle(set.RowID{Tick: fixture.Tick}, set.Bitmap{1 << rival}, func(*set.Segment) bool { return false })
	waiting := byArrival(b.snapshot(func(r *pool.Row) set.Bitmap { return r.Live }), b.index.arrivals())
	const all, sure, few = rows * items, sureItems, rivalItems
	for unavailable, want := range map[int][4]int{0: {rows, all, few, all}, 1: {rows, sure - few, few, all}, 9: {rows, (sure - few) / 2, few, (sure-few)/2 - items}} {
		var got [4]int
		c := caution{equivocators: []set.Bitmap{b.mesh.Pool().Shard(0).Equivocators}, harvest: harvest{ripe: math.MaxInt64}, unavailable: unavailable}
		for _, s := range c.choose(waiting, chain.LimitsOf(network.Genesis)) {
			got[s.Name().Origin] += s.Len()
		}
		if got[honest] != rows || !slices.EqualFunc(got[:], want[:], func(got, want int) bool { return want-items < got && got <= want }) {
			t.Errorf("after %d unavailable proposals the origins have %v items, want about %v", unavailable, got, want)
		}
	}
}

func TestRivalsThatNoBlockHasShownUpCostTheChainLittle(t *testing.T) {
	if lost := lostToRivals(160); lost > set.DefaultCadence.Of(20) {
		t.Errorf("rounds are lost for %v, with no builder away", lost)
	}
}

func TestRivalsFromFreshRelaysInEachRoundCostTheChainLittle(t *testing.T) {
	lost := lostToRivals(50)
	knownbug.Expect(t, 57, lost > set.DefaultCadence.Of(20), "rounds are lost for %v, with no builder away", lost)
}

// lostToRivals is by calculation, for 160 relays of which so many begin in each round. Voters wait for twice a round's timeout, and fetch sureItems in 2.6 s.
func lostToRivals(each int) (lost time.Duration) {
	const hostile, items, sureIn = 160, 1024, 2600 * time.Millisecond
	network := fixture.NewChain(hostile, 4, 4*time.Second)
	g, bodies := network.Genesis, bytes.Repeat(network.Body(0), items)
	b := New(core.Config{Genesis: g, Self: hostile})
	b.mesh.Pool().Advance(fixture.Tick)
	var waiting []pending
	for round := 0; ; round++ {
		for origin := len(waiting); origin < min(hostile, (round+1)*each); origin++ { // each gives every builder another version, in time
			s := fixture.Must(set.NewSegment(set.Name{Origin: origin, Tick: fixture.Tick}, 0, bodies))
			b.mesh.Pool().Row(s.Name().Row()).Prove(s)
			waiting = append(waiting, pending{Segment: s})
		}
		c := caution{equivocators: []set.Bitmap{b.mesh.Pool().Shard(0).Equivocators}, harvest: harvest{ripe: math.MaxInt64}, unavailable: round}
		proposed := c.choose(waiting, chain.LimitsOf(g))
		lacked, patience := items*len(proposed), 2*chain.ProposeTimeout(g, round)
		if time.Duration(lacked)*sureIn/sureItems <= patience {
			return lost
		}
		lost += patience
		b.ShowUp(proposed) // as each voter does, by the proposal's digests
	}
}

func TestALargeRivalGetsItsTurnAmongSmallOnes(t *testing.T) {
	const hostile, small, large = 40, 100, 600
	body := fixture.NewNetwork(1, "free").Body(0)
	c := caution{equivocators: make([]set.Bitmap, 1), had: map[genesis.Seat]int{}, harvest: harvest{ripe: math.MaxInt64}}
	var waiting []pending
	for origin, items := range append(slices.Repeat([]int{small}, hostile), large) {
		c.equivocators[0].Add(origin)
		waiting = append(waiting, pending{Segment: fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick, Origin: origin}, 0, bytes.Repeat(body, items)))})
	}
	for range 1 + hostile*large/(rivalItems-small) {
		for _, s := range c.choose(waiting, chain.Limits{Items: sureItems, Segments: sureItems}) {
			c.had[genesis.SeatOf(s.Name())] += s.Len()
		}
	}
	if c.had[genesis.Seat{Origin: hostile}] == 0 {
		t.Error("each of the others has had as much, and it is in no block")
	}
}

func TestABlockHasLittleOfTheLargeOldSegmentsThatOnlyItsProposerHolds(t *testing.T) {
	const relays, builders, squatter, returning, rows, items = 400, 40, 0, 1, 20, 2000
	network := fixture.NewChain(relays, builders, 10*time.Second)
	g := network.Genesis
	b := New(core.Config{Genesis: g, Self: relays})
	b.mesh.Pool().Advance(fixture.Tick)
	b.backfill.Advance(0, fixture.Now)
	var waiting []pending
	come := func(origin, age, items int) {
		name := set.Name{Origin: origin, Tick: fixture.Tick - 20 - set.Tick(age)}
		s := fixture.Must(set.NewSegment(name, 0, bytes.Repeat(network.Body(0), items)))
		b.mesh.Pool().Row(name.Row()).Prove(s)
		waiting = append(waiting, pending{Segment: s, late: true})
	}
	have := &wire.Have{Described: set.Bitmap{1}}
	for age := range rows {
		come(squatter, age, items)
		have.Rows = append(have.Rows, wire.Cells{RowID: waiting[len(waiting)-1].Name().Row(), Origins: set.Bitmap{1 << squatter}})
		come(returning, age, genesis.SmallCeiling)
	}
	b.backfill.Tick(nil)
	proposed := func() (got [2]int) {
		for _, s := range b.caution(harvest{ripe: math.MaxInt64}, 0).choose(waiting, chain.LimitsOf(g)) {
			got[s.Name().Origin]++
		}
		return got
	}
	if got, want := proposed(), [2]int{1, rows}; got != want {
		t.Errorf("the block has %v of the relays' segments, want %v", got, want)
	}
	for range builders / 3 {
		b.backfill.Have(new(peers.Peer), have)
	}
	if got := proposed(); got != [2]int{rows, rows} {
		t.Errorf("the block has %v of the relays' segments once over a third of the builders hold them, want all", got)
	}
}
