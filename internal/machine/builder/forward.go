package builder

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A link has one proof a tick, so a feed that misses the cut would wait a whole tick for the next export. But builders' cuts are
// spread over the tick. So the builder holds back one copy of its export, for a near builder whose own cut is soon to come.
// It adds the latecomers to that copy, and the other builder forwards them in its export.
//
// Invariant: one copy is held at most, and until latestHold at most. The next export has the latecomers too, so a forwarder that fails costs nothing more.
const (
	// A copy is held until between these times after the builder's last slot.
	soonestHold, latestHold set.Ticks = 0.25, 0.5
	// handover is the time to add the latecomers to the copy, and for the forwarder to check it.
	handover set.Ticks = 0.04
)

// heldCopy is the copy of an export that waits for latecomers.
type heldCopy struct {
	to     *peers.Peer // or nil
	export proof.Aggregate
	until  time.Duration
}

// holdForLatecomers returns those of some builders that are sent an export at once.
func (b *Builder) holdForLatecomers(export proof.Aggregate, to []*peers.Peer) []*peers.Peer {
	held := &b.exchange.held
	if !b.schedule.aligned || held.to != nil || b.relief.shed > 0 || !b.exporter.Missing() && b.exporter.Latecomers().Inputs == nil {
		return to
	}
	tick, now := b.cfg.Genesis.Tick(), b.mesh.Steady()
	_, closes := overlay.Aligned(b.cfg.Genesis, b.cfg.Self)
	for _, p := range to {
		_, theirs := overlay.Aligned(b.cfg.Genesis, p.Node)
		hold := (theirs-closes+tick.Length())%tick.Length() - oneWay(p) - tick.Of(handover)
		until := b.exporter.LastSlot() + hold
		suits := p.Live() && p.Beat.Aligns && !p.Beat.Shedding && tick.Of(soonestHold) <= hold && hold <= tick.Of(latestHold) && now < until
		if suits && (held.to == nil || oneWay(p) < oneWay(held.to)) {
			*held = heldCopy{p, export, until}
		}
	}
	if held.to != nil {
		b.exchange.partner(held.to).proving = true
	}
	return slices.DeleteFunc(to, func(p *peers.Peer) bool { return p == held.to })
}

// releaseHeldCopy sends the copy once no feed is missing, or else just in time for the forwarder's cut.
func (b *Builder) releaseHeldCopy() {
	held := b.exchange.held
	if held.to == nil {
		return
	}
	if b.exporter.Missing() && b.mesh.Steady() < held.until {
		b.mesh.WakeBy(held.until)
		return
	}
	b.exchange.held = heldCopy{}
	to, late := []*peers.Peer{held.to}, b.exporter.Latecomers()
	if late.Inputs == nil {
		b.exchange.send(to, held.export)
		return
	}
	var cells []wire.Cells
	segments, _ := set.Of(late.Segments...) // they are live, so their origins are in range
	for _, r := range segments.Rows() {
		cells = append(cells, wire.Cells{RowID: r.ID(), Origins: r.Origins()})
	}
	b.mesh.Emit(late.Join(fold.All(held.export)).Task(core.LaneSpare, b.mesh.Time(), func(a proof.Aggregate) core.Event { return patched{to, a, cells} }))
}

// forward puts in this builder's export the latecomers that another has handed on, unless they have been in some export.
func (b *Builder) forward(from genesis.Node, exported proof.Aggregate, late []wire.Cells) {
	if !b.schedule.aligned || !b.exporting() || b.relief.shed > 0 {
		return
	}
	var segments []*set.Segment
	for _, cells := range late {
		if !b.mesh.Pool().Fresh(cells.RowID) {
			continue
		}
		for _, s := range exported.Set.Row(cells.RowID).Pick(cells.Origins.Minus(b.shards[cells.Shard].passedOn[cells.Tick])) {
			if b.isLive(s) {
				segments = append(segments, b.mesh.Live(s.Name()))
			}
		}
	}
	b.exporter.Forward(&fold.Whole{Aggregate: exported, From: from}, segments)
}
