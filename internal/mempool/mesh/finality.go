package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Chain is what the node has verified of the chain.
func (m *Mesh) Chain() boundary.Chain { return m.finality }

// side is the mesh as finality sees it.
type side struct{ *Mesh }

func (m side) Committed(n *chain.Notice) {
	m.anchor(n.Head)
	m.settle(n)
}

func (m side) Reseat() { m.reseat() }

func (m side) Convict(peer genesis.Node, offence error) { m.peers.Convict(peer, offence) }

func (m side) TryBuilders(each set.Ticks) { m.peers.Try(each) }

func (m side) PassOver(builder genesis.Node) { m.peers.PassOver(builder) }

func (m side) TimeAt(steady time.Duration) item.Time { return m.clock.At(steady) }

func (m side) ClockTrusted() bool { return m.clock.Trusted() }

// TellsExpiry waits for a first notice, since nothing else shows whether the time has leapt.
func (m side) TellsExpiry() bool {
	awaitsNotice := m.Chain().Tip() == nil && m.Ticks() < DenialsWait &&
		slices.ContainsFunc(m.Peers().Linked(), func(p *peers.Peer) bool { return p.Beat != nil && p.Beat.Height > 0 })
	return m.Clock().Trusted() && !m.Leapt() && !awaitsNotice
}
