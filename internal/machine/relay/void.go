package relay

import (
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A relay that is cut off may hear late that its key's term has ended. What it has accepted
// since will never be included through it, so it holds those items as lost.
// Its heirs carry them (bequest.go), but it can no longer hear what comes of that,
// or of any other item. So it tells no story that has not ended, and clients send their items elsewhere.

var errRemoved = core.Refuse(core.CodeRemoved, "this relay's key has left the roster, so it can't tell whether the item is carried or included; send the same bytes to another relay, or ask a builder, and sign no other in its place")

// loseIfVoid reports whether one of the relay's segments is from beyond its key's term. An earlier key's can be salvaged, while this one signs.
func (r *Relay) loseIfVoid(s *set.Segment) bool {
	if !r.mesh.Roster().Void(s) || s.Term() != r.cfg.Term && !r.outbox.TermIsOver() {
		return false
	}
	for _, body := range s.Items() {
		r.stories.lose(body.ID())
	}
	return true
}

func (ss *stories) lose(id item.ID) {
	if s, ok := ss.byID[id]; ok && s.pending() {
		ss.move(s, core.StateLost)
	}
}

// cannotEnd is for an item that has a story. A relay whose term is over hears no more of the chain.
func (r *Relay) cannotEnd(id item.ID) bool { return !r.stories.byID[id].Final && r.outbox.TermIsOver() }

// loseUnsignable is for the items that are in no segment when the key's term is over.
func (r *Relay) loseUnsignable() {
	if !r.outbox.TermIsOver() {
		return
	}
	for _, s := range r.stories.open {
		if s.State == core.StateAccepted {
			r.stories.move(s, core.StateLost)
		}
	}
}

// loseUnkept is for a relay whose term is over. Nobody takes its older segments from it, so those that too few builders have may be gone.
func (r *Relay) loseUnkept() {
	if !r.outbox.TermIsOver() {
		return
	}
	for _, cells := range r.mesh.Pool().Column(r.seat) {
		if s := r.mesh.Live(cells.Cell(r.seat.Origin)); !r.enoughVouchers(s) {
			for _, id := range s.EachID() {
				r.stories.lose(id)
			}
		}
	}
}
