package relay

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// traceTicks is the pause between two passes over the stories that a loss has left open. Batches may come back at any time.
const traceTicks = 20

// tracing ends the stories that no census can, since it leaves out every batch up to one that the chain has given up.
// Such a batch may be at a builder all the same, and if it isn't, its notice has its items' tags.
// Builders go by those too, for a relay that lacks the notice, and to say that an item is in none.
type tracing struct {
	untraced  []item.ID // what is left of this pass
	traced    []item.ID // those that wait for their search to begin
	traceRest int       // ticks until the next pass
}

// lostLately reports whether an item whose story would still be kept could be in a lost batch. Only its tags can deny that.
func (r *Relay) lostLately() bool {
	tip := r.finality.Follower.Tip()
	return tip != nil && tip.Head.Lost.Height != 0 && tip.Head.Lost.Until.Add(core.StoryRetention) >= r.mesh.Time()
}

// untold is the expiry up to which a denial leaves open that an item is in a lost batch. Builders may know of a loss before the relay does.
func (r *Relay) untold(f *chain.Findings) item.Time {
	if tip := r.finality.Follower.Tip(); tip != nil && tip.Height() >= f.Through {
		return min(f.Untold, tip.Head.Lost.Until)
	}
	return f.Untold
}

// withheld reports whether a story would be pending, though an earlier life may have told it as included in a batch that is lost.
// One that this life took blind is undecided instead, as it has been from the first.
func (ss *stories) withheld(id item.ID) bool {
	s := ss.byID[id]
	return s != nil && s.untold && !s.doubted && s.seemsPending()
}

var errUntold = core.Refuse(core.CodeNotReady, "the chain has lost a batch and its tags, and this relay can't tell whether that had the item; try again later. Sending the same bytes again is safe")

// trace is for each tick. It goes by the tags, and returns the next few items that builders should search for.
func (r *Relay) trace() []item.ID {
	tip := r.finality.Follower.Tip()
	if tip == nil || len(r.traced) > 0 {
		return r.traced
	}
	open := func(s *story) bool {
		if s == nil || s.Final || s.decidedBy != nil {
			return false
		}
		// Its census may be overdue since the batch that had it is gone, though that included nothing as late.
		overdue := s.Expiry.Add(r.cfg.Genesis.Tick().Of(traceTicks)) <= tip.Head.Cleared() && (!s.inherited || s.State == core.StateLost)
		return overdue || s.State == core.StateUndecided && s.Expiry <= tip.Head.Lost.Until
	}
	if len(r.untraced) == 0 {
		if r.traceRest--; r.traceRest > 0 {
			return nil
		}
		r.traceRest = traceTicks
		for _, s := range r.stories.open {
			if open(s) {
				r.untraced = append(r.untraced, s.ID)
			}
		}
	}
	lost := slices.DeleteFunc(r.finality.Follower.AllKept(), func(n *chain.Notice) bool { return n.Height() > tip.Head.Lost.Height })
	for len(r.untraced) > 0 && len(r.traced) < chain.MaxInquiry {
		s := r.stories.byID[r.untraced[0]]
		if r.untraced = r.untraced[1:]; !open(s) {
			continue
		}
		if i := slices.IndexFunc(lost, func(n *chain.Notice) bool { return n.Settlement.MayInclude(s.ID) }); i >= 0 {
			r.stories.decide(s.ID, lost[i].Height(), lost[i])
		}
		r.traced = append(r.traced, s.ID)
	}
	return r.traced
}

// endTraced ends the stories that builders have told for good.
func (r *Relay) endTraced(f *chain.Findings) {
	for _, id := range r.searched {
		if s := r.stories.byID[id]; s != nil && f.Fate != nil {
			if height, known := f.Fate(id, s.Expiry); known {
				r.stories.end(id, height)
			}
		}
	}
}

// noteTraced takes what the tags say of the items that have no story, or a lost one. What is denied for the search's least
// expiry is denied for any later. A tag doesn't tell an item's expiry, so its story has none until the bytes come again.
func (r *Relay) noteTraced(f *chain.Findings) {
	for _, id := range r.searched {
		if s := r.stories.byID[id]; f.Fate == nil || s != nil && s.State != core.StateLost {
			continue
		}
		if height, known := f.Fate(id, r.earliest); known && height != 0 {
			r.stories.found(id, 0, height)
		} else if known && slices.Contains(f.Absent, id) {
			r.absent[id] = absence{at: r.mesh.Steady(), traced: true}
		}
	}
}
