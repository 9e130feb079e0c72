// Package overlay decides who links to whom.
//
// The genesis seed shuffles the relays into four rings, on which even and odd
// relays alternate. On each ring a relay links to its nearest healthy
// successor, so it has eight relay links in all.
// When peers die the rings close over them, and the graph is again a random one
// of degree eight. When peers return, or a partition heals, nearer beats
// farther and the old links come back. Nobody can choose their neighbours.
//
// A fifth ring holds the feeds: each builder starts at its own place on it, and
// links to the nearest healthy relays from there. In a large network it first
// tries those that are best placed to hear every relay soon.
package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	relayRings = 4
	// shufflePasses leaves hardly a repeated link among 64 relays. Under 16, some are unavoidable.
	shufflePasses = 12
	// maxFeeds is what fits in a builder's 45 MB/s at rated load. More feeds
	// mean that an item need reach fewer relays before one of them is a feed.
	maxFeeds = 112
)

// Shape is the part of an overlay that follows from genesis alone. Layout is the
// one that ships; experiments/provers races others against it.
type Shape interface {
	// Lanes lists the peers that a node would dial.
	Lanes(self genesis.Node) []Lane
	// Distance is how many candidates from must pass over before it comes to the relay to.
	Distance(from, to genesis.Node) int
	// Share is how much of what to holds should come from a healthy link with
	// from. If it is 0, nothing is offered that way.
	Share(from, to genesis.Node) float64
	// Phase is how long after a tick's start a node does its tick's work.
	Phase(self genesis.Node) time.Duration
}

// Lane is a list of candidates, of which a node links to the first Want that are healthy.
type Lane struct {
	Candidate    func(step int) genesis.Node
	Length, Want int
}

// Layout is the rings. It is not safe for concurrent use.
type Layout struct {
	g      *genesis.Genesis
	rings  [relayRings]ring
	feeds  ring
	chosen [][]genesis.Node // for each builder; worked out when first needed, which for a relay is seldom
}

// NewLayout draws the rings.
func NewLayout(g *genesis.Genesis) *Layout {
	l := &Layout{g: g, feeds: newRing(g, relayRings, nil)}
	for i := range l.rings {
		l.rings[i] = newRing(g, i, l.rings[:i])
	}
	return l
}

// Peers lists a node's links when every node is healthy: relays first, then builders.
func (l *Layout) Peers(self genesis.Node) []genesis.Node {
	var peers []genesis.Node
	for _, lane := range l.Lanes(self) {
		for step := range min(lane.Want, lane.Length) {
			peers = append(peers, lane.Candidate(step))
		}
	}
	if l.g.IsRelay(self) {
		for _, r := range l.rings {
			peers = append(peers, r.at(r.place(self)-1))
		}
		for b := len(l.g.Relays); b < l.g.Nodes(); b++ {
			if l.Distance(b, self) < l.feedCount() {
				peers = append(peers, b)
			}
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(p genesis.Node) bool { return p == self })
}

// Peers is NewLayout(g).Peers(self), for callers that ask about one node.
func Peers(g *genesis.Genesis, self genesis.Node) []genesis.Node { return NewLayout(g).Peers(self) }

// Phase is how long after a tick's start a node does its tick's work. A relay's
// peers are half a tick from it, which is time for a fold and a pull over a long
// link: so an item makes two hops a tick, and never just misses one. Builders
// pass nothing on, and are merely spread out.
//
// A fold that takes over half a tick misses every such turn, and a hop then takes
// three. In lockstep all relays have one phase, and a hop takes one tick.
func Phase(g *genesis.Genesis, self genesis.Node) time.Duration {
	switch {
	case g.IsRelay(self) && g.Lockstep:
		return set.TickLength / 4
	case g.IsRelay(self):
		return set.TickLength/4 + time.Duration(self%2)*set.TickLength/2
	}
	return time.Duration(draw(g.Seed, relayRings+1, self)%uint64(set.TickLength.Milliseconds())) * time.Millisecond
}

// Phase implements Shape.
func (l *Layout) Phase(self genesis.Node) time.Duration { return Phase(l.g, self) }

// Share implements Shape: every relay holds everything, and a builder offers nothing.
func (l *Layout) Share(from, _ genesis.Node) float64 {
	if l.g.IsRelay(from) {
		return 1
	}
	return 0
}

// feedCount uses at most three quarters of the relays' places for builders, so
// that a builder whose feeds fail has somewhere to go. But it is two if there
// is room for that at all, so that no one relay decides what a builder sees.
func (l *Layout) feedCount() int {
	relays := len(l.g.Relays)
	builders := len(l.g.Builders)
	return min(maxFeeds, relays, max(3*relays/(2*builders), min(2, 2*relays/builders)))
}

// Lanes implements Shape.
func (l *Layout) Lanes(self genesis.Node) []Lane {
	relays := len(l.g.Relays)
	if !l.g.IsRelay(self) {
		return []Lane{l.feedLane(self)}
	}
	lanes := make([]Lane, relayRings)
	for i, r := range l.rings {
		lanes[i] = Lane{r.from(r.place(self) + 1), relays - 1, 1}
	}
	return lanes
}

func (l *Layout) firstFeed(builder genesis.Node) int {
	return (builder - len(l.g.Relays)) * len(l.g.Relays) / len(l.g.Builders)
}

// Distance implements Shape.
func (l *Layout) Distance(from, to genesis.Node) int {
	if !l.g.IsRelay(from) {
		return l.feedDistance(from, to)
	}
	nearest := len(l.g.Relays)
	for _, r := range l.rings {
		nearest = min(nearest, r.wrap(r.place(to)-r.place(from)-1))
	}
	return nearest
}

// ring is the relays in a shuffled order, with the even ones at the even places.
type ring struct{ order, places []uint16 }

// newRing shuffles the relays, and then again those that would follow a relay
// they are already next to on an earlier ring: a repeated link is one link fewer.
func newRing(g *genesis.Genesis, stream int, earlier []ring) ring {
	n := len(g.Relays)
	r := ring{make([]uint16, n), make([]uint16, n)}
	for i := range n {
		r.order[i], r.places[i] = uint16(i), uint16(i)
	}
	for pass := range shufflePasses {
		for place := range n {
			repeats := func(e ring) bool { return e.adjacent(r.at(place-1), r.at(place)) }
			if pass == 0 || slices.ContainsFunc(earlier, repeats) {
				alike := (n + 1 - place%2) / 2
				r.swap(place, place%2+2*int(draw(g.Seed, stream, pass*n+place)%uint64(alike)))
			}
		}
	}
	return r
}

func (r ring) swap(i, j int) {
	r.order[i], r.order[j] = r.order[j], r.order[i]
	r.places[r.order[i]], r.places[r.order[j]] = uint16(i), uint16(j)
}

func (r ring) adjacent(a, b genesis.Node) bool {
	return r.at(r.place(a)+1) == b || r.at(r.place(b)+1) == a
}

func (r ring) from(start int) func(step int) genesis.Node {
	return func(step int) genesis.Node { return r.at(start + step) }
}

func (r ring) wrap(place int) int           { return (place%len(r.order) + len(r.order)) % len(r.order) }
func (r ring) at(place int) genesis.Node    { return int(r.order[r.wrap(place)]) }
func (r ring) place(relay genesis.Node) int { return int(r.places[relay]) }

// draw is SplitMix64's output at a position, which any language can reproduce in a few lines.
func draw(seed uint64, stream, index int) uint64 {
	z := seed + (uint64(stream)<<32+uint64(index)+1)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}
