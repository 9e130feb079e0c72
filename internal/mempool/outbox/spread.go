package outbox

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A link that comes up within lastWelcome of the next tick waits for it. Were this
// process held up for a moment, this tick's proof would leave in that one.
const lastWelcome set.Ticks = 0.25

// FoldTime leaves a proof time to cross a link before the relay's peers tick, half a tick later. In lockstep they tick a whole one later.
func FoldTime(g *genesis.Genesis) time.Duration {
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
func (o *Outbox) inputShares() (leastPeers, mostParts int) {
	const fewParts = 8
	inputs, atBest := o.mesh.InputBudget()-1, o.mesh.Folder().BudgetAtBest()-1
	return min(fewPeers, atBest/2), max(inputs-min(o.Inputs(), inputs/2), min(fewParts, atBest/2))
}

// mostParts is how many parts the relay's own segment may have.
func (o *Outbox) mostParts() int {
	_, parts := o.inputShares()
	return parts
}

// foldAndOffer starts this tick's fold, with own if that is not nil. It offers the
// result at once, so that peers pull its bodies while it is being proven.
func (o *Outbox) foldAndOffer(own *proof.Own) {
	var segment *set.Segment
	inputs := o.mesh.InputBudget() - 1
	if own != nil {
		segment, inputs = own.Segment, inputs-len(own.Parts)
		o.ledger.Carry(segment)
		o.mesh.Pool().Row(segment.Name().Row()).Prove(segment)
		o.Proven(segment)
	}
	if inputs = o.peersToFold(inputs); o.prefold.planned && o.mesh.Folder().Prefolding() {
		inputs = min(inputs, 1) // if the prefold is late
	}
	next, _ := o.mesh.Fold(fold.Plan{Own: own, Usual: inputs, Most: inputs, First: o.feedsElsewhere, Rewrites: o.rewrites(), Metered: o.mindsCrowding()})
	o.judgeQuiet(segment)
	o.publisher.Publish(next(), segment, o.offerees(segment))
	o.exportColumns()
}

// rewrites has a fold change no more rows than one offer can describe, so no peer falls behind the relay's offers.
func (o *Outbox) rewrites() func(set.RowID) bool {
	var ours set.Bitmap
	ours.Add(o.seat.Origin)
	return o.mesh.Folder().Ration(wire.SetBudget(o.cfg.Genesis)*5/8, ours, func(_ *pool.Row, added, dropped set.Bitmap) int {
		return wire.ChangeBytes + wire.RowBytes(added, dropped)
	})
}

// Folded sends the proof of the fold that has just ended.
func (o *Outbox) Folded() {
	o.publisher.Prove(o.mesh.Steady(), o.mesh.Aggregate().Proof, o.mesh.Peers().Linked())
	o.pace()
	o.exportColumns()
	o.noteFolded()
	o.delays.measure(o.mesh.Folder().Stretch(o.delays.lateBy))
	o.segmentFolded()
}

// pace sends the proofs whose turns on a thin line have come.
func (o *Outbox) pace() {
	if next, more := o.publisher.Pace(o.mesh.Steady()); more {
		o.mesh.WakeBy(next)
	}
}

type columnExported struct {
	column    publish.Column
	aggregate proof.Aggregate
}

// exportColumns proves the relay's own segments apart, for a builder that this tick's proof would not bring them to.
func (o *Outbox) exportColumns() {
	const covers = 2 // the checkpoint's, and a peer's that has brought more back
	for _, column := range o.publisher.Columns(o.mesh.Peers().Linked()) {
		if e, _ := o.mesh.Folder().Extract(column.Cells, nil, covers, column.Bytes); len(e.Segments) > 0 {
			o.mesh.Emit(e.Task(core.LaneTick, o.mesh.Time(), func(a proof.Aggregate) core.Event { return columnExported{column, a} }))
		}
	}
}

// Heard acts on a peer's beat.
func (o *Outbox) Heard(p *peers.Peer) {
	o.publisher.Heard(p, !o.due && o.mesh.UntilTick() > o.cfg.Genesis.Tick().Of(lastWelcome))
	if !p.IsRelay() {
		o.exportColumns()
	}
}

// Pull answers a peer's pull.
func (o *Outbox) Pull(p *peers.Peer, pull *wire.Pull) { o.publisher.Pull(o.mesh.Steady(), p, pull) }

// Vacated is for a cell that may come back with another segment.
func (o *Outbox) Vacated(name set.Name) { o.publisher.Vacated(name) }

// Unlinked forgets what a peer was told on a link that has ended.
func (o *Outbox) Unlinked(p *peers.Peer) { o.publisher.Unlinked(p) }
