package publish

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A relay's own segments never wait for the rest of its set. A large one takes some ticks to describe
// on a new link, or to fold after a restart. Meanwhile a builder gets an export of the relay's column instead.

// untold lists the relay's own live cells that have not been proven on a link.
func (p *Publisher) untold(o *outlet) []wire.Cells {
	return slices.DeleteFunc(p.pool.Column(p.seat), func(c wire.Cells) bool { return slices.Contains(o.told, c.Tick) })
}

// chooseProof decides what this tick's one proof to a builder is of.
func (p *Publisher) chooseProof(o *outlet, offered set.Set) {
	o.told = slices.DeleteFunc(o.told, func(t set.Tick) bool { return !p.pool.Current(set.RowID{Tick: t}) })
	untold := p.untold(o)
	o.owedColumn = slices.ContainsFunc(untold, func(c wire.Cells) bool { return !o.owedProof || offered.Segment(c.Cell(p.seat.Origin)) == nil })
	if o.owedColumn = o.owedColumn || p.overtaking(o, untold) != nil; o.owedColumn {
		o.owedProof = false
		return
	}
	for _, cells := range untold {
		o.told = append(o.told, cells.Tick)
	}
}

// Column is some of the relay's own cells, which a builder is owed in one tick.
type Column struct {
	Cells []wire.Cells
	Bytes int // at which its export is full
	to    *peers.Peer
	link  *peers.Link
	round uint64
}

// Columns returns those that are to be proven now, each once. There are none while the tick's fold runs.
func (p *Publisher) Columns(among []*peers.Peer) (owed []Column) {
	for _, peer := range among {
		if o := p.outlets[peer]; o != nil && o.owedColumn && o.round == p.round && p.current.Proof != nil {
			cells, bytes := p.untold(o), wire.AnswerBytes(p.g)
			if first := p.overtaking(o, cells); first != nil {
				cells, bytes, o.overtook = first, wire.MaxExportBytes(p.g), true
			}
			o.owedColumn, owed = false, append(owed, Column{cells, bytes, peer, peer.Link, p.round})
		}
	}
	return owed
}

// Export sends a column with its proof, unless its tick or its link is over.
func (p *Publisher) Export(c Column, a proof.Aggregate) {
	if c.round != p.round || c.to.Link != c.link {
		return
	}
	c.to.Send(&wire.Export{Cutoff: a.Cutoff, Set: a.Set})
	c.to.Send(&wire.Proof{Proof: a.Proof})
	o := p.outlet(c.to)
	for _, r := range a.Set.Rows() {
		o.told = append(o.told, r.Tick())
	}
}
