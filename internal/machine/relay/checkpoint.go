package relay

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/outbox"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// checkpointTicks bounds the log, and the proving after a restart, at a few
	// seconds of items. A slow prover checkpoints less often: at most one part in checkpointShare of its time.
	checkpointTicks = 6
	checkpointShare = 20
	// storyWait bounds the time for which an ending waits to be on the disk, and so final, however long the tick or slow the prover.
	storyWait = 2 * checkpointTicks * set.DefaultTick
)

// checkpoints is the state of the relay's disk, beyond its log.
type checkpoints struct {
	saved   core.Checkpoint
	saving  *core.Checkpoint
	savedAt uint64
	toldAt  uint64 // when the stories were last saved, with or without a new column
}

type columnProven struct{ proof proof.Proof }

func (r *Relay) checkpointPeriod() uint64 {
	return max(checkpointTicks, uint64(checkpointShare*r.mesh.FoldTime(2)/r.cfg.Genesis.Tick().Length()))
}

// checkpoint saves the relay's own column under one proof, if that is due and
// would let the log shrink or a story stand.
func (r *Relay) checkpoint() {
	period := r.checkpointPeriod()
	if r.outbox.NextSeq()-r.saved.Through <= outbox.ShortLog { // a restart would prove it again in one fold
		period *= 2
	}
	if r.recovering != nil || r.saving != nil {
		return
	}
	if r.mesh.Ticks()-r.savedAt < period {
		if r.status.Changed() && r.cfg.Genesis.Tick().Of(set.Ticks(r.mesh.Ticks()-r.toldAt)) >= storyWait {
			r.beginSave(core.Checkpoint{Column: r.saved.Column, Through: r.saved.Through})
			r.saveOldColumn()
		}
		return
	}
	column, grown := r.column()
	next := core.Checkpoint{Column: r.saved.Column, Through: r.outbox.FoldedThrough()}
	if len(column.Rows()) == 0 {
		next.Column = proof.Aggregate{}
	}
	emptied := len(next.Column.Set.Rows()) < len(r.saved.Column.Set.Rows())
	if !grown && !emptied && next.Through == r.saved.Through && !r.status.Changed() && !r.owesLapses() {
		return
	}
	r.beginSave(next)
	if r.savedAt = r.mesh.Ticks(); !grown {
		r.saveOldColumn()
		return
	}
	r.saving.Column = proof.Aggregate{Set: column, Cutoff: r.mesh.Aggregate().Cutoff}
	r.saving.Lapsed = r.lapsesOf(column)
	witness := proof.Fold{Inputs: []proof.Input{r.mesh.Aggregate().Input()}, Output: column, Cutoff: r.saving.Column.Cutoff}
	if last := r.saved.Column; last.Proof != nil { // its rows are whole, so only the new ones need opening
		witness.Inputs = append(witness.Inputs, last.Input())
	}
	for _, a := range r.stranded {
		witness.Inputs = append(witness.Inputs, a.Input())
	}
	r.mesh.Emit(core.Required(core.LaneSpare, func(system proof.System) (core.Event, error) {
		p, err := system.Fold(witness)
		return columnProven{p}, err
	}))
}

func (r *Relay) beginSave(next core.Checkpoint) {
	next.Stories, next.Now = r.status.BeginSave()
	next.Names = r.outbox.UsedNames()
	r.saving, r.toldAt = &next, r.mesh.Ticks()
}

// saveOldColumn ends a save that needs no new proof.
func (r *Relay) saveOldColumn() {
	r.saving.Lapsed = r.lapsesOf(r.saving.Column.Set)
	r.mesh.Emit(*r.saving)
}

// column returns the segments that the relay keeps, of those in the last checkpoint
// and in its aggregates, and whether any of them is not in that checkpoint.
func (r *Relay) column() (column set.Set, grown bool) {
	var segments []*set.Segment
	for s := range r.saved.Column.Set.Segments() {
		if r.keeps(s) {
			segments = append(segments, s)
		}
	}
	saved := len(segments)
	add := func(a proof.Aggregate) (added bool) {
		for s := range r.ownIn(a.Set) {
			if s.Term() == r.cfg.Term && r.saved.Column.Set.Segment(s.Name()) == nil && r.keeps(s) {
				segments, added = append(segments, s), true
			}
		}
		return added
	}
	r.stranded = slices.DeleteFunc(r.stranded, func(a proof.Aggregate) bool { return !add(a) })
	add(r.mesh.Aggregate())
	column, _ = set.Of(segments...) // they come from sets, so their origins are in range
	return column, len(segments) > saved
}

func (r *Relay) columnProven(e columnProven) {
	r.saving.Column.Proof = e.proof
	r.mesh.Emit(*r.saving)
}

func (r *Relay) checkpointed(e core.Checkpointed) {
	r.status.EndSave(r.saving.Stories, e.Err == nil)
	if e.Err == nil {
		r.saved = core.Checkpoint{Column: r.saving.Column, Through: r.saving.Through, Lapsed: r.saving.Lapsed}
	}
	r.saving = nil
}
