package custody

import (
	"github.com/tidewater-chain/tidewater/set"
)

// A relay that is cut off may hear late that its key's term has ended. What it has accepted
// since will never be included through it, so it holds those items as lost.
// The builders propose them (bequest.go), but it can no longer hear what comes of that,
// or of any other item. So it tells no story that has not ended, and clients send their items elsewhere.

// loseIfVoid reports whether one of the relay's segments is from beyond its key's term. An earlier key's can be salvaged, while this one signs.
func (c *Custody) loseIfVoid(s *set.Segment) bool {
	if !c.mesh.Roster().Void(s) || s.Term() != c.cfg.Term && !c.mesh.TermIsOver() {
		return false
	}
	c.status.Lost(s.IDs())
	return true
}

// LoseUnkept is for a relay whose term is over. Nobody takes its older segments from it, so those that too few builders have may be gone.
func (c *Custody) LoseUnkept() {
	if !c.mesh.TermIsOver() {
		return
	}
	for _, cells := range c.mesh.Pool().Column(c.seat) {
		if s := c.mesh.Live(cells.Cell(c.seat.Origin)); !c.replicated(s) {
			c.status.Lost(s.IDs())
		}
	}
}
