package overlay

import (
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
)

// With so many seats for each builder, most feed none.
func TestABuilderHasAFeedHoweverManySeatsAreSpare(t *testing.T) {
	g := &genesis.Genesis{Relays: make([]genesis.Member, 1000), Builders: make([]genesis.Member, 2)}
	layout := NewLayout(g)
	for relay := range g.Relays {
		shape := layout.Among(func(n genesis.Node) bool { return n == relay || !g.IsRelay(n) })
		if want := shape.Lanes(relay)[genesis.Rings].Want; want != 2 {
			t.Fatalf("relay %d is the only one, and feeds %d of the two builders", relay, want)
		}
		for builder := len(g.Relays); builder < g.Nodes(); builder++ {
			if lane := shape.Lanes(builder)[1]; lane.Want != 1 || lane.Candidate(0) != relay {
				t.Fatalf("%s wants no link to relay %d, the only one", g.Describe(builder), relay)
			}
		}
	}
}
