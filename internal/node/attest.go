package node

import (
	"context"

	"github.com/tidewater-chain/tidewater/internal/world/attest"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

// openAttester follows openChain. The builder signs for just the heads that it would serve as final.
func (b *builderRole) openAttester() *attest.Builder {
	a := attest.NewBuilder(attest.Config{
		Genesis: b.opts.Genesis, Network: b.owner.Network, Key: b.opts.Key, Backbone: b.chain.app.Backbone,
		Trust: b.roster.Trust, Witnessed: b.Witnessed, FinalHead: b.FinalHead,
	})
	b.host.HandleRelays(attest.RelayService, a.AnswerRelay)
	return a
}

func (r *relayRole) openAttester() *attest.Cache {
	g := r.opts.Genesis
	return attest.NewRelay(g, r.owner.Network, backbone.New(g, r.self, r.host), r.roster.Trust, func(ctx context.Context) (builders []int) {
		status, _ := r.Status(ctx) // a node that has stopped has no links
		for _, l := range status.Links {
			if !g.IsRelay(l.Peer) {
				builders = append(builders, l.Peer-len(g.Relays))
			}
		}
		return builders
	})
}
