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
	dealers := make([]genesis.Node, min((leastGroup*builders+relays-1)/relays, maxDealers, builders))
	for i := range dealers {
		dealers[i] = relays + (relay+i)%builders
	}
	return dealers
}

// GroupsOverlap reports whether a relay has more than one dealer.
func GroupsOverlap(g *genesis.Genesis) bool { return len(Dealers(g, 0)) > 1 }
