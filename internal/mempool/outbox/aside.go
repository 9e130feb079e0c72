package outbox

import (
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
	early    []run             // would outlive this tick's row: they were accepted by a clock that has since been set back
	late     []run             // single items that had expired when they were taken from the log, or are long before their rows, with their own proofs
	relogged map[uint64]uint64 // by the Seq of a late item's new record, until that is synced: the Seq of its old one
}

// TendAside is for each tick.
func (o *Outbox) TendAside() {
	o.late = slices.DeleteFunc(o.late, func(w run) bool { return o.letsGo(w) || o.retryLate(w) })
	o.early = slices.DeleteFunc(o.early, func(w run) bool { return o.letsGo(w) || o.parks(w) })
	o.relog()
}

// LetGo is for the items of a segment that has lapsed for the longest lifetime. Those that came late from the log go with it.
func (o *Outbox) LetGo(s *set.Segment) {
	if o.Outlived() || len(o.late) == 0 { // letsGo sees to them
		return
	}
	ids := s.IDs()
	o.late = slices.DeleteFunc(o.late, func(w run) bool { return slices.Contains(ids, w.IDs[0]) })
}

// Outlived reports whether anything that was accepted before the clock was last set must have expired.
func (o *Outbox) Outlived() bool { return o.mesh.Kept() >= item.MaxLifetime }

// letsGo gives up a run that is set aside, if it may, and reports whether it did. An item that a fast clock accepted stays until its expiry.
func (o *Outbox) letsGo(w run) bool {
	stays := slices.ContainsFunc(w.bodies, func(body item.Body) bool { return body.Expiry() > o.mesh.Time() })
	if !o.status.Decided(w.IDs) && (stays || !o.Outlived() || !o.waitedALifetime(w)) {
		return false
	}
	for _, seq := range w.seqs {
		delete(o.unfolded, seq)
	}
	o.status.GiveUp(w.IDs)
	return true
}

func (o *Outbox) waitedALifetime(w run) bool {
	return o.cfg.Genesis.Tick().Of(set.Ticks(o.mesh.Ticks()-w.since)) >= item.MaxLifetime
}

// parks puts an item whose row is long in coming with the late ones, so that it holds up neither the log nor new items.
func (o *Outbox) parks(w run) bool {
	if len(w.bodies) != 1 || len(w.seqs) != 1 || !o.waitedALifetime(w) {
		return false
	}
	delete(o.unfolded, w.seqs[0])
	o.late = append(o.late, w)
	return true
}

// keepIfLate is for a run that is about to be proven with others. If it has expired by a wrong clock, its segment will be in a row that comes too late.
func (o *Outbox) keepIfLate(w run) {
	if len(w.bodies) == 1 && len(w.seqs) == 1 && w.bodies[0].Expiry() <= o.mesh.Time() {
		w.seqs = slices.Clone(w.seqs)
		o.late = append(o.late, w)
	}
}

// retryLate has a late item wait for another segment, if it is alive after all, a row may have it, and its first has been folded.
func (o *Outbox) retryLate(w run) bool {
	expiry := w.bodies[0].Expiry()
	if _, unfolded := o.unfolded[w.seqs[0]]; unfolded || expiry <= o.mesh.Time() || expiry > o.cfg.Genesis.Tick().Horizon(o.mesh.Row()) {
		return false
	}
	o.waiting, o.unfolded[w.seqs[0]] = append(o.waiting, w), struct{}{}
	return true
}

// relog writes the late items again once twice as many others have come after them, since the log shrinks only from its start.
func (o *Outbox) relog() {
	if len(o.relogged) > 0 {
		return
	}
	o.relogged = nil
	next := o.nextSeq
	for _, w := range o.late {
		if next-w.seqs[0] > uint64(ShortLog+3*len(o.late)) {
			if o.relogged == nil {
				o.relogged = make(map[uint64]uint64)
			}
			o.relogged[o.nextSeq] = w.seqs[0]
			o.mesh.Emit(core.Log{Seq: o.nextSeq, Body: w.bodies[0], Proof: w.Proof})
			if o.nextSeq++; len(o.relogged) == ShortLog { // a few in each tick, so that no client waits behind them
				return
			}
		}
	}
}

// tookRelogged ends one of relog's writes.
func (o *Outbox) tookRelogged(e core.Logged) {
	old, ours := o.relogged[e.Seq]
	delete(o.relogged, e.Seq)
	if i := slices.IndexFunc(o.late, func(w run) bool { return ours && w.seqs[0] == old }); i >= 0 && e.Err == nil {
		o.late[i].seqs[0] = e.Seq
	}
}

// FoldedThrough is the highest Seq up to which every logged item has been in an aggregate, or been let go.
func (o *Outbox) FoldedThrough() uint64 {
	first := o.nextSeq
	for _, w := range o.late {
		first = min(first, w.seqs[0])
	}
	for seq := range o.unfolded {
		first = min(first, seq)
	}
	return first - 1
}

// NextSeq is the Seq that the log's next record will have.
func (o *Outbox) NextSeq() uint64 { return o.nextSeq }

// HoldsLogged reports whether some item is in the log alone.
func (o *Outbox) HoldsLogged() bool { return len(o.unfolded)+len(o.late) > 0 }
