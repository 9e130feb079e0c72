package sim

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/tap"
)

// These are the engine's: see journal/a-block-once.md.
const (
	partBytes, directParts = 64 << 10, 64
	// notesBytes is about what one builder sends another for a block in steps, holdings, pings and framing.
	notesBytes = 2 << 10
)

// gossip counts what deciding a block costs each builder when nothing has to be asked for.
func (c *consensus) gossip(n *chain.Notice) {
	builders, decided := len(c.told), tap.DecidedBytes(c.genesis, n)
	block := decided - builders*genesis.SignatureSize // with the last block's precommits, and without its own two rounds of votes
	votes := (builders - 1) * (2*genesis.SignatureSize + notesBytes)
	for i, parts := range partsSent(builders, int(n.Head.Builder), int(n.Height()), block) {
		builder, in := c.hosts[c.builder(i)], votes
		if i != int(n.Head.Builder) {
			in += block
		}
		c.post(builder.actor, 0, func() { builder.gossip(decided, in, votes+parts) })
	}
}

// partsSent returns the bytes of a block that each builder sends. The engine's bearers are the proposer's nearer half. Here they are the half that follow it.
func partsSent(builders, proposer, height, block int) []int {
	sent, peers, parts := make([]int, builders), builders-1, (block+partBytes-1)/partBytes
	if parts*peers <= directParts || peers == 0 {
		sent[proposer] = peers * block
		return sent
	}
	sent[proposer] = block
	near := (peers + 1) / 2
	for part := range parts {
		bearer := proposer + 1 + (height*parts+part)%near
		sent[bearer%builders] += (peers - 1) * min(partBytes, block-part*partBytes)
	}
	return sent
}

// gossip has those bytes take their time on a shared machine's lines, and its kernel's CPU. The block does not wait for them.
func (h *host) gossip(decided, in, out int) {
	if h.process == nil {
		return
	}
	h.usage.Chain.Decided += int64(decided)
	h.usage.Chain.In += int64(in)
	h.usage.Chain.Out += int64(out)
	if h.machine.rental != nil {
		h.uplink.carry(out, nothing)
		h.downlink.run(float64(in), func() { h.downlink.idleSince = h.now })
		h.chargeRented(kernelByte * float64(in+out))
	}
}
