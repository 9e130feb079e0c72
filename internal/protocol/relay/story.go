package relay

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// stories is what became of each item that the relay accepted. An ending is
// told as final only once it is on disk, so that no restart can take it back.
type stories struct {
	byID  map[item.ID]*story
	open  []*story // not ended
	ended []*story // in the order that they ended
	dirty []*story // changed since the last checkpoint began
}

type story struct {
	core.Story      // Final here means ended
	carried    bool // this life of the relay has the item with a proof
	dirty      bool
	onDisk     bool // the ending is
}

func newStories() stories { return stories{byID: make(map[item.ID]*story)} }

func (ss *stories) tell(id item.ID) (core.Story, bool) {
	s, ok := ss.byID[id]
	if !ok {
		return core.Story{}, false
	}
	told := s.Story
	told.Final = s.onDisk
	return told, true
}

// saved reports whether success is the right answer to a submission of the item.
func (ss *stories) saved(id item.ID) bool {
	s, ok := ss.byID[id]
	return ok && (s.State == core.StateIncluded || s.carried && s.State != core.StateExpired)
}

func (ss *stories) accept(id item.ID, expiry item.Time) { ss.begin(id, expiry).carried = true }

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
	if s.Segment = segment; s.State == core.StateAccepted {
		s.State = core.StateCovered
	}
	ss.touch(s)
}

func (ss *stories) touch(s *story) {
	if !s.dirty {
		s.dirty, ss.dirty = true, append(ss.dirty, s)
	}
}

// sweep expires stories and forgets old ones. Where there is a chain, expiry by
// the clock is not the end: a batch from before it may yet be finalized.
func (ss *stories) sweep(now item.Time, expiryEnds bool) {
	forgotten := func(s *story) bool { return s.Expiry.Add(core.StoryRetention) < now }
	ss.open = slices.DeleteFunc(ss.open, func(s *story) bool {
		if !s.Final && s.Expiry <= now && s.State != core.StateExpired {
			s.State, s.Final = core.StateExpired, expiryEnds
			ss.touch(s)
		}
		if s.Final || forgotten(s) {
			ss.ended = append(ss.ended, s)
			return true
		}
		return false
	})
	for len(ss.ended) > 0 && forgotten(ss.ended[0]) {
		delete(ss.byID, ss.ended[0].ID)
		ss.ended[0], ss.ended = nil, ss.ended[1:]
	}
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

// restore takes in the stories from disk, of which the last for each item counts.
// They can be told at once, while the disk's proofs are still being checked.
func (ss *stories) restore(disk core.Recovered) {
	for _, w := range disk.Stories {
		s, ok := ss.byID[w.ID]
		if !ok {
			s = new(story)
			ss.byID[w.ID], ss.open = s, append(ss.open, s)
		}
		s.Story, s.onDisk = w, w.Final
	}
	for _, logged := range disk.Items {
		ss.begin(logged.Body.ID(), logged.Body.Expiry())
	}
}
