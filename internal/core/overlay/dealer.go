package overlay

import "github.com/tidewater-chain/tidewater/genesis"

const (
	// leastGroup is so many relays that a few deaths don't take half of them.
	leastGroup = 16
	// maxDealers share a relay's disk.
	maxDealers = 8
)

// Dealers are the builders whose pieces of batches a relay keeps: one, unless relays are so few that groups must overlap.
// That costs few bytes, since a larger group has smaller pieces. It goes by seats alone, so that a builder with an empty disk knows whom to ask.
func Dealers(g *genesis.Genesis, relay genesis.Node) []genesis.Node {
	relays, builders := len(g.Relays), len(g.Builders)
	dealers := make([]genesis.Node, dealersEach(g))
	for i := range dealers {
		dealers[i] = relays + (relay+i)%builders
	}
	return dealers
}

// GroupsOverlap reports whether a relay has more than one dealer.
func GroupsOverlap(g *genesis.Genesis) bool { return dealersEach(g) > 1 }

func dealersEach(g *genesis.Genesis) int {
	relays, builders := len(g.Relays), len(g.Builders)
	return min((leastGroup*builders+relays-1)/relays, maxDealers, builders)
}

// Group returns the seated relays that keep a builder's pieces. One that is no such relay's dealer is a guest of some others.
// So every builder can deal, and no batch is final on the word of so few that all may be hostile.
func Group(g *genesis.Genesis, builder genesis.Node, seated func(genesis.Node) bool) (group []genesis.Node) {
	relays, builders, each := len(g.Relays), len(g.Builders), dealersEach(g)
	index := builder - relays
	for relay := range relays {
		if (index+builders-relay%builders)%builders < each && seated(relay) {
			group = append(group, relay)
		}
	}
	if group != nil {
		return group
	}
	for i := 0; i < relays && len(group) < leastGroup; i++ {
		if relay := (index + i) % relays; seated(relay) {
			group = append(group, relay)
		}
	}
	return group
}
