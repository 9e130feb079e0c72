package relay

import (
	"iter"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// custody is the accepted items that the relay's clock says are dead, or not yet born.
//
// Invariant: no clock takes an item off the disk. It stays until the chain has ended its story, or the longest
// lifetime has passed on the steady clock since the relay's time was last started or set, or over several lives since it expired (lapse.go).
// Even then it stays until its expiry, if a fast clock accepted it.
// If that time turns out to be wrong, the item is carried on. A segment waits in the checkpoint, and an item that needs another in the log.
type custody struct {
	stranded []proof.Aggregate // from before the clock was set or a segment was dropped, until a checkpoint has their segments
	clockSet bool              // since the last fold began
	revived  bool              // it carries items again whose stories may have given up on them
	movedUp  map[item.ID]bool  // items of segments that are ahead of the clock, while they wait for an earlier one
}

func (r role) ClockSet() {
	r.clockSet, r.revived = true, true
	r.outbox.ClockSet()
}

// strand comes before a fold, which would leave out what the clock's setting has dropped.
func (r *Relay) strand() {
	if r.clockSet {
		r.clockSet, r.stranded = false, append(r.stranded, r.mesh.Aggregate())
	}
}

// holdDropped keeps a proof of a segment that has just been dropped, since the next fold leaves it out. The batch that settled
// or voided it may yet be replaced, and the clock by which it expired may be fast.
func (r *Relay) holdDropped(s *set.Segment) {
	has := func(a proof.Aggregate) bool { return a.Set.Segment(s.Name()) != nil }
	if a := r.mesh.Aggregate(); has(a) && !has(r.saved.Column) && !slices.ContainsFunc(r.stranded, has) {
		r.stranded = append(r.stranded, a)
	}
}

// needs reports whether the next checkpoint would take anything from an aggregate.
func (r *Relay) needs(a proof.Aggregate) bool {
	for s := range r.ownIn(a.Set) {
		if r.saved.Column.Set.Segment(s.Name()) == nil && r.keeps(s) {
			return true
		}
	}
	return false
}

// ownIn yields the segments of a set that are of this relay's column.
func (r *Relay) ownIn(s set.Set) iter.Seq[*set.Segment] {
	return func(yield func(*set.Segment) bool) {
		for _, row := range s.Rows() {
			if own := row.Segment(r.seat.Origin); own != nil && !yield(own) {
				return
			}
		}
	}
}

// keeps reports whether one of the relay's segments belongs in its checkpoint.
func (r *Relay) keeps(s *set.Segment) bool {
	if r.mesh.Live(s.Name()) != nil {
		return true
	}
	var ids []item.ID
	for _, id := range s.EachID() {
		ids = append(ids, id)
	}
	r.loseIfVoid(s) // it stays all the same, since the amendment may be replaced
	switch n := r.mesh.Chain().Settling(s); {
	case r.status.Decided(ids):
		return false
	case r.mesh.Chain().Firm(n):
		r.status.Dropped(s) // it may not have been live when its notice came
		return !r.outlasted(s) && r.leftOpen(s)
	case n != nil && r.mesh.Pool().Current(s.Name().Row()):
		r.status.Dropped(s)
	case r.outlasted(s) && !r.mesh.Pool().Current(s.Name().Row()):
		r.outbox.LetGo(s)
		return false
	}
	return true
}

// leftOpen reports whether a settled segment has an item that only its batch's date kept out. That date may be false.
func (r *Relay) leftOpen(s *set.Segment) bool {
	settled, tip := r.mesh.Chain().Settling(s).Head, r.mesh.Chain().Tip().Head
	for _, body := range s.Items() {
		if body.Expiry() <= settled.Date() && !tip.Closed(body.Expiry()) {
			return true
		}
	}
	return false
}

// adopt makes live the relay's own segments, under a proof that it has verified, whose rows have come and whose cells are unknown.
func (r *Relay) adopt(a proof.Aggregate) {
	var proven []*set.Segment
	pool := r.mesh.Pool()
	for s := range r.ownIn(a.Set) {
		if id := s.Name().Row(); pool.Current(id) && !pool.Find(id).Known.Has(r.seat.Origin) && !r.mesh.Roster().Void(s) {
			pool.Row(id).Prove(s)
			proven = append(proven, s)
		}
	}
	if len(proven) > 0 {
		r.revived = true
		r.mesh.Proven(&fold.Whole{Aggregate: a, From: r.cfg.Self}, proven)
	}
}

// tendCustody is for each tick.
func (r *Relay) tendCustody() {
	r.countLapses()
	r.adopt(r.saved.Column)
	r.stranded = slices.DeleteFunc(r.stranded, func(a proof.Aggregate) bool { return !r.needs(a) })
	for _, a := range r.stranded {
		r.adopt(a)
	}
	if r.revived && r.mesh.Clock().Trusted() {
		r.revived = false
		for _, cells := range r.mesh.Pool().Column(r.seat) {
			for _, id := range r.mesh.Pool().Find(cells.RowID).Cell(r.seat.Origin).EachID() {
				r.status.Resume(id)
			}
		}
	}
	r.outbox.TendAside()
}
