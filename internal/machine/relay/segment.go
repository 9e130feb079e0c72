package relay

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// bundleParts is how many parts make a bundle. Each bundle is one more input
	// later, so small ones waste the prover, and large ones lengthen the tick's fold.
	bundleParts = 8
	// A bundle is at most one part in bundlesPerSegment of the ceiling. Larger ones
	// pack badly, and a relay near its ceiling then never clears a backlog.
	bundlesPerSegment = 6
	// maxBundlers is enough cores to fill the largest segment in a tick.
	maxBundlers = 12
)

// run is a part, with its items as they were logged.
type run struct {
	proof.Part
	bodies []item.Body
	seqs   []uint64
	since  uint64 // the relay's count of ticks when the oldest item was logged
}

// firstSeq is 0 for a run that was salvaged, whose items are older than any in the log.
func (w run) firstSeq() uint64 {
	if len(w.seqs) == 0 {
		return 0
	}
	return slices.Min(w.seqs)
}

// lineup is the accepted items that are in no aggregate yet.
type lineup struct {
	nextSeq  uint64
	unfolded map[uint64]struct{} // the Seq of every item that is in the log, or on its way, and in no aggregate

	waiting    []run
	early      []run // would outlive this tick's row: they were accepted by a clock that has since been set back
	bundlers   int
	bundling   int // parts that the bundlers have
	closed     run // what the running fold has
	closedName set.Name
	backlog    bool // recovered items are more than one tick's fold can take
}

func newLineup(recovered core.Recovered) lineup {
	l := lineup{unfolded: make(map[uint64]struct{}), nextSeq: recovered.Through + 1}
	for _, logged := range recovered.Items {
		l.unfolded[logged.Seq] = struct{}{}
		l.nextSeq = max(l.nextSeq, logged.Seq+1)
	}
	return l
}

type bundled struct {
	run
	parts int
}

func (r *Relay) enqueue(logged core.Log) {
	id := logged.Body.ID()
	r.stories.accept(id, logged.Body.Expiry())
	part := proof.Part{IDs: []item.ID{id}, Proof: logged.Proof}
	r.waiting = append(r.waiting, run{part, []item.Body{logged.Body}, []uint64{logged.Seq}, r.mesh.Ticks()})
}

func (r *Relay) maxBundlers() int { return min(max(r.cfg.Cores-1, 1), maxBundlers) }

// takeWaiting removes up to n of the oldest runs that have at most room items, and joins them.
func (r *Relay) takeWaiting(n, room int) (parts []proof.Part, joined run) {
	joined.since = r.mesh.Ticks()
	r.waiting = slices.DeleteFunc(r.waiting, func(w run) bool {
		if len(parts) == n || len(w.IDs) > room {
			return false
		}
		r.keepIfLate(w)
		room -= len(w.IDs)
		parts = append(parts, w.Part)
		joined.IDs, joined.since = append(joined.IDs, w.IDs...), min(joined.since, w.since)
		joined.bodies, joined.seqs = append(joined.bodies, w.bodies...), append(joined.seqs, w.seqs...)
		return true
	})
	return parts, joined
}

// setAsideEarly leaves waiting just the runs that a row may have. The others hold up nothing until their rows come.
func (r *Relay) setAsideEarly(row set.Tick) {
	r.waiting, r.early = append(r.waiting, r.early...), nil
	r.waiting = slices.DeleteFunc(r.waiting, func(w run) bool {
		early := slices.ContainsFunc(w.bodies, func(b item.Body) bool { return b.Expiry() > r.cfg.Genesis.Tick().Horizon(row) })
		if early {
			r.early = append(r.early, w)
		}
		return early
	})
}

func (r *Relay) sortOldestFirst() {
	slices.SortFunc(r.waiting, func(a, b run) int { return cmp.Compare(a.firstSeq(), b.firstSeq()) })
}

// takeOverdue removes the runs that have missed a tick and that the next one will
// take. Bundled again, they could be away at every tick for as long as the load lasts.
func (r *Relay) takeOverdue() []run {
	r.sortOldestFirst()
	n := 0
	for n < min(len(r.waiting), r.mostParts()) && r.waiting[n].since < r.mesh.Ticks() {
		n++
	}
	overdue := slices.Clone(r.waiting[:n])
	r.waiting = slices.Delete(r.waiting, 0, n)
	return overdue
}

// bundle folds waiting parts on spare cores, so that the tick's fold stays short.
// It leaves them for the tick if the tick could take them and would come first.
func (r *Relay) bundle() {
	r.setAsideEarly(r.mesh.Row() + 1) // even by a clock that is not confirmed, since one such item holds up its whole bundle
	overdue := r.takeOverdue()
	defer func() { r.waiting = append(r.waiting, overdue...) }()
	size := min(bundleParts, r.mostParts()+1)
	room := r.cfg.Genesis.SegmentCeiling() / min(bundlesPerSegment, r.mostParts())
	for len(r.waiting) >= size && r.bundlers < r.maxBundlers() {
		if r.mesh.FoldTime(size)*3/2 > r.mesh.UntilTick() && len(r.waiting) <= min(r.mostParts(), 3*size) {
			return
		}
		// Smallest first: those merge most evenly, and put the fewest items at risk of missing the tick.
		slices.SortStableFunc(r.waiting, func(a, b run) int { return len(a.IDs) - len(b.IDs) })
		if len(r.waiting[0].IDs)+len(r.waiting[1].IDs) > room {
			return
		}
		parts, joined := r.takeWaiting(size, room)
		r.bundlers, r.bundling = r.bundlers+1, r.bundling+len(parts)
		r.mesh.Emit(core.Required(core.LaneSpare, func(system proof.System) (_ core.Event, err error) {
			result := bundled{run: joined, parts: len(parts)}
			result.Part, err = system.Bundle(parts)
			return result, err
		}))
	}
}

func (r *Relay) bundled(e bundled) {
	r.bundlers, r.bundling = r.bundlers-1, r.bundling-e.parts
	r.waiting = append(r.waiting, e.run)
	r.bundle()
}

// fold closes this tick's segment, and starts the tick's fold.
func (r *Relay) fold() {
	r.strand()
	r.foldAndOffer(r.closeSegment())
	if len(r.waiting) == 0 && r.bundlers == 0 {
		r.backlog = false
	}
}

// closeSegment makes void segments once the relay's term is over, since only a segment can be bequeathed.
func (r *Relay) closeSegment() *proof.Own {
	name, fresh := r.freshName()
	if !fresh || !r.mesh.Roster().MaySign(r.cfg.Self, r.cfg.Term, name.Tick) && !r.termIsOver() {
		return nil
	}
	if r.setAsideEarly(name.Tick); len(r.waiting) == 0 {
		return nil
	}
	r.sortOldestFirst()
	var parts []proof.Part
	r.closedName = name
	parts, r.closed = r.takeWaiting(r.mostParts(), r.cfg.Genesis.SegmentCeiling())
	title := set.TitleOf(r.cfg.Term, r.mesh.Roster().Title(r.cfg.Self, r.cfg.Term))
	segment, err := set.NewTitledSegment(name, title, r.ingress.Gate().Declare(), slices.Concat(r.closed.bodies...))
	if err != nil {
		panic(fmt.Sprint("relay: a body has changed since it was parsed: ", err))
	}
	r.useName(name.Tick)
	r.noteClosed(name)
	return &proof.Own{Segment: segment, Parts: parts, Signature: r.cfg.Sign(segment)}
}

func (r *Relay) segmentFolded() {
	for _, seq := range r.closed.seqs {
		delete(r.unfolded, seq)
	}
	for _, id := range r.closed.IDs {
		r.stories.cover(id, r.closedName)
		r.stories.resume(id, r.mesh.Time())
	}
	if !r.mesh.Roster().MaySign(r.cfg.Self, r.cfg.Term, r.closedName.Tick) {
		for _, id := range r.closed.IDs {
			r.stories.lose(id)
		}
	}
	r.closed = run{}
}
