package genesis

import (
	"cmp"

	"github.com/tidewater-chain/tidewater/set"
)

// Rings is how many rings join the relays of a shard. A relay has two peers on each.
const Rings = 4

// Seat is a relay's place: its shard, and its column in that shard's grid.
type Seat struct{ Shard, Origin int }

// ShardCount is the number of meshes that the relays are split into.
func (g *Genesis) ShardCount() int { return cmp.Or(g.Shards, 1) }

// Inputs is how many of its peers a relay takes proofs from.
func (g *Genesis) Inputs() int { return cmp.Or(g.FanIn, 2*Rings) }

// ProofEvery is how many ticks a healthy relay may take to give each of its subscribers a proof.
func (g *Genesis) ProofEvery() int {
	if g.QuietMesh {
		return Rings
	}
	return 1
}

// Seat returns a relay's seat. The roster is dealt out like cards, one to each shard
// in every round, and the seed cuts each round. So shards differ by one relay at most,
// and no run of indexes, such as one operator's, falls into one of them.
func (g *Genesis) Seat(relay Node) Seat {
	shards := g.ShardCount()
	round := relay / shards
	return Seat{Shard: (relay + g.cut(round)) % shards, Origin: round}
}

// RelayAt is the inverse of Seat.
func (g *Genesis) RelayAt(s Seat) Node {
	shards := g.ShardCount()
	return s.Origin*shards + (s.Shard+shards-g.cut(s.Origin))%shards
}

// ShardSize counts a shard's seats. Its origins are those from 0 up to that.
func (g *Genesis) ShardSize(shard int) int {
	rounds := len(g.Relays) / g.ShardCount()
	if g.IsRelay(g.RelayAt(Seat{shard, rounds})) {
		return rounds + 1
	}
	return rounds
}

func (g *Genesis) cut(round int) int {
	const stream = 6 // those below it draw the overlay
	return int(g.Draw(stream, round) % uint64(g.ShardCount()))
}

// Draw returns the i'th number of one of the seed's streams. It is SplitMix64.
func (g *Genesis) Draw(stream, i int) uint64 {
	z := g.Seed + (uint64(stream)<<32+uint64(i)+1)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// SeatOf returns the seat that makes the segment of a name.
func SeatOf(name set.Name) Seat { return Seat{Shard: name.Shard, Origin: name.Origin} }
