package follower_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

// shardedTown has two shards of two relays. In each, the first feeds the builder and the second is its peer.
func shardedTown() (_ *town, seats [2][2]genesis.Node, segments []*set.Segment) {
	g := *network.Genesis
	g.Shards = 2
	var links [][2]genesis.Node
	for shard := range seats {
		seats[shard] = [2]genesis.Node{g.RelayAt(genesis.Seat{Shard: shard}), g.RelayAt(genesis.Seat{Shard: shard, Origin: 1})}
		links = append(links, [2]genesis.Node{builder, seats[shard][0]}, seats[shard])
		segments = append(segments, fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick, Shard: shard}, 1, network.Body(shard))))
	}
	return townOf(&g, links...), seats, segments
}

func TestARelayHoldsOnlyItsOwnShardsPart(t *testing.T) {
	town, seats, segments := shardedTown()
	town.finalize(1, segments...)
	town.tick(2)
	for shard, relays := range seats {
		for _, relay := range relays {
			n := town.nodes[relay]
			if n.Settling(segments[shard]) == nil || n.Tip().Settlement.Len() != 1 || len(n.blamed) > 0 {
				t.Errorf("relay %d, of shard %d, has notices %v, and blamed %v", relay, shard, n.notices, n.blamed)
			}
		}
	}
}

func TestAnotherShardsNoticeCannotPassForAnEmptyOne(t *testing.T) {
	town, seats, segments := shardedTown()
	town.finalize(1, segments...)
	town.nodes[seats[0][0]].tamper = func(m wire.Message) wire.Message {
		if m.Kind() == wire.KindNotice {
			return &wire.Notice{Encoded: town.nodes[builder].Tip().Part(1)}
		}
		return m
	}
	victim := town.nodes[seats[0][1]]
	if town.tick(2); len(victim.notices) > 0 || len(victim.blamed) != 1 {
		t.Errorf("it took notices %v, and blamed %v", victim.notices, victim.blamed)
	}
}
