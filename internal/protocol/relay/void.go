package relay

import (
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A relay that is cut off may hear late that its key's term has ended. What it has accepted
// since will never be included through it, so it says lost, and clients send those items elsewhere.

// loseIfVoid reports whether one of the relay's segments is from beyond its key's term.
func (r *Relay) loseIfVoid(s *set.Segment) bool {
	if !r.mesh.Roster().Void(s) {
		return false
	}
	for _, body := range s.Items() {
		r.stories.lose(body.ID())
	}
	return true
}

// loseOutrivalled is for a segment whose name the chain has given to another, which a second process with this key has signed.
// Nobody asks for a name that is settled, so its items need a new segment, and their proofs are gone.
func (r *Relay) loseOutrivalled(n *chain.Notice) {
	for _, row := range n.Settlement.Rows() {
		if s := r.mesh.Live(row.Cell(r.seat.Origin)); s != nil && row.Shard == r.seat.Shard && n.Settlement.HasRival(s) {
			for _, body := range s.Items() {
				if n.Settlement.Tags(row.RowID, body.ID()) { // its client has tried both
					r.stories.decide(body.ID(), n.Height(), n)
				} else if story, _ := r.stories.tell(body.ID()); story.Segment == s.Name() {
					r.stories.lose(body.ID())
				}
			}
		}
	}
}

func (ss *stories) lose(id item.ID) {
	if s, ok := ss.byID[id]; ok && s.pending() {
		ss.move(s, core.StateLost)
	}
}

// loseUnsignable is for the items that are in no segment when the key can sign no more.
func (r *Relay) loseUnsignable() {
	seats := r.mesh.Roster()
	if !seats.Latest(r.cfg.Self).Follows(r.cfg.Term) || seats.MaySign(r.cfg.Self, r.cfg.Term, r.mesh.Row()) {
		return
	}
	for _, s := range r.stories.open {
		if s.State == core.StateAccepted {
			r.stories.move(s, core.StateLost)
		}
	}
}
