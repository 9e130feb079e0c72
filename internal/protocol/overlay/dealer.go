package overlay

import "github.com/tidewater-chain/tidewater/genesis"

// Dealer is the builder whose pieces of batches a relay keeps. It goes by seats alone, so that one with an empty disk knows whom to ask.
func Dealer(g *genesis.Genesis, relay genesis.Node) genesis.Node {
	return len(g.Relays) + relay%len(g.Builders)
}
