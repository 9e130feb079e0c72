package relay

import (
	"cmp"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/finality/witness"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// With a chain, a story ends in one of two ways. Nearly always a notice settles
// the item's segment, and says where the item was included. If instead the item
// expires first, a verdict says whether it was included through another relay.
//
// Either ends it only once its batch is witnessed, since until then another may take its place.

func (r *Relay) followered(e follower.Checked) {
	switch outcome := r.finality.Checked(e); {
	case outcome.Verdict != nil:
		r.heedVerdict(outcome.Verdict)
	case outcome.Notice != nil:
		r.noteDeferred(outcome.Notice)
		r.salvageOwn(outcome.Notice)
	case outcome.Findings != nil:
		r.recalled(outcome.Findings)
		r.ingress.Resume()
	}
}

// lostUntil is the expiry up to which the chain bars items for now, since it has lost a batch and lacks its tags.
func (r *Relay) lostUntil() item.Time {
	if tip := r.finality.Follower.Tip(); tip != nil {
		return tip.Head.Barred.Until
	}
	return 0
}

func (r *Relay) lostHeight() uint64 {
	if tip := r.finality.Follower.Tip(); tip != nil {
		return tip.Head.Lost.Height
	}
	return 0
}

// endStories looks for the notice that settled one of this relay's segments.
func (r *Relay) endStories(s *set.Segment) {
	if r.looksBack() {
		r.released[s.Name()] = true
	}
	if n := r.finality.Follower.Settling(s); n != nil {
		for position, body := range s.Items() {
			if height := n.Settlement.IncludedAt(s.Name(), position, body.Expiry()); height != 0 {
				r.stories.decide(body.ID(), height, n)
			} else {
				r.stories.letGo(body.ID())
			}
		}
	}
}

// noteDeferred tells of the items that a batch includes from segments which the relay must go on carrying.
func (r *Relay) noteDeferred(n *chain.Notice) {
	for _, row := range n.Settlement.Rows() {
		if !row.Deferred.Has(r.seat.Origin) {
			continue
		}
		if s := r.mesh.Live(row.Cell(r.seat.Origin)); s != nil && n.Settlement.Has(s) {
			for position, body := range s.Items() {
				if height := n.Settlement.IncludedAt(s.Name(), position, body.Expiry()); height != 0 {
					r.stories.decide(body.ID(), height, n)
				}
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

// decide says that an item is included, by a notice that is yet to be witnessed.
func (ss *stories) decide(id item.ID, height uint64, by *chain.Notice) {
	if s, ok := ss.byID[id]; ok && !s.Final && s.decidedBy != by {
		s.Height, s.decidedAt, s.decidedBy = height, height, by
		ss.move(s, core.StateIncluded)
	}
}

// followWitnesses is for each tick. It ends the stories whose notices lead, hash by hash, to a witnessed one.
// Where the relay can't tell that, as after a restart, the story waits for a verdict. None
// can speak for a lost batch, so there the item's tag leads back to the notice.
func (r *Relay) followWitnesses() {
	tally, witnessed := r.finality.Tally, r.finality.Tally.Witnessed()
	for _, s := range r.stories.open {
		switch n := s.decidedBy; {
		case n == nil && s.decidedAt != 0 && !s.Final:
			if n = r.finality.Follower.Kept(s.decidedAt); n != nil && n.Head.Height <= r.lostHeight() && n.Settlement.Tags(s.Segment.Row(), s.ID) {
				r.stories.decide(s.ID, s.decidedAt, n)
			}
		case n == nil:
		case r.finality.Follower.Kept(n.Height()) != n:
			s.decidedBy = nil
		case n.Height() <= witnessed.Height() && tally.Links(n.Height(), witnessed):
			r.stories.end(s.ID, s.Height)
		}
	}
	if tally.Withheld() {
		r.mesh.Peers().Try(witness.AheadTicks)
	}
	for _, builder := range r.finality.Follower.Headless() {
		r.mesh.Peers().PassOver(builder)
	}
}

// witnessedDoubts leaves out those on which no verdict would be final yet.
func (r *Relay) witnessedDoubts(tip chain.Head) []follower.Doubt {
	n := r.finality.Tally.Witnessed()
	if n == nil {
		return nil
	}
	if doubts := r.stories.doubts(func(expiry item.Time) bool { return tip.Closed(expiry) && n.Head.Closed(expiry) }); len(doubts) > 0 {
		return doubts
	}
	return r.stories.wantedDoubts()
}

// end closes a story as included at a height, or as expired if that is 0.
func (ss *stories) end(id item.ID, height uint64) {
	s, ok := ss.byID[id]
	if !ok || s.Final {
		return
	}
	if s.Height, s.Final, s.decidedBy = height, true, nil; height == 0 {
		ss.move(s, core.StateExpired)
	} else {
		ss.move(s, core.StateIncluded)
	}
}

// doubts lists the items with no ending whose expiries are closed.
func (ss *stories) doubts(closed func(item.Time) bool) (doubts []follower.Doubt) {
	for _, s := range ss.open {
		if !s.Final && closed(s.Expiry) {
			doubts = append(doubts, follower.Doubt{ID: s.ID, Expiry: s.Expiry})
		}
	}
	return doubts
}

func (r *Relay) heedVerdict(v *chain.Verdict) {
	var earliest item.Time
	for _, s := range r.stories.open {
		if height, known := v.Fate(s.ID, s.Expiry); known && !s.Final {
			r.stories.end(s.ID, height)
			earliest = min(cmp.Or(earliest, s.Expiry), s.Expiry)
		}
	}
	if earliest != 0 {
		r.beginAgainAt(earliest)
	}
	for _, s := range r.stories.shelved {
		if height, known := v.Fate(s.ID, s.Expiry); known {
			r.stories.end(s.ID, height)
		}
	}
}
