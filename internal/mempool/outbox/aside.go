package outbox

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// ShortLog is how many items a restart proves again in one fold.
const ShortLog = 32

// aside is the logged items that the relay's clock says are dead, or not yet born.
//
// Invariant: each stays in the log until the chain has ended its story, or the longest lifetime has passed on the steady clock.
type aside struct {
	early  []run     // would outlive this tick's row: they were accepted by a clock that has since been set back
	late   []lateRun // records with items that had expired when they were taken from the log, or are long before their rows, with their own proofs
	writes writes
}

// A lateRun waits until the clock shows an item with some expiry to be alive.
type lateRun struct {
	run
	expiry item.Time
}

// lastExpiry returns the latest of a run's expiries that is not after a time, or 0.
func (w run) lastExpiry(by item.Time) (last item.Time) {
	for _, body := range w.bodies {
		if body.Expiry() <= by {
			last = max(last, body.Expiry())
		}
	}
	return last
}

// TendAside is for each tick.
func (o *Outbox) TendAside() {
	o.late = slices.DeleteFunc(o.late, func(w lateRun) bool { return o.letsGo(w.run) || o.retryLate(w) })
	o.early = slices.DeleteFunc(o.early, func(w run) bool { return o.letsGo(w) || o.parks(w) })
	o.relog()
	o.dropSaved()
}

// LetGo is for the items of a segment that has lapsed for the longest lifetime. Those that came late from the log go with it.
func (o *Outbox) LetGo(s *set.Segment) {
	if o.Outlived() || len(o.late) == 0 { // letsGo sees to them
		return
	}
	ids := s.IDs()
	o.late = slices.DeleteFunc(o.late, func(w lateRun) bool {
		return !slices.ContainsFunc(w.IDs, func(id item.ID) bool { return !slices.Contains(ids, id) })
	})
}

// Outlived reports whether anything that was accepted before the clock was last set must have expired.
func (o *Outbox) Outlived() bool { return o.mesh.Kept() >= item.MaxLifetime }

// letsGo gives up a run that is set aside, if it may, and reports whether it did. An item that a fast clock accepted stays until its expiry.
func (o *Outbox) letsGo(w run) bool {
	stays := slices.ContainsFunc(w.bodies, func(body item.Body) bool { return body.Expiry() > o.mesh.Time() })
	if !o.status.Decided(slices.All(w.IDs)) && (stays || !o.Outlived() || !o.waitedALifetime(w)) {
		return false
	}
	o.unfolded.remove(w.seqs...)
	o.status.GiveUp(w.IDs)
	return true
}

func (o *Outbox) waitedALifetime(w run) bool {
	return o.cfg.Genesis.Tick().Of(set.Ticks(o.mesh.Ticks()-w.since)) >= item.MaxLifetime
}

// parks puts an item whose row is long in coming with the late ones, so that it holds up neither the log nor new items.
func (o *Outbox) parks(w run) bool {
	if !w.asLogged || !o.waitedALifetime(w) {
		return false
	}
	o.unfolded.remove(w.seqs...)
	o.late = append(o.late, lateRun{w, w.lastExpiry(math.MaxInt64)})
	return true
}

// keepIfLate is for a run that is about to be proven with others. If it has expired by a wrong clock, its segment will be in a row that comes too late.
func (o *Outbox) keepIfLate(w *run) {
	if !w.asLogged {
		return
	}
	if expired := w.lastExpiry(o.mesh.Time()); expired != 0 && expired >= w.soonest {
		kept := lateRun{*w, expired}
		kept.seqs, w.asLogged = slices.Clone(w.seqs), false // once is enough, even if its bundle is recalled
		o.late = append(o.late, kept)
	}
}

// retryLate has a late item wait for another segment, if it is alive after all, a row may have it, and its first has been folded.
func (o *Outbox) retryLate(w lateRun) bool {
	if o.unfolded.itemsOf(w.seqs...) > 0 || w.expiry <= o.mesh.Time() || w.lastExpiry(math.MaxInt64) > o.cfg.Genesis.Tick().Horizon(o.mesh.Row()) {
		return false
	}
	o.lineUp(w.run)
	o.unfolded.add(w.seqs[0], len(w.bodies))
	return true
}

// relog writes the late items again once twice as many others have come after them, since the log shrinks only from its start.
func (o *Outbox) relog() {
	if len(o.writes.relogged) > 0 {
		return
	}
	o.writes.relogged = nil
	next := o.nextSeq
	for _, w := range o.late {
		if next-w.seqs[0] > uint64(ShortLog+3*len(o.late)) {
			if o.writes.relogged == nil {
				o.writes.relogged = make(map[uint64]uint64)
			}
			o.writes.relogged[o.nextSeq] = w.seqs[0]
			o.mesh.Emit(core.Log{Seq: o.nextSeq, Bodies: w.bodies, Proof: w.Proof, Follows: o.Followed()})
			if o.nextSeq++; len(o.writes.relogged) == ShortLog { // a few in each tick, so that no client waits behind them
				return
			}
		}
	}
}

// tookRelogged ends one of the outbox's own writes.
func (o *Outbox) tookRelogged(e core.Logged) {
	o.loggedSpared(e)
	old, ours := o.writes.relogged[e.Seq]
	delete(o.writes.relogged, e.Seq)
	if i := slices.IndexFunc(o.late, func(w lateRun) bool { return ours && w.seqs[0] == old }); i >= 0 && e.Err == nil {
		o.late[i].seqs[0] = e.Seq
	}
}

// FoldedThrough is the highest Seq up to which every logged item has been in an aggregate, or been let go.
func (o *Outbox) FoldedThrough() uint64 {
	first := o.nextSeq
	for _, w := range o.late {
		first = min(first, w.seqs[0])
	}
	for seq := range o.unfolded.sizes {
		first = min(first, seq)
	}
	return first - 1
}

// NextSeq is the Seq that the log's next record will have.
func (o *Outbox) NextSeq() uint64 { return o.nextSeq }

// HoldsLogged reports whether some item is in the log alone.
func (o *Outbox) HoldsLogged() bool { return o.unfolded.items+len(o.late) > 0 }
