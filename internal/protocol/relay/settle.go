package relay

import (
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/follower"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// With a chain, a story ends in one of two ways. Nearly always a notice settles
// the item's segment, and says where the item was included. If instead the item
// expires first, a verdict says whether it was included through another relay.

func (r *Relay) followered(e follower.Checked) {
	switch outcome := r.mesh.Followered(e); {
	case outcome.Verdict != nil:
		r.stories.judge(outcome.Verdict)
	case outcome.Findings != nil:
		r.recalled(outcome.Findings)
	}
}

// lostUntil is the expiry up to which the chain settles items without including them, since it has lost a batch and its tags.
func (r *Relay) lostUntil() item.Time {
	if tip := r.mesh.Follower().Tip(); tip != nil {
		return tip.Head.Barred.Until
	}
	return 0
}

// endStories looks for the notice that settled one of this relay's segments.
func (r *Relay) endStories(s *set.Segment) {
	if settlement := r.mesh.Follower().Settling(s); settlement != nil {
		for position, body := range s.Items() {
			if height := settlement.IncludedAt(s.Name(), position, body.Expiry()); height != 0 {
				r.stories.end(body.ID(), height)
			} else {
				r.stories.letGo(body.ID())
			}
		}
	}
}

// letGo is for an item that no new batch can include, and that the relay no longer carries. An earlier batch may have it.
func (ss *stories) letGo(id item.ID) {
	if s, ok := ss.byID[id]; ok && s.pending() {
		ss.move(s, core.StateUndecided)
	}
}

// end closes a story as included at a height, or as expired if that is 0.
func (ss *stories) end(id item.ID, height uint64) {
	s, ok := ss.byID[id]
	if !ok || s.Final {
		return
	}
	if s.Height, s.Final = height, true; height == 0 {
		ss.move(s, core.StateExpired)
	} else {
		ss.move(s, core.StateIncluded)
	}
}

// doubts lists the items with no ending that a batch of this time is too late for.
func (ss *stories) doubts(closed item.Time) (doubts []follower.Doubt) {
	for _, s := range ss.open {
		if !s.Final && s.Expiry <= closed {
			doubts = append(doubts, follower.Doubt{ID: s.ID, Expiry: s.Expiry})
		}
	}
	return doubts
}

func (ss *stories) judge(v *chain.Verdict) {
	for _, s := range ss.open {
		if height, known := v.Fate(s.ID, s.Expiry); known {
			ss.end(s.ID, height)
		}
	}
}
