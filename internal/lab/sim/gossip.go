package sim

import (
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/tap"
)

func (c *consensus) gossip(n *chain.Notice) {
	bytes := tap.DecidedBytes(c.genesis, n)
	for i := range c.told {
		builder := c.hosts[c.builder(i)]
		c.post(builder.actor, 0, func() { builder.gossip(bytes) })
	}
}

// gossip counts what deciding a block costs a builder. CometBFT sends each part of a proposal, and each vote, to every peer
// until it hears that the peer has them, so each builder sends and takes in about one copy for each of the others.
// On shared machines those bytes take their time on its lines, and its kernel's CPU. The block does not wait for them.
func (h *host) gossip(decidedBytes int) {
	if h.process == nil {
		return
	}
	h.usage.Chain.Decided += int64(decidedBytes)
	for range h.plan.Network.Builders - 1 {
		h.usage.Chain.In += int64(decidedBytes)
		h.usage.Chain.Out += int64(decidedBytes)
		if h.machine.rental != nil {
			h.uplink.carry(decidedBytes, nothing)
			h.downlink.run(float64(decidedBytes), func() { h.downlink.idleSince = h.now })
			h.chargeRented(2 * kernelByte * float64(decidedBytes))
		}
	}
}
