//go:build ignore

package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
)

const (
	// A leaf sends to a hub on each ring, so a hub hears four leaves.
	leavesPerHub = 2
	// hubRings gives a hub four links to other hubs, which makes eight in all.
	hubRings = 2
	// basinFeeds is how many of each basin's hubs a builder listens to.
	// They take half the hubs' places, so that enough are left when a third die.
	basinFeeds     = 2
	hubsPerBuilder = 2
)

// funnel is an overlay whose links converge on the builders. The relays are
// dealt into basins. Two in three are leaves: they hold only their own items, and
// send them one way, to two hubs. The hubs of a basin hold that basin's items,
// and feed the builders. When a hub fails, the next on its ring is the spare.
//
// It can't narrow to a few roots: a relay feeds two builders at most, so with 40
// builders every item must reach at least 20 relays.
type funnel struct {
	g      *genesis.Genesis
	basins []basin
	places []place // by relay
}

// basin is its hubs, in one order for each ring. Even and odd relays alternate, as their phases do.
type basin [hubRings][]genesis.Node

type place struct {
	basin int
	hub   bool
	index int // among the basin's hubs or leaves
}

func newFunnel(g *genesis.Genesis) overlay.Shape {
	random := rand.New(rand.NewPCG(g.Seed, 0))
	order := make([]genesis.Node, len(g.Relays))
	for i := range order {
		order[i] = i
	}
	order = shuffled(random, order)
	count := max(1, len(order)/(hubsPerBuilder*len(g.Builders)*(1+leavesPerHub)))
	f := &funnel{g: g, basins: make([]basin, count), places: make([]place, len(order))}
	for b := range f.basins {
		members := order[b*len(order)/count : (b+1)*len(order)/count]
		hubs := (len(members) + 2*leavesPerHub + 1) / (1 + leavesPerHub) &^ 1
		for i, relay := range members {
			f.places[relay] = place{b, i < hubs, i % hubs}
		}
		for ring := range hubRings {
			f.basins[b][ring] = shuffled(random, members[:hubs])
		}
	}
	return f
}

// shuffled keeps even places apart from odd ones.
func shuffled(random *rand.Rand, nodes []genesis.Node) []genesis.Node {
	nodes = slices.Clone(nodes)
	for i := len(nodes) - 1; i > 1; i-- {
		j := i - 2*random.IntN(i/2+1)
		nodes[i], nodes[j] = nodes[j], nodes[i]
	}
	return nodes
}

func (f *funnel) Lanes(self genesis.Node) (lanes []overlay.Lane) {
	if !f.g.IsRelay(self) {
		for _, b := range f.basins {
			lanes = append(lanes, lane(b[0], (self-len(f.g.Relays))*len(b[0])/len(f.g.Builders), len(b[0]), basinFeeds))
		}
		return lanes
	}
	p := f.places[self]
	for _, ring := range f.basins[p.basin] {
		if p.hub {
			lanes = append(lanes, lane(ring, slices.Index(ring, self)+1, len(ring)-1, 1))
		} else {
			lanes = append(lanes, lane(ring, p.index, len(ring), 1))
		}
	}
	return lanes
}

func lane(ring []genesis.Node, start, length, want int) overlay.Lane {
	return overlay.Lane{Candidate: func(step int) genesis.Node { return ring[(start+step)%len(ring)] }, Length: length, Want: want}
}

func (f *funnel) Distance(from, to genesis.Node) int {
	nearest := len(f.g.Relays)
	for _, l := range f.Lanes(from) {
		for step := 0; step < min(l.Length, nearest); step++ {
			if l.Candidate(step) == to {
				nearest = step
			}
		}
	}
	return nearest
}

func (f *funnel) Share(from, to genesis.Node) float64 {
	switch {
	case !f.g.IsRelay(from), f.g.IsRelay(to) && !f.places[to].hub:
		return 0
	case !f.g.IsRelay(to):
		return 1 / float64(len(f.basins))
	case f.places[from].hub:
		return 1
	}
	return 1 / float64(len(f.g.Relays)) // a leaf may well have nothing to send
}

func (f *funnel) Phase(self genesis.Node) time.Duration { return overlay.Phase(f.g, self) }
