package roster_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

func TestOnlyAQuorumRaisesTheRatingAndOnlyOnce(t *testing.T) {
	const from = fixture.Tick + 100
	q := network.Raise(40_000, from, quorum...)
	want(t, "half of the builders", first, network.Raise(40_000, from, quorum[:2]...), roster.ErrUnauthorized)
	want(t, "the same rating", first, network.Raise(20_000, from, quorum...), roster.ErrInvalid)
	want(t, "all that a block has room for", first, network.Raise(80_000, from, quorum...), nil)
	want(t, "more", first, network.Raise(80_001, from, quorum...), roster.ErrInvalid)
	for what, raise := range map[string]roster.Raise{"another rating": {ItemsPerS: 50_000, From: from}, "another tick": {ItemsPerS: 40_000, From: from - 1}} {
		forged := *q
		forged.Raise = raise
		want(t, what, first, &forged, roster.ErrUnauthorized)
	}
	smuggled := network.Request(first, 0, nobody, quorum...)
	smuggled.Raise = q.Raise
	want(t, "a raise beside signed changes", first, smuggled, roster.ErrInvalid)
	if _, err := first.Grant(network.ID, fixture.Now, []*roster.Request{q, q}); err == nil {
		t.Error("one block has it twice")
	}
	r := grant(first, fixture.Must(roster.ParseRequests(roster.AppendRequests(nil, q)))...)
	if want(t, "a replay", r, q, roster.ErrInvalid); r.Granting(q) == nil || r.Latest(0).Since != 0 {
		t.Error("it was not granted, or has changed a seat")
	}
}

func TestEachTickHasItsOwnRating(t *testing.T) {
	var queue roster.Queue
	for _, q := range []*roster.Request{network.Raise(80_000, fixture.Tick+100, quorum...), network.Raise(30_000, fixture.Tick, quorum...)} {
		fixture.Must(queue.Add(first, network.ID, q))
	}
	r := first
	for range 2 { // the second is granted after its tick, and in force 20 ticks later
		r = grant(r, queue.Next(r, network.ID, fixture.Now)...)
	}
	for ticks, want := range map[set.Tick][2]int{19: {20_000, 1024}, 20: {30_000, 1536}, 99: {30_000, 1536}, 100: {80_000, 2500}} {
		g := r.Rated(fixture.Tick + ticks)
		if got := [2]int{g.RatedItemsPerS, r.Ceiling(fixture.Tick + ticks)}; got != want || got[1] > network.Genesis.MostCeiling() {
			t.Errorf("after %d ticks the rating and the ceiling are %v, want %v", ticks, got, want)
		}
		if g.Network() != network.ID || chain.LimitsOf(g) != chain.LimitsOf(network.Genesis) {
			t.Errorf("after %d ticks the network's ID or its blocks' limits have changed", ticks)
		}
	}
}

func TestARaiseThatWasGrantedAboveTodaysLimitStaysInForce(t *testing.T) {
	grants := []roster.Grant{{ByBuilders: true, Raise: roster.Raise{ItemsPerS: 200_000, From: fixture.Tick}}}
	r := first.With(&roster.Amendment{Number: 1, Height: 1, From: fixture.Tick, Grants: fixture.Must(roster.ParseGrants(roster.EncodeGrants(grants), network.Genesis.Nodes()))})
	if g := r.Rated(fixture.Tick); g.RatedItemsPerS != 200_000 || g.SegmentCeiling() > network.Genesis.MostCeiling() {
		t.Errorf("the rating is %d, and the ceiling %d", g.RatedItemsPerS, g.SegmentCeiling())
	}
}
