package outbox

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// restartGap is the ticks that a starting relay leaves unnamed. Its last life
	// may have named one tick ahead, by a clock that peers held to within another.
	restartGap = 2
	// maxSpans bounds the spans of names that are remembered. Beyond that, the nearest two are taken for one.
	maxSpans = 16
)

// names is the ticks by which the relay has named segments. Two segments of one name would show it up as a cheat.
//
// Invariant: a name that was signed is never used again, wherever the clock is set. Names rise while the
// clock runs, so each run of it has used one span. A span that lies ahead stops the relay only while the time is in it.
type names struct {
	lastName set.Tick    // the latest of its segments that it knows of, but for those ahead of its clock
	thisRun  core.Span   // that it has named since the clock was last set; zeros if none
	pastRuns []core.Span // of this life
	earlier  []core.Span // of earlier lives, as of their last checkpoints
}

// freshName returns a name for this tick's segment that no life of the relay has used, if there is one.
// Peers may be too far away to confirm the clock, and the log's items must go all the same. Their row is then one that has surely begun, and surely after the start.
func (o *Outbox) freshName() (set.Name, bool) {
	margin, known := o.mesh.Clock().Margin()
	doubt := set.Tick(math.Ceil(margin.Seconds() / o.cfg.Genesis.Tick().Length().Seconds()))
	row, used := o.mesh.Row()-doubt, max(o.lastName, o.startRow()+doubt+restartGap)
	name := set.Name{Tick: max(row, used+1), Shard: o.seat.Shard, Origin: o.seat.Origin}
	timely := known || o.mesh.TermIsOver() // a removed relay has no peer to confirm its clock, and its segments take no names
	return name, timely && used <= row && !o.spanned(name.Tick) && !o.owner.BehindTheChain()
}

func (o *Outbox) startRow() set.Tick {
	return o.cfg.Genesis.Tick().At(o.mesh.Clock().At(o.owner.StartedAt()))
}

// spanned reports whether another run of the clock may have used a tick. If that was an earlier life
// which was ahead of this one, it may have gone on until its next checkpoint was due.
func (o *Outbox) spanned(t set.Tick) bool {
	return slices.ContainsFunc(o.pastRuns, func(s core.Span) bool { return s.First <= t && t <= s.Last }) ||
		slices.ContainsFunc(o.earlier, func(s core.Span) bool {
			return s.Last > o.startRow()+restartGap && s.First <= t && t <= s.Last+set.Tick(2*o.owner.CheckpointPeriod())
		})
}

// NamesRunOut reports whether an item that is accepted now might find no name for its segment.
func (o *Outbox) NamesRunOut() bool {
	row := o.mesh.Row()
	return o.mesh.Ticks() <= restartGap || o.lastName > row+1 || o.spanned(row+1) || o.spanned(row+2)
}

func (o *Outbox) useName(t set.Tick) {
	o.thisRun = core.Span{First: cmp.Or(o.thisRun.First, t), Last: t}
}

// ClockSet is for when the clock has been set.
func (o *Outbox) ClockSet() {
	o.pastRuns = joinSpans(o.pastRuns, []core.Span{o.thisRun, {First: o.lastName, Last: o.lastName}})
	o.thisRun, o.lastName = core.Span{}, 0
	for _, cells := range o.mesh.Pool().Column(o.seat) {
		o.lastName = cells.Tick
	}
}

// UsedNames is for a checkpoint.
func (o *Outbox) UsedNames() []core.Span {
	return joinSpans(o.earlier, o.pastRuns, []core.Span{o.thisRun})
}

// joinSpans returns at most maxSpans, in order, that have every tick of some.
func joinSpans(lists ...[]core.Span) []core.Span {
	spans := slices.DeleteFunc(slices.Concat(lists...), func(s core.Span) bool { return s == core.Span{} })
	slices.SortFunc(spans, func(a, b core.Span) int { return cmp.Compare(a.First, b.First) })
	for len(spans) > 1 {
		gap, nearest := func(i int) set.Tick { return spans[i+1].First - spans[i].Last }, 0
		for i := range len(spans) - 1 {
			if gap(i) < gap(nearest) {
				nearest = i
			}
		}
		if gap(nearest) > 1 && len(spans) <= maxSpans {
			break
		}
		spans[nearest].Last = max(spans[nearest].Last, spans[nearest+1].Last)
		spans = slices.Delete(spans, nearest+1, nearest+2)
	}
	return spans
}
