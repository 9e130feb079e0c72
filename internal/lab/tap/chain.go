package tap

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// DecidedBytes is one copy of a notice's proposal, and of the signatures of every builder's two votes for it.
func DecidedBytes(g *genesis.Genesis, n *chain.Notice) int {
	return chain.HeadBytes + g.ProofSizes().Mean() + len(n.Settlement.Bytes()) + 2*len(g.Builders)*genesis.SignatureSize
}
