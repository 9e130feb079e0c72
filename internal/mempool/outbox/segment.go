package outbox

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/ingress"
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
)

// run is a part, with its items as they were logged.
type run struct {
	proof.Part
	bodies   []item.Body
	seqs     []uint64
	since    uint64 // the relay's count of closings when the oldest item was logged
	asLogged bool   // it is one record, with the proof that its client sent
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
	unfolded records // all that is in the log, or on its way, and in no aggregate

	waiting      []run
	bundlers     int
	bundling     int // parts that the bundlers have
	closed       run // what the running fold has
	closedLogged int // how many of those items are from the log
	closedName   set.Name
	backlog      bool // recovered items are more than one tick's fold can take
}

func newLineup(recovered core.Recovered) lineup {
	l := lineup{nextSeq: recovered.Through + 1}
	for _, logged := range recovered.Items {
		l.unfolded.add(logged.Seq, len(logged.Bodies))
		l.nextSeq = max(l.nextSeq, logged.Seq+1)
	}
	return l
}

type bundled struct {
	run
	parts int
}

// Reserve implements ingress.Outbox.
func (o *Outbox) Reserve(items int) uint64 {
	o.unfolded.add(o.nextSeq, items)
	o.nextSeq++
	return o.nextSeq - 1
}

// Cancel implements ingress.Outbox.
func (o *Outbox) Cancel(seq uint64) { o.unfolded.remove(seq) }

// Enqueue implements ingress.Outbox.
func (o *Outbox) Enqueue(logged core.Log) {
	o.enqueue(logged)
	o.closeInTime()
	o.Bundle()
}

// Backlog implements ingress.Outbox.
func (o *Outbox) Backlog() ingress.Backlog {
	return ingress.Backlog{
		Parts: len(o.waiting) + o.bundling, MostParts: o.mostParts() + o.maxBundlers()*o.mesh.InputBudget(),
		Unclosed: o.unfolded.items - o.closedLogged, Unfolded: o.unfolded.items, Live: o.ownItems,
		Submissions: len(o.unfolded.sizes) - len(o.closed.seqs),
	}
}

// Recover lines up the items of the log whose proofs are good, and that are in no checkpoint.
func (o *Outbox) Recover(items []core.Log) {
	o.unfolded = records{}
	for _, logged := range items {
		o.unfolded.add(logged.Seq, len(logged.Bodies))
		o.enqueue(logged)
	}
	if o.backlog = len(o.waiting) > 0; o.backlog || o.ownItems > 0 {
		o.mesh.Peers().WantPair() // no vouchers will say in time whether a new link's builder censors these
	}
	o.Bundle()
}

// Recovering reports whether some of those are still in no segment.
func (o *Outbox) Recovering() bool { return o.backlog }

// Requeue lines up items that are on the disk in an earlier segment. They go in no log.
func (o *Outbox) Requeue(part proof.Part, bodies []item.Body) {
	o.waiting = append(o.waiting, run{Part: part, bodies: bodies, since: o.closings()})
}

func (o *Outbox) enqueue(logged core.Log) {
	part := proof.Part{IDs: item.IDs(logged.Bodies), Proof: logged.Proof}
	for i, id := range part.IDs {
		o.status.Accepted(id, logged.Bodies[i].Expiry())
	}
	o.waiting = append(o.waiting, run{Part: part, bodies: logged.Bodies, seqs: []uint64{logged.Seq}, since: o.closings(), asLogged: true})
}

func (o *Outbox) maxBundlers() int { return max(o.cfg.Cores-1, 1) }

// takeWaiting removes up to n of the oldest runs that have at most room items, and joins them.
func (o *Outbox) takeWaiting(n, room int) (parts []proof.Part, joined run) {
	joined.since = o.closings()
	submissions := o.mesh.Rated().SegmentSubmissions()
	o.waiting = slices.DeleteFunc(o.waiting, func(w run) bool {
		if len(parts) == n || len(w.IDs) > room || len(joined.seqs)+len(w.seqs) > submissions {
			return false
		}
		o.keepIfLate(w)
		room -= len(w.IDs)
		parts = append(parts, w.Part)
		joined.IDs, joined.since = append(joined.IDs, w.IDs...), min(joined.since, w.since)
		joined.bodies, joined.seqs = append(joined.bodies, w.bodies...), append(joined.seqs, w.seqs...)
		return true
	})
	return parts, joined
}

// setAsideEarly leaves waiting just the runs that a row may have. The others hold up nothing until their rows come.
func (o *Outbox) setAsideEarly(row set.Tick) {
	o.waiting, o.early = append(o.waiting, o.early...), nil
	o.waiting = slices.DeleteFunc(o.waiting, func(w run) bool {
		early := slices.ContainsFunc(w.bodies, func(b item.Body) bool { return b.Expiry() > o.cfg.Genesis.Tick().Horizon(row) })
		if early {
			o.early = append(o.early, w)
		}
		return early
	})
}

func (o *Outbox) sortOldestFirst() {
	slices.SortFunc(o.waiting, func(a, b run) int { return cmp.Compare(a.firstSeq(), b.firstSeq()) })
}

// takeOverdue removes the runs that have missed a tick and that the next one will
// take. Bundled again, they could be away at every tick for as long as the load lasts.
func (o *Outbox) takeOverdue() []run {
	o.sortOldestFirst()
	n := 0
	for n < min(len(o.waiting), o.mostParts()) && o.waiting[n].since < o.closings() {
		n++
	}
	overdue := slices.Clone(o.waiting[:n])
	o.waiting = slices.Delete(o.waiting, 0, n)
	return overdue
}

// Bundle folds waiting parts on spare cores, so that the tick's fold stays short.
// It leaves them for the tick if the tick could take them and would come first.
func (o *Outbox) Bundle() {
	o.setAsideEarly(o.mesh.Row() + 1) // even by a clock that is not confirmed, since one such item holds up its whole bundle
	size := min(bundleParts, o.mostParts()+1)
	room := o.mesh.Rated().SegmentSubmissions() / min(bundlesPerSegment, o.mostParts())
	o.bundleOldest(size, room)
	overdue := o.takeOverdue()
	defer func() { o.waiting = append(o.waiting, overdue...) }()
	for len(o.waiting) >= size && o.bundlers < o.maxBundlers() {
		if o.mesh.FoldTime(size)*3/2 > o.untilClosing() && len(o.waiting) <= min(o.mostParts(), 3*size) {
			return
		}
		// Smallest first: those merge most evenly, and put the fewest items at risk of missing the tick.
		slices.SortStableFunc(o.waiting, func(a, b run) int { return len(a.IDs) - len(b.IDs) })
		if len(o.waiting[0].IDs)+len(o.waiting[1].IDs) > room {
			return
		}
		o.startBundle(o.takeWaiting(size, room))
	}
}

// bundleOldest is for more parts than the tick can take. The tick takes the oldest, so those must have as many items as they can.
func (o *Outbox) bundleOldest(size, room int) {
	for len(o.waiting) > 2*o.mostParts() && o.bundlers < o.maxBundlers() && 2*o.mesh.FoldTime(size) < o.untilClosing() {
		o.sortOldestFirst()
		var full []run
		o.waiting = slices.DeleteFunc(o.waiting, func(w run) bool {
			if len(w.IDs) > room/4 {
				full = append(full, w)
			}
			return len(w.IDs) > room/4
		})
		few := len(o.waiting) < size
		if !few {
			o.startBundle(o.takeWaiting(size, room))
		}
		if o.waiting = append(full, o.waiting...); few {
			return
		}
	}
}

func (o *Outbox) startBundle(parts []proof.Part, joined run) {
	o.bundlers, o.bundling = o.bundlers+1, o.bundling+len(parts)
	o.mesh.Emit(core.Required(core.LaneSpare, func(system proof.System) (_ core.Event, err error) {
		result := bundled{run: joined, parts: len(parts)}
		result.Part, err = system.Bundle(parts)
		return result, err
	}))
}

func (o *Outbox) bundled(e bundled) {
	o.bundlers, o.bundling = o.bundlers-1, o.bundling-e.parts
	o.waiting = append(o.waiting, e.run)
	o.Bundle()
}

// fold closes this tick's segment, and starts the tick's fold.
func (o *Outbox) fold() {
	o.owner.Folding()
	o.foldAndOffer(o.closeSegment())
	if len(o.waiting) == 0 && o.bundlers == 0 {
		o.backlog = false
	}
}

// closeSegment makes void segments once the relay's term is over, since only a segment can be bequeathed.
func (o *Outbox) closeSegment() *proof.Own {
	name, fresh := o.freshName()
	if !fresh || !o.mesh.Roster().MaySign(o.cfg.Self, o.cfg.Term, name.Tick) && !o.mesh.TermIsOver() {
		return nil
	}
	o.setAsideEarly(name.Tick)
	if o.early = slices.DeleteFunc(o.early, o.closesAhead); len(o.waiting) == 0 {
		return nil
	}
	o.sortOldestFirst()
	var parts []proof.Part
	o.closedName = name
	parts, o.closed = o.takeWaiting(o.mostParts(), o.mesh.RatedAt(name.Tick).SegmentCeiling())
	if len(parts) == 0 { // they were taken under a raise that a restart, or a clock that was set back, has put ahead again
		return nil
	}
	o.closedLogged = o.unfolded.itemsOf(o.closed.seqs...)
	own := o.sign(name, o.owner.Demand(), parts, o.closed.bodies)
	o.useName(name.Tick)
	o.noteClosed(name, len(parts))
	return own
}

func (o *Outbox) sign(name set.Name, demand uint16, parts []proof.Part, bodies []item.Body) *proof.Own {
	title := set.TitleOf(o.cfg.Term, o.mesh.Roster().Title(o.cfg.Self, o.cfg.Term))
	segment, err := set.NewTitledSegment(name, title, demand, slices.Concat(bodies...))
	if err != nil {
		panic(fmt.Sprint("relay: a body has changed since it was parsed: ", err))
	}
	return &proof.Own{Segment: segment, Parts: parts, Signature: o.cfg.Sign(segment)}
}

// covered lets the log go of a run whose segment is under a proof.
func (o *Outbox) covered(w run, name set.Name) {
	o.unfolded.remove(w.seqs...)
	o.status.Covered(w.IDs, name)
}

func (o *Outbox) segmentFolded() {
	o.covered(o.closed, o.closedName)
	if !o.mesh.Roster().MaySign(o.cfg.Self, o.cfg.Term, o.closedName.Tick) {
		o.status.Lost(o.closed.IDs)
	}
	o.closed, o.closedLogged = run{}, 0
}
