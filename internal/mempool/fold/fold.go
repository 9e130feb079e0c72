// Package fold decides what goes into a node's proofs.
//
// Invariant: a live segment is always under a verified proof that the node keeps:
// its own aggregate, or else a cover. So a fold cannot fail on what a peer sent.
// And no cover waits for ever, whatever other peers bring: half of each fold's
// inputs go to the covers that are overdue, to each peer in turn.
//
// A fold is planned to fit its time by how fast recent folds really were, and
// folds never queue.
package fold

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// leastInputs lets any prover make progress: the last aggregate, one peer's, and one part.
const leastInputs = 3

// Folder is a node's own proving.
type Folder struct {
	pool    *pool.Pool
	allowed time.Duration // for a fold of the aggregate

	aggregate  proof.Aggregate
	input      proof.Input // the same, for a fold
	byClaim    map[Claim]*cover
	kept       map[genesis.Node][]*cover // the same, by peer, oldest first
	byRow      map[set.RowID]coveredRow
	numbered   uint64 // covers
	narrowedAt uint64
	turns      turns
	waiting    map[set.RowID]uint64

	ticks   uint64
	folding bool
	pace    pace
	prefold prefold

	// Of the latest fold.
	began, took time.Duration
	inputs      int
}

// Folded is the outcome of a fold of the aggregate. It is for Folder.Folded.
type Folded struct {
	aggregate proof.Aggregate
	input     proof.Input
	worked    time.Duration // see proof.Fold; 0 if the prover was not asked, or did not say
}

// New returns a folder that has proven nothing yet, and plans its folds to take no longer than allowed.
func New(p *pool.Pool, guess proof.Profile, allowed time.Duration) *Folder {
	return &Folder{
		pool: p, allowed: allowed, pace: newPace(guess), turns: turns{},
		byClaim: map[Claim]*cover{}, kept: map[genesis.Node][]*cover{}, byRow: map[set.RowID]coveredRow{},
	}
}

// Aggregate is the node's own latest. Its proof is nil before the first fold.
func (f *Folder) Aggregate() proof.Aggregate { return f.aggregate }

// Folding reports whether a fold is running.
func (f *Folder) Folding() bool { return f.folding }

// Overran reports whether the latest fold has nearly run into the next, and for want of CPU: a slow prover alone
// does not count. Merely missing the half tick is common on shared machines, and costs no item its deadline.
func (f *Folder) Overran(now time.Duration) bool {
	took := f.took
	if f.folding {
		took = now - f.began
	}
	return took > 2*f.allowed && took > 2*f.pace.best(f.inputs)
}

// Retried times the running fold afresh. The prover has failed, which says nothing of how fast it is.
func (f *Folder) Retried(now time.Duration) { f.began = now }

// Time is how long a fold of so many inputs is likely to take on this machine, as busy as it is.
func (f *Folder) Time(inputs int) time.Duration { return f.pace.likely(inputs) }

// Price is how long it takes when nothing is in its way.
func (f *Folder) Price(inputs int) time.Duration { return f.pace.best(inputs) }

// Stretch is how many times its price the latest fold took, if it is taken to have begun so much sooner.
func (f *Folder) Stretch(sooner time.Duration) float64 {
	return f.pace.stretch(f.inputs, f.took+sooner)
}

// Stretched is how long a fold of so many inputs takes at some Stretch.
func (f *Folder) Stretched(inputs int, stretch float64) time.Duration {
	return time.Duration(float64(f.pace.best(inputs)+grace) * stretch)
}

// Slowdown is how many times their price recent folds took.
func (f *Folder) Slowdown() float64 { return f.pace.slowdown }

// Strain is Slowdown without what a single stalled fold has added.
func (f *Folder) Strain() float64 { return f.pace.strain }

// Budget is how many inputs a fold of the aggregate may have.
func (f *Folder) Budget() int { return f.Within(f.allowed) }

// Within is how many inputs are likely to be folded in some time.
func (f *Folder) Within(d time.Duration) int { return max(leastInputs, f.pace.within(d)) }

// BudgetAtBest is what Budget would be with nothing in the prover's way.
func (f *Folder) BudgetAtBest() int { return max(leastInputs, f.pace.atBestWithin(f.allowed)) }

// Plan is what a fold of the aggregate should take in.
type Plan struct {
	Cutoff item.Time
	Own    *proof.Own // or nil; its segment must be live
	Claims []Claim    // that may serve, beside the covers
	// It takes up to Usual inputs for what they add, and up to Most for the sake of overdue covers.
	Usual, Most int
	// Rewrites says which rows may change, beside Own's; see Ration.
	Rewrites func(set.RowID) bool
	// First, if it is set, says whose claims are taken before any that would add more.
	First func(genesis.Node) bool
	// Metered has the price learnt from the prover's CPU time. That suits a node whose folds are all proving, and not a builder, which hashes a large set too.
	Metered bool
	// Leisure is a prefold's: see proof.Fold.
	Leisure time.Duration
}

// Start plans the next aggregate: the last one less what has been dropped, and with what the plan reaches. It
// returns that, the task that proves it, and whether anything is left out. If nothing has changed, there is no task,
// unless the clock has been set back: the last proof would cover nothing until its cutoff came.
// The aggregate is hashed when it is first asked for: by the task, unless this step asks. No later step may.
func (f *Folder) Start(now time.Duration, plan Plan) (next func() proof.Aggregate, _ *core.Task, leftOut bool) {
	rows, wanted := make([]*set.Row, 0, len(f.aggregate.Set.Rows())), []wire.Cells(nil)
	for r, last := range f.rows() {
		switch {
		case !r.Live.Equal(last.Origins()) && (plan.Rewrites(r.ID) || plan.Own != nil && plan.Own.Segment.Name().Row() == r.ID):
			wanted = append(wanted, wire.Cells{RowID: r.ID, Origins: r.Live})
		case last != nil:
			rows = append(rows, last)
		}
	}
	g, parts := f.begin(wanted), 0
	if len(f.aggregate.Set.Rows()) > 0 {
		g.Inputs = append(g.Inputs, f.input)
	}
	if own := plan.Own; own != nil {
		parts = len(own.Parts)
		g.supply(own.Segment.Name())
	}
	if !f.takePrefold(g) {
		f.gather(g, plan, f.turns)
	}
	rows, changed := f.pick(rows, wanted, g)
	if last := f.aggregate; last.Proof != nil && last.Cutoff <= plan.Cutoff && len(changed) == 0 && len(rows) == len(last.Set.Rows()) {
		f.took = 0
		return func() proof.Aggregate { return last }, nil, g.LeftOut()
	}
	f.folding, f.began, f.inputs = true, now, len(g.Inputs)+parts
	next = func() proof.Aggregate { return proof.Aggregate{Set: assemble(rows, changed), Cutoff: plan.Cutoff} }
	inputs := g.Inputs
	task := core.Required(core.LaneTick, func(system proof.System) (_ core.Event, err error) {
		a := next()
		fold, worked := proof.Fold{Inputs: inputs, Own: plan.Own, Output: a.Set, Cutoff: plan.Cutoff}, time.Duration(0)
		if plan.Metered {
			fold.Worked = &worked
		}
		a.Proof, err = system.Fold(fold)
		return Folded{a, a.Input(), worked}, err
	})
	return next, &task, g.LeftOut()
}

// Folded makes the fold's outcome the aggregate.
func (f *Folder) Folded(now time.Duration, e Folded) {
	f.took = now - f.began
	f.pace.measure(f.inputs, f.took, e.worked)
	f.aggregate, f.input, f.folding = e.aggregate, e.input, false
	f.narrow()
}

// rows yields each row of the pool, and the aggregate's version of it or nil.
func (f *Folder) rows() iter.Seq2[*pool.Row, *set.Row] {
	return func(yield func(*pool.Row, *set.Row) bool) {
		rows, heads := f.aggregate.Set.Rows(), f.input.Heads
		for _, r := range f.pool.Rows() {
			for len(heads) > 0 && heads[0].Compare(r.ID) < 0 {
				rows, heads = rows[1:], heads[1:]
			}
			var last *set.Row
			if len(heads) > 0 && heads[0].RowID == r.ID {
				last = rows[0]
			}
			if !yield(r, last) {
				return
			}
		}
	}
}

// pick merges the rows that stay as they are with what is in reach of the wanted ones. Both are in
// order. A row that changes is nil in the result, and has its segments among the changed.
func (f *Folder) pick(staying []*set.Row, wanted []wire.Cells, g *Gathering) (rows []*set.Row, changed [][]*set.Segment) {
	rows = make([]*set.Row, 0, len(staying)+len(wanted))
	for _, cells := range wanted {
		n, _ := slices.BinarySearchFunc(staying, cells.RowID, func(r *set.Row, id set.RowID) int { return r.ID().Compare(id) })
		rows, staying = append(rows, staying[:n]...), staying[n:]
		switch origins, last := g.reach[cells.RowID], f.aggregate.Set.Row(cells.RowID); {
		case origins.Empty():
		case origins.Equal(last.Origins()):
			rows = append(rows, last)
		default:
			rows, changed = append(rows, nil), append(changed, f.pool.Find(cells.RowID).Pick(origins))
		}
	}
	return append(rows, staying...), changed
}

// assemble hashes the rows that pick left out, in place. A second call changes nothing.
func assemble(rows []*set.Row, changed [][]*set.Segment) set.Set {
	for i, row := range rows {
		if row == nil {
			rows[i], changed = must(set.NewRow(changed[0])), changed[1:]
		}
	}
	return must(set.FromRows(rows))
}

// must is for constructors whose arguments are in order because the pool is.
func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprint("fold: the pool is out of order: ", err))
	}
	return value
}
