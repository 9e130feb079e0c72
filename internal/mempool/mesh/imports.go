package mesh

import (
	"errors"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// CheckColumn is for an export on a link between a relay and a builder, which either way has only that relay's own segments.
func CheckColumn(seat genesis.Seat, exported set.Set) error {
	if rows := exported.Rows(); len(rows) > wire.MaxRows || slices.ContainsFunc(rows, func(r *set.Row) bool {
		return r.ID().Shard != seat.Shard || len(r.Segments()) > 1 || !r.Origins().Has(seat.Origin)
	}) {
		return errors.New("it is not the relay's own column")
	}
	return nil
}

// imported is the outcome of checking an export's proof.
type imported struct {
	claim *fold.Whole
	late  []wire.Cells
	err   error
}

// receiveExport reports whether a message is an export or its proof. Nothing looks into one until that has verified.
func (m *Mesh) receiveExport(p *peers.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Offer:
		p.Export = nil
	case *wire.Export:
		p.Export = message
		return true
	case *wire.Proof:
		if p.Export == nil {
			return false
		}
		m.CheckExport(p.Node, p.Export, message.Proof)
		p.Export = nil
		return true
	}
	return false
}

// CheckExport imports a peer's export, if the proof verifies.
func (m *Mesh) CheckExport(from genesis.Node, export *wire.Export, p proof.Proof) {
	m.checkExport(&fold.Whole{Aggregate: proof.Aggregate{Set: export.Set, Cutoff: export.Cutoff, Proof: p}, From: from}, export.Late)
}

func (m *Mesh) checkExport(c *fold.Whole, late []wire.Cells) {
	m.fetcher.Asked()
	m.Emit(core.Task{Lane: core.LanePeer, Run: func(system proof.System) core.Event {
		return imported{c, late, system.Verify(c.Aggregate.Statement(), c.Aggregate.Proof)}
	}})
}

// imported takes what is new in an export. One that can't be used now is dropped, and its cells come by the other ways.
// A cutoff in the future is true all the same, but covers none of the items that expire before then.
func (m *Mesh) imported(e imported) {
	m.fetcher.Answered(e.err, func() { m.checkExport(e.claim, e.late) })
	switch a := e.claim.Aggregate; {
	case proof.Invalid(e.err):
		m.peers.Convict(e.claim.From, e.err)
	case e.err == nil && a.Cutoff <= m.Time().Add(m.cadence.Length()) && m.folder.Keeps(e.claim):
		m.folder.Recap(e.claim)
		m.Proven(e.claim, m.fetcher.Import(a.Set))
		m.role.Imported(e.claim.From, a, e.late)
		m.folder.Trim(e.claim, m.cfg.Genesis.IsRelay(e.claim.From)) // a builder may yet export any row of a relay's column
	}
}
