package overlay_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
)

func TestNobodyDialsAVacantSeatAndEveryBuilderHasAFeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		relays, builders := rapid.IntRange(4, 40).Draw(t, "relays"), rapid.IntRange(1, 8).Draw(t, "builders")
		g := &genesis.Genesis{
			Seed: rapid.Uint64().Draw(t, "seed"), Shards: rapid.IntRange(1, 3).Draw(t, "shards"),
			Relays: make([]genesis.Member, relays), Builders: make([]genesis.Member, builders),
		}
		taken := rapid.SliceOfN(rapid.Bool(), g.Nodes(), g.Nodes()).Draw(t, "taken")
		taken[0], taken[relays] = false, true
		count := func(seats []bool) int {
			return len(slices.DeleteFunc(slices.Clone(seats), func(is bool) bool { return !is }))
		}
		if count(taken[relays:]) > 2*count(taken[:relays]) {
			return // a relay feeds two at most
		}
		shape, fed := overlay.NewLayout(g).Among(func(n genesis.Node) bool { return taken[n] }), make([]bool, g.Nodes())
		for self := range taken {
			for _, lane := range shape.Lanes(self) {
				for step := range lane.Length {
					peer := lane.Candidate(step)
					if !taken[peer] && taken[self] {
						t.Fatalf("node %d would dial the vacant seat %d", self, peer)
					}
					if rank, _ := shape.Rank(peer, self); taken[self] && g.IsRelay(self) && step < lane.Want && rank.Detour == 0 {
						fed[peer] = true
					}
				}
			}
		}
		if !slices.Equal(fed[relays:], taken[relays:]) {
			t.Fatalf("builders %v have seats, and %v feeds", taken[relays:], fed[relays:])
		}
	})
}

func TestWithThousandsOfSpareSeatsEveryRelayHasABuilder(t *testing.T) {
	for _, seated := range []int{8, 100, 400} {
		g := &genesis.Genesis{Shards: 16, Relays: make([]genesis.Member, 4000), Builders: make([]genesis.Member, 5)}
		taken := func(n genesis.Node) bool { return n < seated || !g.IsRelay(n) && n < g.Nodes()-1 }
		inShard, room := make([]int, g.ShardCount()), 0
		for relay := range seated {
			if inShard[g.Seat(relay).Shard]++; inShard[g.Seat(relay).Shard] <= 4*(overlay.MaxFeeds(g)-1) {
				room++
			}
		}
		if placed := overlay.NewLayout(g).Placed(taken); len(placed) != room {
			t.Errorf("of %d relays, %d have a place, and there is room for %d", seated, len(placed), room)
		}
	}
}
