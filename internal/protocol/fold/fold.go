// Package fold decides what goes into a node's proofs.
//
// Invariant: a live segment is always under a verified proof that the node keeps:
// its own aggregate, or else a cover. So a fold cannot fail on what a peer sent.
// And no cover waits for ever, whatever other peers bring: once it is overdue, half
// of each fold's inputs go to the oldest such covers first.
//
// A fold is planned to fit its time by how fast recent folds really were, and
// folds never queue.
package fold

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A relay's fold must leave its proof time to cross a link before its peers tick,
	// half a tick later. In lockstep they tick a whole one later. A builder's has no such turn to catch.
	relayTime    set.Ticks = 0.4
	lockstepTime set.Ticks = 0.8
	builderTime  set.Ticks = 0.7
	// leastInputs lets any prover make progress: the last aggregate, one peer's, and one part.
	leastInputs = 3
	// A builder folds only to let covers go. Any feed has nearly all of its shard that is a few ticks old.
	builderInputs = 4
	// maxCovers bounds the proofs that one peer can make us keep.
	maxCovers = 24
)

// Claim is a verified aggregate, whose rows are opened as they are needed.
type Claim interface {
	Peer() genesis.Node
	// Input has no row open.
	Input() proof.Input
	// Origins returns the cells of a row that Open is likely to give.
	Origins(set.RowID) set.Bitmap
	// Open returns a row, or nil. Once it has returned one, it always does.
	Open(set.RowID) *set.Row
}

// cover is a claim that some live segments depend on.
type cover struct {
	Claim
	first  []*set.Segment // live on its word, and not yet folded
	keptAt uint64
}

// Folder is a node's own proving.
type Folder struct {
	cfg  core.Config
	pool *pool.Pool

	aggregate proof.Aggregate
	input     proof.Input // the same, for a fold
	covers    []*cover    // oldest first
	waiting   map[set.RowID]uint64

	ticks   uint64
	folding bool
	pace    pace

	// Of the latest fold.
	began, took time.Duration
	inputs      int
}

// Folded is the outcome of a tick's fold. It is for Folder.Folded.
type Folded struct{ aggregate proof.Aggregate }

// New returns a folder that has proven nothing yet.
func New(cfg core.Config, p *pool.Pool) *Folder {
	return &Folder{cfg: cfg, pool: p, pace: newPace(cfg.Profile)}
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
	return took > 2*f.allowed() && took > 2*f.pace.best(f.inputs)
}

// Retried times the running fold afresh. The prover has failed, which says nothing of how fast it is.
func (f *Folder) Retried(now time.Duration) { f.began = now }

// Time is how long a fold of so many inputs is likely to take on this machine, as busy as it is.
func (f *Folder) Time(inputs int) time.Duration { return f.pace.likely(inputs) }

// Price is how long it takes when nothing is in its way.
func (f *Folder) Price(inputs int) time.Duration { return f.pace.best(inputs) }

func (f *Folder) allowed() time.Duration {
	g := f.cfg.Genesis
	switch {
	case !g.IsRelay(f.cfg.Self):
		return g.Tick().Of(builderTime)
	case g.FoldMs > 0:
		return time.Duration(g.FoldMs) * time.Millisecond
	case g.Lockstep:
		return g.Tick().Of(lockstepTime)
	}
	return g.Tick().Of(relayTime)
}

// Budget is how many inputs one tick's fold may have.
func (f *Folder) Budget() int { return max(leastInputs, f.pace.within(f.allowed())) }

// Shares splits the inputs of a relay's fold, beside its last aggregate, between its peers' proofs and
// its own parts. The peers' come first, for up to half of the time. A machine that is merely busy keeps a
// few of each whatever the time: leaving a peer out saves work, but parts that are left out must be bundled, which adds some.
func (f *Folder) Shares() (leastPeers, mostParts int) {
	const fewPeers, fewParts = 2, 8
	inputs, atBest := f.Budget()-1, max(leastInputs, f.pace.atBestWithin(f.allowed()))-1
	return min(fewPeers, atBest/2), max(inputs-min(f.cfg.Genesis.Inputs(), inputs/2), min(fewParts, atBest/2))
}

// Keeps reports whether a claim is a cover, or could become one.
func (f *Folder) Keeps(c Claim) bool {
	kept := 0
	for _, k := range f.covers {
		if k.Claim == c {
			return true
		}
		if k.Peer() == c.Peer() {
			kept++
		}
	}
	return kept < maxCovers
}

// Keep holds on to a claim until the segments that it has made live are folded or dropped.
func (f *Folder) Keep(c Claim, proven []*set.Segment) {
	i := slices.IndexFunc(f.covers, func(k *cover) bool { return k.Claim == c })
	if i < 0 {
		i, f.covers = len(f.covers), append(f.covers, &cover{Claim: c, keptAt: f.ticks})
	}
	f.covers[i].first = append(f.covers[i].first, proven...)
}

// Start plans this tick's fold: the last aggregate less what has been dropped, the
// claims that add most, and own, if not nil, whose segment must be live. It returns
// the next aggregate, and the task that proves it. If nothing has changed, there is no task.
func (f *Folder) Start(now time.Duration, cutoff item.Time, own *proof.Own, claims []Claim) (proof.Aggregate, *core.Task) {
	f.ticks++
	most, parts := f.Budget()-1, 0
	if own != nil {
		parts = len(own.Parts)
	}
	usual, rewritten := most, f.rewritable()
	if g := f.cfg.Genesis; !g.IsRelay(f.cfg.Self) {
		usual = max(builderInputs, g.ShardCount())
	}
	gathering := f.begin(func(r *pool.Row) set.Bitmap {
		if rewritten(r.ID) {
			return r.Live
		}
		return nil
	})
	if own != nil {
		gathering.supply(own.Segment.Name())
	}
	leastPeers, _ := f.Shares()
	f.gather(gathering, claims, max(usual, leastPeers), max(most-parts, leastPeers))
	next := proof.Aggregate{Set: f.assemble(gathering, rewritten), Cutoff: cutoff}
	if f.aggregate.Proof != nil && slices.Equal(next.Set.Rows(), f.aggregate.Set.Rows()) {
		f.took = 0
		f.release()
		return f.aggregate, nil
	}
	f.folding, f.began, f.inputs = true, now, len(gathering.Inputs)+parts
	witness := proof.Fold{Inputs: gathering.Inputs, Own: own, Output: next.Set, Cutoff: cutoff}
	result := Folded{next}
	task := core.Required(core.LaneTick, func(system proof.System) (_ core.Event, err error) {
		result.aggregate.Proof, err = system.Fold(witness)
		return result, err
	})
	return next, &task
}

// Folded makes the fold's outcome the aggregate.
func (f *Folder) Folded(now time.Duration, e Folded) {
	f.took = now - f.began
	f.pace.measure(f.inputs, f.took)
	f.aggregate, f.input, f.folding = e.aggregate, e.aggregate.Input(), false
	f.release()
}

// release lets go of the covers that the node's own aggregate has made needless.
func (f *Folder) release() {
	at := set.RowID{Tick: -1} // segments come in runs of one row
	var live, folded set.Bitmap
	f.covers = slices.DeleteFunc(f.covers, func(c *cover) bool {
		c.first = slices.DeleteFunc(c.first, func(s *set.Segment) bool {
			name := s.Name()
			if name.Row() != at {
				at = name.Row()
				live, folded = f.pool.Find(at).Live, f.aggregate.Set.Row(at).Origins()
			}
			return !live.Has(name.Origin) || folded.Has(name.Origin)
		})
		return len(c.first) == 0
	})
}

// Coverage returns the evidence that a live segment is under a verified proof.
func (f *Folder) Coverage(s *set.Segment) (*batch.Coverage, bool) {
	id := s.Name().Row()
	if a := f.aggregate; a.Set.Segment(s.Name()) == s {
		return &batch.Coverage{Proof: a.Proof, Cutoff: a.Cutoff, Heads: a.Set.Heads(), Row: a.Set.Row(id), Segment: s}, true
	}
	for _, c := range f.covers {
		if c.Origins(id).Has(s.Name().Origin) && slices.Contains(c.first, s) {
			in := c.Input()
			return &batch.Coverage{Proof: in.Proof, Cutoff: in.Cutoff, Heads: in.Heads, Row: c.Open(id), Segment: s}, true
		}
	}
	return nil, false
}

// Whole is the claim of an aggregate that the node has entire, such as its own from disk.
type Whole struct {
	Aggregate proof.Aggregate
	From      genesis.Node
}

// Peer implements Claim.
func (w *Whole) Peer() genesis.Node { return w.From }

// Input implements Claim.
func (w *Whole) Input() proof.Input {
	return proof.Input{Proof: w.Aggregate.Proof, Cutoff: w.Aggregate.Cutoff, Heads: w.Aggregate.Set.Heads()}
}

// Origins implements Claim.
func (w *Whole) Origins(id set.RowID) set.Bitmap { return w.Open(id).Origins() }

// Open implements Claim.
func (w *Whole) Open(id set.RowID) *set.Row { return w.Aggregate.Set.Row(id) }
