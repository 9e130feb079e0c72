package byzantine

import (
	"math/rand/v2"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet/comettest"
)

// Counterfeit returns the tip's notice as if it were of another height, past or future. It has either
// the true commit, or this builder's vote alone. As an amendment it removes every other builder,
// and only its certificate is returned.
func (b *Builder) Counterfeit(height uint64, amendment bool) []byte {
	tip, _, _ := b.blocks()
	if tip == nil {
		return nil
	}
	block := &chain.Block{Head: tip.Head, Settlement: tip.Settlement}
	block.Head.Height, block.Head.Time = height, block.Head.Time+1
	if amendment || rand.IntN(2) == 0 {
		block.Head.Roster, block.Head.Grants = block.Head.Roster+1, b.removals()
	} else { // whoever believes that it has missed an amendment asks for that
		block.Head.Roster += rand.Uint32N(2)
	}
	notice := chain.NewNotice(block, tip.Commit)
	if rand.IntN(4) > 0 {
		notice = comettest.Builders{Network: b.Genesis.Network(), Keys: []genesis.Key{b.Key}}.Sign(block)
	}
	if amendment {
		return notice.Certificate()
	}
	return notice.Bytes()
}

func (b *Builder) removals() string {
	var grants []roster.Grant
	for seat := len(b.Genesis.Relays); seat < b.Genesis.Nodes(); seat++ {
		if seat != b.Self {
			grants = append(grants, roster.Grant{Change: roster.Change{Node: seat}, ByBuilders: true})
		}
	}
	return roster.EncodeGrants(grants)
}
