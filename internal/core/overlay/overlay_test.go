package overlay_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

var networks = rapid.Custom(func(t *rapid.T) *genesis.Genesis {
	relays := rapid.IntRange(1, 150).Draw(t, "relays")
	return &genesis.Genesis{
		Seed: rapid.Uint64().Draw(t, "seed"), Shards: rapid.IntRange(1, min(relays, 16)).Draw(t, "shards"),
		Relays: make([]genesis.Member, relays), Builders: make([]genesis.Member, rapid.IntRange(1, 9).Draw(t, "builders")),
	}
})

// dialled lists the first live candidates of a node's lanes, as many as each wants.
func dialled(l *overlay.Layout, self genesis.Node, alive func(genesis.Node) bool) (peers []genesis.Node) {
	for _, lane := range l.Lanes(self) {
		for step, found := 0, 0; step < lane.Length && found < lane.Want; step++ {
			if peer := lane.Candidate(step); alive(peer) {
				peers, found = append(peers, peer), found+1
			}
		}
	}
	return peers
}

func everybody(genesis.Node) bool { return true }

// So nobody can claim a place: it has the best rank only where the layout has one end dial the other.
func TestBothEndsAgreeOnEveryLinkFromGenesisAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := networks.Draw(t, "genesis")
		self := rapid.IntRange(0, g.Nodes()-1).Draw(t, "self")
		ours, theirs := overlay.NewLayout(g), overlay.NewLayout(g)
		ourDials := dialled(ours, self, everybody)
		for peer := range g.Nodes() {
			rank, allowed := ours.Rank(self, peer)
			theirRank, theyAllow := theirs.Rank(peer, self)
			strangers := self == peer || g.IsRelay(self) && g.IsRelay(peer) && g.Seat(self).Shard != g.Seat(peer).Shard
			linked := slices.Contains(ourDials, peer) || slices.Contains(dialled(theirs, peer, everybody), self)
			if allowed == strangers || allowed != theyAllow || rank.Detour != theirRank.Detour || linked != (allowed && rank.Detour == 0) {
				t.Fatalf("%d ranks %d %+v, %v; it is ranked %+v, %v; linked is %v", self, peer, rank, allowed, theirRank, theyAllow, linked)
			}
		}
	})
}

func TestAHealthyNetworkKeepsToTheBoundsOnLinks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := networks.Draw(t, "genesis")
		l := overlay.NewLayout(g)
		for self := range g.Nodes() {
			relays, builders := make([]int, g.ShardCount()), 0
			for _, peer := range l.Peers(self) {
				if g.IsRelay(peer) {
					relays[g.Seat(peer).Shard]++
				} else {
					builders++
				}
			}
			mostRelays, mostBuilders := 2*genesis.Rings, overlay.MaxBuilderLinks
			if !g.IsRelay(self) {
				mostRelays, mostBuilders = overlay.MaxFeeds(g), len(g.Builders)-1
			}
			if slices.Max(relays) > mostRelays || builders > mostBuilders {
				t.Fatalf("%s has %v relays and %d builders", g.Describe(self), relays, builders)
			}
		}
	})
}

func TestWhoeverDiesEachShardStaysInOnePiece(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := networks.Draw(t, "genesis")
		l := overlay.NewLayout(g)
		living := rapid.SliceOfNDistinct(rapid.IntRange(0, len(g.Relays)-1), 1, len(g.Relays), rapid.ID).Draw(t, "living")
		reached := slices.Clone(living[:1])
		for i := 0; i < len(reached); i++ {
			for _, peer := range dialled(l, reached[i], func(n genesis.Node) bool { return slices.Contains(living, n) }) {
				if !slices.Contains(reached, peer) {
					reached = append(reached, peer)
				}
			}
		}
		for _, relay := range living {
			if slices.Contains(reached, relay) != (g.Seat(relay).Shard == g.Seat(living[0]).Shard) {
				t.Fatalf("from relay %d, %v are reached, which is wrong of %d", living[0], reached, relay)
			}
		}
	})
}

func TestTheRatedNetworkHasEightPeersHalfATickApartAndABuilderForEach(t *testing.T) {
	for _, shards := range []int{1, 16} {
		g := &genesis.Genesis{Seed: 1, Shards: shards, Relays: make([]genesis.Member, 4000), Builders: make([]genesis.Member, 40)}
		l := overlay.NewLayout(g)
		for self := 0; self < len(g.Relays); self += 37 {
			peers := l.Peers(self)
			if len(peers) != 9 || !g.IsRelay(peers[7]) || g.IsRelay(peers[8]) {
				t.Fatalf("in %d shards, relay %d has the peers %v", shards, self, peers)
			}
			for _, peer := range peers[:8] {
				if apart := (l.Phase(self) - l.Phase(peer)).Abs(); apart != set.DefaultTick/2 {
					t.Fatalf("in %d shards, relays %d and %d tick %v apart", shards, self, peer, apart)
				}
			}
		}
	}
}
