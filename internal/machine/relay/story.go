package relay

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// stories is what became of each item that the relay accepted. An ending is
// told as final only once it is on disk, so that no restart can take it back.
//
// Invariant: expired means never included, since a client that hears it may sign
// the item again. So only the chain's verdict says it, and never the clock.
// And a client hears included, or a height, only as final: see public.
type stories struct {
	lost    int       // in StateLost
	overdue int       // open for longer than StoryRetention after their expiries
	sweptAt item.Time // the time of the last sweep
	sweptBy item.Time // what forgetsBy was at the last sweep
	byID    map[item.ID]*story
	open    []*story // not ended, and not on the shelf
	ended   []*story // in the order that they ended
	dirty   []*story // changed since the last checkpoint began
	shelf
}

type story struct {
	core.Story      // Final here means ended
	carried    bool // this life of the relay has the item with a proof
	inherited  bool // an earlier life began it, or may have, and no search has cleared it: see recall
	doubted    bool // it was this life that took it, blind
	sighted    bool // since then, in a batch from before the start that it can't place yet
	untold     bool // the search that cleared it could not rule out a lost batch, so it is never told as pending
	asked      bool // for by a client, while it is inherited
	vouched    bool // for, in this life, by over a third of the builders
	dirty      bool
	onDisk     bool // the ending is

	decidedBy *chain.Notice // says that it is included, and is not witnessed yet
	decidedAt uint64        // the Height that it was last said to be included at, though it may be undecided again
	expiresBy item.Time     // stands in for an Expiry that is not known: see noteTraced
}

func (s *story) pending() bool { return s.State == core.StateAccepted || s.State == core.StateCovered }

// seemsPending is pending as a client sees it. An earlier life may have told an inclusion as
// final, so one that a search has found again does not wait for a checkpoint: the next life would search again.
func (s *story) seemsPending() bool {
	return s.pending() || s.State == core.StateIncluded && !s.onDisk && !s.foundAgain()
}

func newStories() stories { return stories{byID: make(map[item.ID]*story)} }

func (ss *stories) tell(id item.ID) (core.Story, bool) {
	s, ok := ss.byID[id]
	if !ok {
		return core.Story{}, false
	}
	told := s.Story
	told.Final, told.Renewed = s.onDisk, 0
	told.Replicated = s.replicated()
	if told.State == core.StateExpired && !told.Final {
		told.State = core.StateUndecided
	}
	return told, true
}

// public takes out of a story an inclusion that is not final, since its batch may yet be replaced.
func (ss *stories) public(told core.Story) core.Story {
	if told.State != core.StateIncluded || told.Final {
		return told
	}
	switch told.Height = 0; {
	case told.Expiry <= ss.sweptAt:
		told.State = core.StateUndecided
	case told.Segment == set.Name{}:
		told.State = core.StateAccepted
	default:
		told.State = core.StateCovered
	}
	return told
}

// saved reports whether success is the right answer to a submission of the item.
func (ss *stories) saved(id item.ID) bool {
	s, ok := ss.byID[id]
	return ok && (s.State == core.StateIncluded || s.carried && s.pending())
}

// accept notes that an item is on disk with a proof that was checked.
func (ss *stories) accept(id item.ID, expiry item.Time) {
	s := ss.begin(id, expiry)
	if s.carried = true; s.State == core.StateLost {
		ss.move(s, core.StateAccepted)
	}
}

func (ss *stories) begin(id item.ID, expiry item.Time) *story {
	s, ok := ss.byID[id]
	if !ok {
		s = &story{Story: core.Story{ID: id, State: core.StateAccepted, Expiry: expiry}}
		ss.byID[id], ss.open = s, append(ss.open, s)
		ss.touch(s)
	}
	return s
}

func (ss *stories) cover(id item.ID, segment set.Name) {
	s, ok := ss.byID[id]
	if !ok || s.Final || s.Segment == segment {
		return
	}
	s.Segment = segment
	if s.State == core.StateAccepted || s.State == core.StateLost {
		ss.move(s, core.StateCovered)
	}
	ss.touch(s)
}

func (ss *stories) move(s *story, to core.State) {
	if s.State == core.StateLost {
		ss.lost--
	}
	if s.State = to; to == core.StateLost {
		s.Segment, s.carried = set.Name{}, false
		ss.lost++
	}
	ss.touch(s)
}

func (ss *stories) touch(s *story) {
	if !s.dirty {
		s.dirty, ss.dirty = true, append(ss.dirty, s)
	}
}

// sweep notes which items have passed their expiry, and forgets old stories. A batch may have
// such an item. With no chain, nobody will ever tell the relay, so the story ends undecided.
func (ss *stories) sweep(now, forgetBy item.Time, expiryEnds bool) {
	ss.overdue, ss.sweptAt, ss.sweptBy = 0, now, forgetBy
	ss.sweepShelf(now)
	ss.open = slices.DeleteFunc(ss.open, func(s *story) bool {
		if s.Expiry == 0 {
			s.expiresBy = now.Add(chain.Horizon)
		}
		if !s.Final && s.Expiry <= now && s.decidedBy == nil && (expiryEnds || s.State != core.StateUndecided) {
			s.Final, s.Height = expiryEnds, 0
			ss.move(s, core.StateUndecided)
		}
		if s.Final && ss.due(s) { // it has only now been found
			s.Renewed = now
		}
		switch {
		case s.Final:
			ss.ended = append(ss.ended, s)
			return true
		case ss.due(s):
			ss.shelve(s, now)
			return true
		case s.Expiry.Add(core.StoryRetention) < now:
			ss.overdue++
		}
		return false
	})
	for len(ss.ended) > 0 && ss.due(ss.ended[0]) {
		if ss.ended[0].State == core.StateLost {
			ss.lost--
		}
		delete(ss.byID, ss.ended[0].ID)
		ss.ended[0], ss.ended = nil, ss.ended[1:]
	}
}

// due reports whether a story's retention is over.
func (ss *stories) due(s *story) bool {
	return max(cmp.Or(s.Expiry, s.expiresBy), s.Renewed).Add(core.StoryRetention) < ss.sweptBy
}

func (ss *stories) changed() bool { return len(ss.dirty) > 0 }

// beginSave returns the stories that a checkpoint should carry.
func (ss *stories) beginSave() []core.Story {
	out := make([]core.Story, len(ss.dirty))
	for i, s := range ss.dirty {
		out[i], s.dirty = s.Story, false
	}
	ss.dirty = nil
	return out
}

func (ss *stories) endSave(written []core.Story, ok bool) {
	for _, w := range written {
		switch s := ss.byID[w.ID]; {
		case s == nil:
		case ok:
			s.onDisk = w.Final
		default:
			ss.touch(s)
		}
	}
}
