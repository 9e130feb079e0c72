package peers_test

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// crowded has 42 relays in a shard, and 16 places for them at each of three builders.
func crowded() (*genesis.Genesis, *overlay.Layout) {
	g := &genesis.Genesis{Seed: 1, Shards: 8, Relays: make([]genesis.Member, 336), Builders: make([]genesis.Member, 3)}
	return g, overlay.NewLayout(g)
}

// One builder is dead, and a shard's relays dial another, in need or not, as often as they like.
// Away from home, need wins only a place that the layout left spare.
func TestNeedWinsAPlaceOnlyAtHomeAndOnlyNowAndThen(t *testing.T) {
	const builder, other, needEvery = 336, 337, 4 * set.DefaultTick
	g, layout := crowded()
	rapid.Check(t, func(t *rapid.T) {
		n := &node{g: g, Table: peers.NewTable(g, layout, builder, func(core.Effect) {}, func(*peers.Peer) {})}
		n.connect(other)
		for origin := range g.ShardSize(0) {
			n.connect(g.RelayAt(genesis.Seat{Origin: origin}))
		}
		believed, visited := map[genesis.Node]time.Duration{}, map[genesis.Node]time.Duration{}
		for range 100 {
			n.pass(time.Duration(rapid.Int64Range(1, int64(set.DefaultTick/4)).Draw(t, "time")))
			relay := g.RelayAt(genesis.Seat{Origin: rapid.IntRange(0, g.ShardSize(0)-1).Draw(t, "origin")})
			if n.Find(relay) != nil {
				continue
			}
			here, _ := layout.Rank(builder, relay)
			there, _ := layout.Rank(other, relay)
			last, again := believed[relay]
			lacking := rapid.Bool().Draw(t, "lacking")
			entitled := lacking && here.Compare(there) < 0 && (!again || n.now-last >= needEvery)
			before, p := n.Linked(), n.Connected(relay, lacking)
			if entitled {
				if believed[relay] = n.now; p == nil {
					t.Fatalf("%d is in need at its home, and has no place", relay)
				}
			}
			last, again = visited[relay]
			guest := p != nil && lacking && here.Compare(there) > 0 && (!again || n.now-last >= needEvery*time.Duration(len(g.Builders)))
			if guest {
				visited[relay] = n.now
			}
			for _, q := range before {
				if q.Link == nil && !entitled && q.Rank.Compare(here) < 0 && (!guest || q.Rank.Detour == 0) {
					t.Fatalf("%d took the place of %d, which has a better rank", relay, q.Node)
				}
			}
			if feeds := len(n.Linked()) - 1; feeds > overlay.MaxFeeds(g) {
				t.Fatalf("%d feeds", feeds)
			}
			if p != nil {
				n.beat(p, &wire.Beat{Wanted: true})
			}
		}
	})
}

func TestDiallingAgainRenewsNoNeed(t *testing.T) {
	const builder = 336
	g, layout := crowded()
	n := &node{g: g, Table: peers.NewTable(g, layout, builder, func(core.Effect) {}, func(*peers.Peer) {})}
	fill := func() (refused genesis.Node) {
		for origin := range g.ShardSize(0) {
			if relay := g.RelayAt(genesis.Seat{Origin: origin}); n.Find(relay) == nil {
				if n.connect(relay); n.Find(relay) == nil {
					refused = relay
				}
			}
		}
		return refused
	}
	liar, evictions := fill(), 0
	for range 40 {
		if n.Connected(liar, true) != nil {
			evictions++
			n.Disconnected(core.Disconnected{Peer: liar})
		}
		fill()
		n.pass(set.DefaultTick / 2)
	}
	if evictions != 5 {
		t.Errorf("a liar took a place %d times in 20 ticks, want once in 4", evictions)
	}
}

func TestABuilderThatHearsAllOthersLateIsNotEveryRelaysHome(t *testing.T) {
	g, _ := crowded()
	g.Builders = append(g.Builders, g.Builders...)
	builder, layout := len(g.Relays), overlay.NewLayout(g)
	n := &node{g: g, Table: peers.NewTable(g, layout, builder, func(core.Effect) {}, func(*peers.Peer) {})}
	for other := builder + 1; other < g.Nodes(); other++ {
		n.Connected(other, false) // and their beats wait behind a storm of handshakes
	}
	for origin := range g.ShardSize(0) {
		n.connect(g.RelayAt(genesis.Seat{Origin: origin}))
	}
	strangers := 0
	for origin := range g.ShardSize(0) {
		relay := g.RelayAt(genesis.Seat{Origin: origin})
		if layout.Lanes(relay)[genesis.Rings].Candidate(0) == builder || n.Find(relay) != nil {
			continue
		}
		if strangers++; n.Connected(relay, true) != nil {
			t.Fatalf("%d, whose home is another builder, took a feed's place", relay)
		}
	}
	if strangers == 0 {
		t.Fatal("every relay had a place, so this shows nothing")
	}
}
