package status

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
// Builders go by those to say that an item is in none. Anybody can match a tag, so an item that has one waits for its batch.
type tracing struct {
	untraced  []item.ID // what is left of this pass
	traced    []item.ID // those that wait for their search to begin
	traceRest int       // ticks until the next pass
}

// lostLately reports whether an item whose story would still be kept could be in a lost batch. Only its tags can deny that.
func (t *Tracker) lostLately() bool {
	tip := t.follower.Tip()
	return tip != nil && tip.Head.Lost.Height != 0 && tip.Head.Lost.Until.Add(core.StoryRetention) >= t.mempool.Time()
}

// untold is the expiry up to which a denial leaves open that an item is in a lost batch. Builders may know of a loss before the relay does.
func (t *Tracker) untold(f *chain.Findings) item.Time {
	if tip := t.follower.Tip(); tip != nil && tip.Height() >= f.Through {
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

// trace is for each tick. It returns the next few items that builders should search for.
func (t *Tracker) trace() []item.ID {
	tip := t.follower.Tip()
	if tip == nil || len(t.traced) > 0 {
		return t.traced
	}
	open := func(s *story) bool {
		if s == nil || s.Final || s.decidedBy != nil {
			return false
		}
		// Its census may be overdue since the batch that had it is gone, though that included nothing as late.
		overdue := s.Expiry.Add(t.cadence.Of(traceTicks)) <= tip.Head.Cleared() && (!s.inherited || s.State == core.StateLost)
		return overdue || s.State == core.StateUndecided && s.Expiry <= tip.Head.Lost.Until
	}
	if len(t.untraced) == 0 {
		if t.traceRest--; t.traceRest > 0 {
			return nil
		}
		t.traceRest = traceTicks
		for _, s := range t.stories.open {
			if open(s) {
				t.untraced = append(t.untraced, s.ID)
			}
		}
	}
	for ; len(t.untraced) > 0 && len(t.traced) < chain.MaxInquiry; t.untraced = t.untraced[1:] {
		if id := t.untraced[0]; open(t.stories.byID[id]) {
			t.traced = append(t.traced, id)
		}
	}
	return t.traced
}

// endTraced ends the stories that builders have ruled out.
func (t *Tracker) endTraced(f *chain.Findings) {
	for _, id := range t.searched {
		if s := t.stories.byID[id]; s != nil && f.Never != nil && f.Never(id, s.Expiry) {
			t.stories.end(id, 0)
		}
	}
}

// noteTraced takes what the tags say of the items that have no story, or a lost one. What is denied for the search's least expiry is denied for any later.
func (t *Tracker) noteTraced(f *chain.Findings) {
	for _, id := range t.searched {
		s := t.stories.byID[id]
		if (s == nil || s.State == core.StateLost) && f.Never != nil && f.Never(id, t.earliest) && slices.Contains(f.Absent, id) {
			t.absent[id] = absence{at: t.mempool.Steady(), traced: true}
		}
	}
}
