package status

import (
	"slices"
	"time"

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
	lost      int                      // in StateLost
	endings   [len(transitions)]uint64 // by event
	saves     uint64                   // endings that have reached the disk
	itemSaves uint64                   // see Saves
	overdue   int                      // open for longer than StoryRetention after their expiries
	sweptAt   item.Time                // the time of the last sweep
	sweptBy   item.Time                // what forgetsBy was at the last sweep
	byID      map[item.ID]*story
	open      openStories
	dirty     []*story // changed since the last checkpoint began

	newEnding bool // some story has ended since the last save began
	shelf
	archive
}

type story struct {
	core.Story      // Final here means ended
	carried    bool // this life of the relay has the item with a proof
	spared     bool // and the disk does not
	doubt      doubt
	suspect    bool // a tag, or some builder's voucher, says that a batch has it already
	vouched    bool // for, in this life, by over a third of the builders
	dirty      bool
	onDisk     bool // the ending is, or needn't wait for that
	filed      bool // the disk finds the ending, as it is now

	restsUntil time.Duration // see release
	through    uint64        // no batch up to this height has it, as far as the relay has been told
	endedAt    item.Time     // by the first sweep since
	rumoured   int           // ticks for which builders have taken its batch as witnessed, and too few have, or too few have the batch
	tiedIn     set.Name      // its last replicated segment that later ones wait for. It may have come again, in another
	page       *page         // while it is open
	decidedBy  *chain.Notice // says that it is included, and is not witnessed yet
}

func (s *story) pending() bool { return s.State == core.StateAccepted || s.State == core.StateCovered }

// untold reports whether a crash could leave nothing of an item. Neither a client nor the disk then gets its story. The story may be nil.
func (s *story) untold() bool { return s != nil && s.spared && !s.Final }

func newStories(disk core.Endings) stories {
	return stories{byID: make(map[item.ID]*story), archive: archive{disk: disk}}
}

// saved reports whether success is the right answer to a submission of the item.
func (ss *stories) saved(id item.ID) bool {
	s, ok := ss.byID[id]
	return ok && (s.State == core.StateIncluded || s.carried && s.pending())
}

func (ss *stories) begin(id item.ID, expiry item.Time) *story {
	s, err := ss.recall(id, expiry)
	if s == nil {
		if s = (&story{Story: core.Story{ID: id, State: core.StateAccepted, Expiry: expiry}}); err != nil {
			s.doubt = inherited // it may have ended
		}
		ss.byID[id] = s
		ss.open.add(s)
		ss.touch(s)
	}
	return s
}

func (ss *stories) touch(s *story) {
	s.stir()
	if s.filed = false; !s.dirty {
		s.dirty, ss.dirty = true, append(ss.dirty, s)
	}
}

// sweep applies an event to the items that have passed their expiry, and takes those that have ended off the open list.
func (ss *stories) sweep(now, forgetBy item.Time, atExpiry event) {
	ss.overdue, ss.sweptAt, ss.sweptBy = 0, now, forgetBy
	ss.sweepShelf(now)
	ss.open.sweep(now, func(s *story) bool {
		if !s.Final && s.Expiry <= now && s.decidedBy == nil && ss.apply(s, atExpiry) {
			s.Height = 0
		}
		if s.Final && ss.due(s) { // it has only now been found
			ss.renew(s, now)
		}
		switch {
		case s.Final:
			s.endedAt, ss.ended = now, append(ss.ended, s)
			return true
		case ss.due(s):
			ss.shelve(s, now)
			return true
		case s.Expiry.Add(core.StoryRetention) < now:
			ss.overdue++
		}
		return false
	})
}

// due reports whether a story's retention is over.
func (ss *stories) due(s *story) bool {
	return max(s.Expiry, s.Renewed).Add(core.StoryRetention) < ss.sweptBy
}

// beginSave returns the stories that a checkpoint should carry.
func (ss *stories) beginSave() []core.Story {
	return ss.takeDirty(func(s *story) bool { return !s.untold() })
}

func (ss *stories) takeDirty(picks func(*story) bool) (taken []core.Story) {
	ss.newEnding = false
	ss.dirty = slices.DeleteFunc(ss.dirty, func(s *story) bool {
		if picks(s) {
			taken, s.dirty = append(taken, s.Story), false
		}
		return !s.dirty
	})
	return taken
}

func (ss *stories) endSave(written []core.Story, ok bool) {
	for _, w := range written {
		switch s := ss.byID[w.ID]; {
		case s == nil:
		case ok:
			if s.onDisk, s.filed = w.Final, w.Final && !s.dirty; s.onDisk {
				ss.saves++
			}
		default:
			ss.touch(s)
		}
	}
}

// replicated reports whether enough builders will keep the item: they have vouched for it, or it is in a witnessed batch.
// Their votes alone won't do, since they delete a batch that is replaced.
func (s *story) replicated() bool {
	if s.State == core.StateIncluded {
		return s.Final || s.vouched
	}
	return s.vouched && s.pending()
}

// restore takes in the open stories from disk, of which the last for each item counts.
func (ss *stories) restore(written []core.Story) {
	var restored []*story
	for _, w := range written {
		if s := ss.byID[w.ID]; s != nil {
			s.Story = w
		} else if !w.Final {
			s = &story{Story: w}
			ss.byID[w.ID], restored = s, append(restored, s)
		}
	}
	for _, s := range restored {
		if s.State == core.StateLost {
			ss.lost++
		}
		switch {
		case s.Final:
			delete(ss.byID, s.ID)
		case s.onShelf():
			s.doubt = inherited
			ss.putOnShelf(s)
		default:
			ss.open.add(s)
		}
	}
}
