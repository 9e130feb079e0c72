package overlay

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
)

const (
	// shufflePasses leaves hardly a repeated link among 64 relays. Under 16, some are unavoidable.
	shufflePasses = 12
	// drawsPerShard is more draws than the largest shard's passes use.
	drawsPerShard = 1 << 20
)

// ring is a shard's columns in a shuffled order, with the even ones at the even places.
type ring struct{ order, places []uint16 }

// newRing shuffles the columns, and then again those that would follow one that
// they are already next to on an earlier ring: a repeated link is one link fewer.
func newRing(g *genesis.Genesis, shard, stream int, earlier []ring) ring {
	n := g.ShardSize(shard)
	r := ring{make([]uint16, n), make([]uint16, n)}
	for i := range n {
		r.order[i], r.places[i] = uint16(i), uint16(i)
	}
	for pass := range shufflePasses {
		for place := range n {
			repeats := func(e ring) bool { return e.adjacent(r.at(place-1), r.at(place)) }
			if pass == 0 || slices.ContainsFunc(earlier, repeats) {
				alike := (n + 1 - place%2) / 2
				r.swap(place, place%2+2*int(g.Draw(stream, shard*drawsPerShard+pass*n+place)%uint64(alike)))
			}
		}
	}
	return r
}

func (r ring) swap(i, j int) {
	r.order[i], r.order[j] = r.order[j], r.order[i]
	r.places[r.order[i]], r.places[r.order[j]] = uint16(i), uint16(j)
}

func (r ring) adjacent(a, b int) bool { return r.at(r.place(a)+1) == b || r.at(r.place(b)+1) == a }

func (r ring) wrap(place int) int   { return mod(place, len(r.order)) }
func (r ring) at(place int) int     { return int(r.order[r.wrap(place)]) }
func (r ring) place(origin int) int { return int(r.places[origin]) }

func mod(a, n int) int { return (a%n + n) % n }

func ceilDiv(a, n int) int { return (a + n - 1) / n }
