package relay

import (
	"github.com/tidewater-chain/tidewater/set"
)

// A relay that is cut off may hear late that its key's term has ended. What it has accepted
// since will never be included through it, so it holds those items as lost.
// The builders propose them (bequest.go), but it can no longer hear what comes of that,
// or of any other item. So it tells no story that has not ended, and clients send their items elsewhere.

// loseIfVoid reports whether one of the relay's segments is from beyond its key's term. An earlier key's can be salvaged, while this one signs.
func (r *Relay) loseIfVoid(s *set.Segment) bool {
	if !r.mesh.Roster().Void(s) || s.Term() != r.cfg.Term && !r.mesh.TermIsOver() {
		return false
	}
	r.status.Lost(s.IDs())
	return true
}

// loseUnkept is for a relay whose term is over. Nobody takes its older segments from it, so those that too few builders have may be gone.
func (r *Relay) loseUnkept() {
	if !r.mesh.TermIsOver() {
		return
	}
	for _, cells := range r.mesh.Pool().Column(r.seat) {
		if s := r.mesh.Live(cells.Cell(r.seat.Origin)); !r.enoughVouchers(s) {
			r.status.Lost(s.IDs())
		}
	}
}
