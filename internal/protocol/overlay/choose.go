package overlay

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
)

// chooseFeeds gives each builder feeds that have as many relays as possible
// within two hops of one of them. An item then reaches a feed in one tick. Of 4,000
// relays, 112 taken at random leave one in six that needs a third hop.
//
// It is the greedy set cover, for each builder in turn, among the relays that
// have a place left. When every relay is covered, it starts on a second cover.
func (l *Layout) chooseFeeds() [][]genesis.Node {
	near := l.withinTwoHops()
	chosen, taken := make([][]genesis.Node, len(l.g.Builders)), make([]int, len(near))
	gain, covered := make([]int, len(near)), make([]bool, len(near))
	for b := range chosen {
		mine := make([]bool, len(near))
		first := l.feeds.at(l.firstFeed(len(near) + b)) // or builders would choose alike, and fail together
		for fresh := true; len(chosen[b]) < maxFeeds; {
			if fresh {
				clear(covered)
				for r := range gain {
					gain[r] = len(near[r])
				}
			}
			best := -1
			for step := range gain {
				if r := (first + step) % len(gain); (best < 0 || gain[r] > gain[best]) && !mine[r] && taken[r] < MaxBuilderLinks {
					best = r
				}
			}
			if fresh = gain[best] == 0; fresh {
				continue
			}
			chosen[b], mine[best] = append(chosen[b], best), true
			taken[best]++
			cover(near, best, covered, gain)
		}
	}
	return chosen
}

// cover marks the relays near a feed, and takes them from the gain of every relay that they are near.
func cover(near [][]uint16, feed genesis.Node, covered []bool, gain []int) {
	for _, r := range near[feed] {
		if !covered[r] {
			covered[r] = true
			for _, other := range near[r] {
				gain[other]--
			}
		}
	}
}

// withinTwoHops lists, for each relay, itself and those that are one or two links away.
func (l *Layout) withinTwoHops() [][]uint16 {
	near := make([][]uint16, len(l.g.Relays))
	for relay := range near {
		list := append(make([]uint16, 0, 73), uint16(relay))
		for _, peer := range l.ringNeighbours(relay) {
			list = append(list, uint16(peer))
			for _, next := range l.ringNeighbours(peer) {
				list = append(list, uint16(next))
			}
		}
		slices.Sort(list)
		near[relay] = slices.Compact(list)
	}
	return near
}

func (l *Layout) ringNeighbours(relay genesis.Node) (peers [2 * relayRings]genesis.Node) {
	for i, r := range l.rings {
		peers[2*i], peers[2*i+1] = r.at(r.place(relay)-1), r.at(r.place(relay)+1)
	}
	return peers
}

// preferred returns the feeds that were chosen for a builder. In a network so
// small that builders use most of the relays' places there is little to choose, and there are none.
func (l *Layout) preferred(builder genesis.Node) []genesis.Node {
	if l.feedCount() < maxFeeds {
		return nil
	}
	if l.chosen == nil {
		l.chosen = l.chooseFeeds()
	}
	return l.chosen[builder-len(l.g.Relays)]
}

// feedLane is a builder's preferred feeds, and then the other relays from its own place on their ring.
func (l *Layout) feedLane(builder genesis.Node) Lane {
	preferred, onRing := l.preferred(builder), l.feeds.from(l.firstFeed(builder))
	order := slices.Clone(preferred)
	for step := range l.g.Relays {
		if relay := onRing(step); !slices.Contains(preferred, relay) {
			order = append(order, relay)
		}
	}
	return Lane{func(step int) genesis.Node { return order[step] }, len(order), l.feedCount()}
}

func (l *Layout) feedDistance(builder, relay genesis.Node) int {
	preferred := l.preferred(builder)
	if i := slices.Index(preferred, relay); i >= 0 {
		return i
	}
	return len(preferred) + l.feeds.wrap(l.feeds.place(relay)-l.firstFeed(builder))
}
