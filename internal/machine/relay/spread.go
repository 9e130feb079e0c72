package relay

import (
	"errors"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A link that comes up within lastWelcome of the next tick waits for it. Were this
// process held up for a moment, this tick's proof would leave in that one.
const lastWelcome set.Ticks = 0.25

// A machine on which folds take crowdedAt times their price has more to do than cores to do it. Its relays then fold
// fewer peers, though each could still fit them in: the first to miss its ticks would be the one with most items.
const crowdedAt = 2.5

// foldTime leaves a proof time to cross a link before the relay's peers tick, half a tick later. In lockstep they tick a whole one later.
func foldTime(g *genesis.Genesis) time.Duration {
	switch {
	case g.FoldMs > 0:
		return time.Duration(g.FoldMs) * time.Millisecond
	case g.Lockstep:
		return g.Tick().Of(0.8)
	}
	return g.Tick().Of(0.4)
}

// inputShares splits the inputs of a fold, beside the last aggregate, between peers' proofs and the relay's
// own parts. The peers' come first, for up to half of the time. A machine that is merely busy keeps a
// few of each whatever the time: leaving a peer out saves work, but parts that are left out must be bundled, which adds some.
func (r *Relay) inputShares() (leastPeers, mostParts int) {
	const fewPeers, fewParts = 2, 8
	inputs, atBest := r.mesh.InputBudget()-1, r.mesh.Folder().BudgetAtBest()-1
	return min(fewPeers, atBest/2), max(inputs-min(r.cfg.Genesis.Inputs(), inputs/2), min(fewParts, atBest/2))
}

// mostParts is how many parts the relay's own segment may have.
func (r *Relay) mostParts() int {
	_, parts := r.inputShares()
	return parts
}

// foldAndOffer starts this tick's fold, with own if that is not nil. It offers the
// result at once, so that peers pull its bodies while it is being proven.
func (r *Relay) foldAndOffer(own *proof.Own) {
	var segment *set.Segment
	leastPeers, _ := r.inputShares()
	inputs := r.mesh.InputBudget() - 1
	if own != nil {
		segment, inputs = own.Segment, inputs-len(own.Parts)
		r.ledger.Carry(segment)
		r.mesh.Pool().Row(segment.Name().Row()).Prove(segment)
		role{r}.Proven(nil, []*set.Segment{segment})
	}
	// It changes no more rows than one offer can describe, so no peer falls behind its offers.
	var ours set.Bitmap
	ours.Add(r.seat.Origin)
	rewrites := r.mesh.Folder().Ration(wire.SetBudget(r.cfg.Genesis)*5/8, ours, func(_ *pool.Row, added, dropped set.Bitmap) int {
		return wire.ChangeBytes + wire.RowBytes(added, dropped)
	})
	if slowdown := r.mesh.Folder().Slowdown(); slowdown > crowdedAt {
		inputs = min(inputs, int(float64(r.cfg.Genesis.Inputs())*crowdedAt/slowdown))
	}
	inputs = max(inputs, leastPeers)
	next, _ := r.mesh.Fold(fold.Plan{Own: own, Usual: inputs, Most: inputs, Rewrites: rewrites})
	r.publisher.Publish(next(), segment, r.mesh.Peers().Linked())
	r.exportColumns()
}

func (r role) Folded() {
	r.publisher.Prove(r.mesh.Steady(), r.mesh.Aggregate().Proof, r.mesh.Peers().Linked())
	r.pace()
	r.exportColumns()
	r.noteFolded()
	r.segmentFolded()
}

// pace sends the proofs whose turns on a thin line have come.
func (r *Relay) pace() {
	if next, more := r.publisher.Pace(r.mesh.Steady()); more {
		r.mesh.WakeBy(next)
	}
}

type columnExported struct {
	column    publish.Column
	aggregate proof.Aggregate
}

// exportColumns proves the relay's own segments apart, for a builder that this tick's proof would not bring them to.
func (r *Relay) exportColumns() {
	const covers = 2 // the checkpoint's, and a peer's that has brought more back
	for _, column := range r.publisher.Columns(r.mesh.Peers().Linked()) {
		if e, _ := r.mesh.Folder().Extract(column.Cells, nil, covers, wire.AnswerBytes(r.cfg.Genesis)); len(e.Segments) > 0 {
			r.mesh.Emit(e.Task(core.LaneTick, r.mesh.Time(), func(a proof.Aggregate) core.Event { return columnExported{column, a} }))
		}
	}
}

func (r role) Heard(p *peers.Peer) {
	if p.Beat.Report != nil || p.Beat.Hearsay != nil {
		r.ingress.HeedBuilders()
	}
	r.publisher.Heard(p, r.mesh.UntilTick() > r.cfg.Genesis.Tick().Of(lastWelcome))
	if !p.IsRelay() {
		r.exportColumns()
	}
}

func (r role) Receive(p *peers.Peer, message wire.Message) (bool, error) {
	switch message := message.(type) {
	case *wire.Pull:
		r.publisher.Pull(r.mesh.Steady(), p, message)
		return true, nil
	case *wire.Vouchers:
		r.vouchers.take(p, message.List)
		return true, nil
	case *wire.Loan:
		if !p.IsRelay() {
			r.ingress.Borrowed(message)
			return true, nil
		}
	case *wire.Export:
		if p.IsRelay() {
			return true, errors.New("it is not for a link between relays")
		}
		offence := mesh.CheckColumn(r.seat, message.Set)
		return offence != nil, offence
	}
	return false, nil
}

func (role) Imported(genesis.Node, proof.Aggregate) {}

func (r role) Vacated(name set.Name) { r.publisher.Vacated(name) }

func (r role) Unlinked(p *peers.Peer) { r.publisher.Unlinked(p) }
