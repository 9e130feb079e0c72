package relay

import (
	"cmp"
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
func (r *Relay) freshName() (set.Name, bool) {
	row, used := r.mesh.Row(), max(r.lastName, r.startRow()+restartGap)
	name := set.Name{Tick: max(row, used+1), Shard: r.seat.Shard, Origin: r.seat.Origin}
	timely := r.mesh.Clock().Confirmed() || r.termIsOver() // a removed relay has no peer to confirm its clock, and no batch takes its names
	return name, timely && used <= row && !r.spanned(name.Tick) && !r.behindTheChain()
}

func (r *Relay) startRow() set.Tick { return r.cfg.Genesis.Tick().At(r.mesh.Clock().At(r.startedAt)) }

// spanned reports whether another run of the clock may have used a tick. If that was an earlier life
// which was ahead of this one, it may have gone on until its next checkpoint was due.
func (r *Relay) spanned(t set.Tick) bool {
	return slices.ContainsFunc(r.pastRuns, func(s core.Span) bool { return s.First <= t && t <= s.Last }) ||
		slices.ContainsFunc(r.earlier, func(s core.Span) bool {
			return s.Last > r.startRow()+restartGap && s.First <= t && t <= s.Last+set.Tick(2*r.checkpointPeriod())
		})
}

// behindTheChain reports whether the chain's cleared time is ahead of the relay's clock. One of them is wrong.
// Names up to that time may have been used, and no item that expires by then can be included.
func (r *Relay) behindTheChain() bool {
	tip := r.mesh.Follower().Tip()
	return tip != nil && r.mesh.TooEarlyFor(tip.Head.Cleared())
}

// namesRunOut reports whether an item that is accepted now might find no name for its segment.
func (r *Relay) namesRunOut() bool {
	row := r.mesh.Row()
	return r.mesh.Ticks() <= restartGap || r.lastName > row+1 || r.spanned(row+1) || r.spanned(row+2)
}

func (r *Relay) useName(t set.Tick) {
	r.thisRun = core.Span{First: cmp.Or(r.thisRun.First, t), Last: t}
}

// endRunOfNames is for when the clock has been set.
func (r *Relay) endRunOfNames() {
	r.pastRuns = joinSpans(r.pastRuns, []core.Span{r.thisRun, {First: r.lastName, Last: r.lastName}})
	r.thisRun, r.lastName = core.Span{}, 0
	for _, cells := range r.mesh.Pool().Column(r.seat) {
		r.lastName = cells.Tick
	}
}

// usedNames is for a checkpoint.
func (r *Relay) usedNames() []core.Span {
	return joinSpans(r.earlier, r.pastRuns, []core.Span{r.thisRun})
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
