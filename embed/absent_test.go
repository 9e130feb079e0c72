package embed_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/embed"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestAChainGoesOnWithoutARelayThatIsGivenUp(t *testing.T) {
	n := newNetwork(t, 2) // the second builder's port is for the first, once a third relay has moved it up
	g := n.genesis
	g.Relays, g.Builders = append(g.Relays, fixture.Key(relays).Relay(g.Builders[0].Address)), g.Builders[1:]
	n.prover.System = fixture.Must(proof.NewStandIn(g))
	n.configure = func(c *embed.Config) { c.GiveUpOnRelays = []int{relays} }
	relay, _ := n.start(0)
	n.start(1)
	n.start(relays + 1)
	n.include(relay)
}
