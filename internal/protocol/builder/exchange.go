package builder

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/backfill"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/export"
	"github.com/tidewater-chain/tidewater/internal/protocol/fold"
	"github.com/tidewater-chain/tidewater/internal/protocol/mesh"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Each other builder is sent one proof a tick. That is the export, or a patch if it has asked
// for something: the export and what it wants, proven for it alone. So asking costs others nothing but a share of the prover.
const (
	// A builder's patches may have patchInputs in a tick, and it may save up to savedInputs.
	// The least patch has two, the export and the aggregate.
	patchInputs, savedInputs = 3, 18
	// columnEvery is how often a feed may have its column back: no sooner than it could have restarted and be ready again.
	columnEvery set.Ticks = 20
)

// exchange is a builder's proofs for the others.
type exchange struct {
	patching time.Duration // the price of the patches begun, less the time that past ticks had for them
}

// partner is a peer, in the exchange. Its limits outlive its links.
type partner struct {
	nextProof time.Duration // when it may be sent one
	proving   bool          // a patch for it
	patchedAt time.Duration
	spent     int // inputs

	vouched  int            // a builder's beats in this tick whose vouchers were taken
	vouchers []wire.Voucher // for a feed's next beat
}

func (b *Builder) partner(p *peers.Peer) *partner {
	if b.partners[p] == nil {
		b.partners[p] = new(partner)
	}
	return b.partners[p]
}

// exports reports whether builders make exports, to judge by this one.
func (b *Builder) exports() bool {
	return !b.cfg.NoExports && export.Pays(b.cfg.Genesis, b.cfg.Profile, len(b.feeds), b.cfg.Cores)
}

// exporting reports whether this one does now.
func (b *Builder) exporting() bool { return b.shed == 0 && b.exports() }

// tickExchange reports whether the last export has run into this tick.
func (b *Builder) tickExchange() (overran bool) {
	b.patching = max(0, b.patching-b.patchTime())
	for _, p := range b.partners {
		p.spent, p.vouched = max(0, p.spent-patchInputs), 0
	}
	return !b.exporter.Tick()
}

// patchTime is how much proving a builder may give to patches in a tick: half of its cores less its own fold, no more
// than one beside exports, and far less when it is short of time. With no bound, patches make builders late, and those ask for more.
func (b *Builder) patchTime() time.Duration {
	tick, cores := b.cfg.Genesis.Tick(), set.Ticks(b.cfg.Cores)/2
	if b.exports() {
		cores = min(cores, 1)
	}
	return max(tick.Of(cores)-b.mesh.Folder().Price(len(b.shards)+1), tick.Of(0.25)) >> (2 * b.shed)
}

func (b role) Exported(a proof.Aggregate, madeFrom []fold.Claim) {
	if a.Proof != nil {
		b.mesh.Folder().Supersede(&fold.Whole{Aggregate: a, From: b.cfg.Self}, madeFrom)
		b.noteExported(a.Set, b.feeds)
	}
	b.serve(a, b.builders((*peers.Peer).Heard))
}

func (b *Builder) ask() {
	b.backfill.Ask(b.builders((*peers.Peer).Live), backfill.Pace{Exports: b.exports(), Patient: b.shed > 0})
}

// serveWants doesn't wait for an export where there will be none.
func (b *Builder) serveWants(of ...*peers.Peer) {
	if !b.exporting() {
		b.serve(proof.Aggregate{}, of)
	}
}

// serve sends some builders their proofs. Those that have gone longest without a patch have the prover first.
func (b *Builder) serve(export proof.Aggregate, due []*peers.Peer) {
	due = slices.DeleteFunc(due, func(p *peers.Peer) bool { return b.partner(p).proving || b.mesh.Steady() < b.partner(p).nextProof })
	slices.SortStableFunc(due, func(p, q *peers.Peer) int { return cmp.Compare(b.partner(p).patchedAt, b.partner(q).patchedAt) })
	var patches []*patch
	var plain []*peers.Peer
	for _, p := range due {
		wanted := b.wanted(p, export.Set)
		if i := slices.IndexFunc(patches, func(other *patch) bool { return slices.EqualFunc(other.wanted, wanted, sameCells) }); i >= 0 {
			patches[i].to = append(patches[i].to, p)
		} else if e := b.plan(p, wanted, export); len(e.Segments) > 0 {
			patches = append(patches, &patch{e, wanted, []*peers.Peer{p}})
		} else {
			plain = append(plain, p)
		}
	}
	if export.Proof != nil {
		b.send(plain, export)
	}
	for _, patch := range patches {
		b.prove(patch.Extract, patch.to...)
	}
}

// patch is for the builders that want the very same.
type patch struct {
	fold.Extract
	wanted []wire.Cells
	to     []*peers.Peer
}

func sameCells(a, b wire.Cells) bool { return a.RowID == b.RowID && a.Origins.Equal(b.Origins) }

// wanted lists what a builder is waiting for beyond an export, if it may have a patch. One that must wait costs nothing meanwhile.
func (b *Builder) wanted(p *peers.Peer, export set.Set) []wire.Cells {
	if b.patching >= b.patchTime() || savedInputs-b.partner(p).spent < patchInputs {
		return nil
	}
	wanted := b.backfill.Wanted(p)
	for i, cells := range wanted {
		wanted[i].Origins = cells.Origins.Minus(export.Row(cells.RowID).Origins())
	}
	return slices.DeleteFunc(wanted, func(cells wire.Cells) bool { return cells.Origins == nil })
}

// plan returns a builder's patch, and charges it for that, if it wants anything.
func (b *Builder) plan(p *peers.Peer, wanted []wire.Cells, export proof.Aggregate) fold.Extract {
	g, folder := b.cfg.Genesis, b.mesh.Folder()
	most := min(savedInputs-b.partner(p).spent, folder.Within(g.Tick().Of(0.25)))
	if len(wanted) == 0 {
		return fold.Extract{}
	}
	weight := wire.MaxExportBytes
	for s := range export.Set.Segments() {
		weight -= wire.Weight(s)
	}
	e, leftOut := folder.Extract(wanted, b.mesh.Claims(), most-2, min(weight, backfill.PatchAnswers*wire.AnswerBytes(g)))
	if b.pressing = b.pressing || leftOut; len(e.Segments) > 0 && export.Proof != nil {
		e = e.Join(fold.All(export))
	}
	b.charge(p, e)
	return e
}

func (b *Builder) charge(p *peers.Peer, e fold.Extract) {
	if to := b.partner(p); len(e.Segments) > 0 {
		to.patchedAt, to.spent = b.mesh.Steady(), to.spent+len(e.Inputs)
		b.patching += b.mesh.Folder().Price(len(e.Inputs))
	}
}

type patched struct {
	to        []*peers.Peer
	aggregate proof.Aggregate
}

func (b *Builder) prove(e fold.Extract, to ...*peers.Peer) {
	for _, p := range to {
		b.partner(p).proving = true
	}
	b.mesh.Emit(e.Task(core.LaneSpare, b.mesh.Time(), func(a proof.Aggregate) core.Event { return patched{to, a} }))
}

// send keeps each peer's proofs a tick apart on average, and never less than half of one.
func (b *Builder) send(to []*peers.Peer, a proof.Aggregate) {
	tick, export, proof := b.cfg.Genesis.Tick().Length(), &wire.Export{Cutoff: a.Cutoff, Set: a.Set}, &wire.Proof{Proof: a.Proof}
	for _, p := range to {
		partner := b.partner(p)
		if partner.proving = false; p.Heard() {
			partner.nextProof = max(partner.nextProof, b.mesh.Steady()-tick/2) + tick
			p.Send(export)
			p.Send(proof)
			b.backfill.Sent(p, a.Set)
		}
	}
}

// Receive takes the exchange's messages, and leaves the exports that may be sent to the mesh.
func (b role) Receive(p *peers.Peer, message wire.Message) (bool, error) {
	switch message := message.(type) {
	case *wire.Export:
		if p.IsRelay() {
			offence := mesh.CheckColumn(b.cfg.Genesis.Seat(p.Node), message.Set)
			return offence != nil, offence
		}
	case *wire.Have:
		if !p.IsRelay() {
			if overdue := b.backfill.Have(p, message); overdue && !b.exports() { // with exports, asking waits for the next one anyway
				b.ask()
			}
			return true, nil
		}
	case *wire.Want:
		if p.IsRelay() {
			b.returnColumn(p)
		} else {
			b.backfill.Want(p, message)
			b.serveWants(p)
		}
		return true, nil
	}
	return false, nil
}

// returnColumn gives a feed that has lost its disk its own segments back. Its peers would, unless they are all hostile.
func (b *Builder) returnColumn(p *peers.Peer) {
	to, g := b.partner(p), b.cfg.Genesis
	if to.proving || b.mesh.Steady() < to.nextProof || b.patching >= b.patchTime() {
		return
	}
	to.nextProof = b.mesh.Steady() + g.Tick().Of(columnEvery)
	if e, _ := b.mesh.Folder().Extract(b.mesh.Pool().Column(g.Seat(p.Node)), b.mesh.Claims(), patchInputs, wire.MaxExportBytes); len(e.Segments) > 0 {
		b.charge(p, e)
		b.prove(e, p)
	}
}
