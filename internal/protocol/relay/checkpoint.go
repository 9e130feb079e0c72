package relay

import (
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// checkpointTicks bounds the log, and the proving after a restart, at a few
	// seconds of items. A slow prover checkpoints less often: at most one part in checkpointShare of its time.
	checkpointTicks = 6
	checkpointShare = 20
	// A log of under shortLog items is proven again in one fold, and may wait twice as long.
	shortLog = 32
)

// checkpoints is the state of the relay's disk, beyond its log.
type checkpoints struct {
	saved   core.Checkpoint
	saving  *core.Checkpoint
	savedAt uint64
}

type columnProven struct{ proof proof.Proof }

// checkpoint saves the relay's own column under one proof, if that is due and
// would let the log shrink or a story stand.
func (r *Relay) checkpoint() {
	period := max(checkpointTicks, uint64(checkpointShare*r.mesh.FoldTime(2)/r.cfg.Genesis.Tick().Length()))
	if r.nextSeq-r.saved.Through <= shortLog {
		period *= 2
	}
	if r.recovering != nil || r.saving != nil || r.mesh.Ticks()-r.savedAt < period {
		return
	}
	column, grown := r.column()
	next := core.Checkpoint{Column: r.saved.Column, Through: r.foldedThrough()}
	if len(column.Rows()) == 0 {
		next.Column = proof.Aggregate{}
	}
	emptied := len(next.Column.Set.Rows()) < len(r.saved.Column.Set.Rows())
	if !grown && !emptied && next.Through == r.saved.Through && !r.stories.changed() {
		return
	}
	next.Stories = r.stories.beginSave()
	r.saving, r.savedAt = &next, r.mesh.Ticks()
	if !grown {
		r.mesh.Emit(next)
		return
	}
	next.Column = proof.Aggregate{Set: column, Cutoff: r.mesh.Aggregate().Cutoff}
	witness := proof.Fold{Inputs: []proof.Input{r.mesh.Aggregate().Input()}, Output: column, Cutoff: next.Column.Cutoff}
	if last := r.saved.Column; last.Proof != nil { // its rows are whole, so only the new ones need opening
		witness.Inputs = append(witness.Inputs, last.Input())
	}
	r.mesh.Emit(core.Required(core.LaneSpare, func(system proof.System) (core.Event, error) {
		p, err := system.Fold(witness)
		return columnProven{p}, err
	}))
}

// column returns the relay's own segments that are in its aggregate, or live in
// the last checkpoint, and whether any of them is not in that checkpoint.
func (r *Relay) column() (column set.Set, grown bool) {
	var segments []*set.Segment
	for s := range r.saved.Column.Set.Segments() {
		if r.mesh.Live(s.Name()) != nil {
			segments = append(segments, s)
		}
	}
	for _, row := range r.mesh.Aggregate().Set.Rows() {
		if s := row.Segment(r.seat.Origin); s != nil && s.Term() == r.cfg.Term && r.mesh.Live(s.Name()) != nil && r.saved.Column.Set.Segment(s.Name()) == nil {
			segments, grown = append(segments, s), true
		}
	}
	column, _ = set.Of(segments...) // they come from sets, so their origins are in range
	return column, grown
}

// foldedThrough is the highest Seq up to which every logged item has been in an aggregate.
func (r *Relay) foldedThrough() uint64 {
	first := r.nextSeq
	for seq := range r.unfolded {
		first = min(first, seq)
	}
	return first - 1
}

func (r *Relay) columnProven(e columnProven) {
	r.saving.Column.Proof = e.proof
	r.mesh.Emit(*r.saving)
}

func (r *Relay) checkpointed(e core.Checkpointed) {
	r.stories.endSave(r.saving.Stories, e.Err == nil)
	if e.Err == nil {
		r.saved = core.Checkpoint{Column: r.saving.Column, Through: r.saving.Through}
	}
	r.saving = nil
}
