package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// maxSought items that have no story may wait for a search: two seconds' worth.
	maxSought = 4 * chain.MaxInquiry
	// After maxFound stories, at 10 MB, a search begins one only for an item that it was for.
	maxFound = 1 << 16
	// absentFor is how long the builders' word that an item is in no batch is passed on.
	absentFor set.Ticks = 2
)

// recall is how a relay finds out what an earlier life may have known.
//
// No relay can tell an old or empty disk from its own latest. Invariant: it says nothing of an
// item that an earlier life may have seen included, until builders have searched their batches for it.
// That goes for each story that it inherits with no ending, and for any item of which it has no
// story. Another relay may have accepted such an item, and a client behind a balancer can't tell them apart.
type recall struct {
	sought []item.ID           // that clients have asked about, oldest first
	absent map[item.ID]absence // what builders last said of one of those
	// Clients and the disk take turns, since strangers can ask about anything.
	clientsNext bool
	searched    []item.ID // in the last search
	earliest    item.Time // the least expiry that it was for
	tracing
	begun int // stories, by searches
}

// An absence is the builders' word that no batch which they have includes an item.
type absence struct {
	at     time.Duration
	traced bool      // nor has a lost one, by its tags
	untold item.Time // a lost one may, if the item expires by then
}

// Tell is Story for clients. It returns core.ErrCatchingUp until it can vouch for the answer, and sets about that.
func (r *Relay) Tell(id item.ID) (_ core.Story, known bool, _ *core.Refusal) {
	story, known := r.stories.retell(id)
	r.stories.want(id)
	switch s := r.stories.byID[id]; {
	case known && r.cannotEnd(id):
		return core.Story{}, false, errRemoved
	case known && s.pending() && s.Expiry <= r.mesh.Time() && !r.tellsExpiry(): // it has expired, or the clock is wrong
		s.asked = true
		return core.Story{}, false, core.ErrCatchingUp
	case r.stories.withheld(id):
		return core.Story{}, false, errUntold
	case known && (!s.inherited || s.Final):
	case known && s.doubted && !s.sighted && (s.pending() || s.State == core.StateUndecided):
		return s.undecided(), true, nil
	case !known && (!r.remembers || r.recovering != nil): // peers may yet bring it back
		return core.Story{}, false, core.ErrCatchingUp
	case r.cfg.Genesis.BlockInterval() == 0:
	case !known && r.stories.overflow:
		return core.Story{}, false, errOverflow
	case known && s.State != core.StateLost:
		s.asked = true
		return core.Story{}, false, core.ErrCatchingUp
	case !r.denied(id): // the relay holds no copy, so no notice would tell it
		if len(r.sought) < maxSought && !slices.Contains(r.sought, id) {
			r.sought = append(r.sought, id)
		}
		return core.Story{}, false, core.ErrCatchingUp
	}
	return story, known, nil
}

// retell is tell for clients.
func (ss *stories) retell(id item.ID) (core.Story, bool) {
	story, known := ss.tell(id)
	if s := ss.byID[id]; known && s.untold && s.seemsPending() {
		return s.undecided(), true
	}
	story.Final = story.Final || known && ss.byID[id].foundAgain()
	return ss.public(story), known
}

func (s *story) foundAgain() bool { return s.inherited && s.Final && s.State == core.StateIncluded }

func (r *Relay) lately(id item.ID) bool {
	word, said := r.absent[id]
	return said && r.mesh.Steady()-word.at < r.cfg.Genesis.Tick().Of(absentFor)
}

// denied reports whether builders have lately said that an item is in no batch, and no loss leaves that in doubt.
func (r *Relay) denied(id item.ID) bool {
	word := r.absent[id]
	return r.lately(id) && (word.traced || !r.lostLately() && (word.untold == 0 || word.untold.Add(core.StoryRetention) < r.mesh.Time()))
}

// search is called once a tick. It waits for the relay to catch up, which ends most stories for nothing.
func (r *Relay) search() {
	maps.DeleteFunc(r.absent, func(id item.ID, _ absence) bool { return !r.lately(id) })
	if r.cfg.Genesis.BlockInterval() == 0 || !r.remembers || r.recovering != nil {
		return
	}
	ids := r.stories.unrecalled(chain.MaxInquiry)
	if traced := r.trace(); len(traced) > 0 {
		ids = traced
	}
	if len(r.sought) > 0 && (r.clientsNext || len(ids) == 0) {
		ids, r.clientsNext = slices.Clone(r.sought[:min(len(r.sought), chain.MaxInquiry)]), true
	} else {
		r.clientsNext = false
	}
	if len(ids) == 0 && r.mesh.Ticks()%traceTicks == 0 {
		ids, r.stories.wanted = r.stories.wanted, nil
	}
	earliest, undated := r.mesh.Time(), false
	for _, id := range ids {
		if s, known := r.stories.byID[id]; known {
			earliest = min(earliest, s.Expiry)
		} else {
			earliest, undated = min(earliest, r.mesh.Time().Add(-core.StoryRetention)), true
		}
	}
	if len(ids) == 0 && !r.seeksPeak() && !r.finality.Tally.Unfed() || !r.finality.Follower.Search(ids, earliest, undated) {
		return
	}
	if r.searched, r.earliest = ids, earliest; r.clientsNext { // a client that is still waiting asks again
		r.sought = slices.Delete(r.sought, 0, len(ids))
	} else {
		r.traced = nil
	}
	r.clientsNext = !r.clientsNext
}

// unsearched is for extra searches. It is empty unless the inherited stories are more than one search takes.
func (r *Relay) unsearched() (doubts []follower.Doubt) {
	if ids := r.stories.unrecalled(chain.MaxInquiry + follower.MaxFurther); len(ids) > chain.MaxInquiry && r.remembers && r.recovering == nil {
		for _, id := range ids {
			doubts = append(doubts, follower.Doubt{ID: id, Expiry: r.stories.byID[id].Expiry})
		}
	}
	return doubts
}

// unrecalled lists a few inherited stories that wait for a search, but for the lost, which clients ask about.
// Those that a client waits for take the places of the last that none does.
func (ss *stories) unrecalled(most int) (ids []item.ID) {
	var unasked []int // places in ids
	for _, s := range ss.open {
		switch last := len(unasked) - 1; {
		case !s.inherited || s.Final || s.State == core.StateLost:
		case len(ids) < most:
			if ids = append(ids, s.ID); !s.asked {
				unasked = append(unasked, len(ids)-1)
			}
		case s.asked && last >= 0:
			ids[unasked[last]], unasked = s.ID, unasked[:last]
		}
	}
	return ids
}

func (r *Relay) recalled(f *chain.Findings) {
	if f.Current {
		r.notePeak(f.Through)
	}
	r.endTraced(f)
	r.noteSighted(f.Unplaced)
	untold := r.untold(f)
	for _, id := range f.Absent {
		s, known := r.stories.byID[id]
		if known && s.State == core.StateIncluded && !s.Final && s.decidedBy == nil && s.Height > r.lostHeight() {
			if !r.replaced(s, f.Through) {
				continue
			}
			if s.Height, s.decidedAt = 0, 0; r.mesh.Live(s.Segment) != nil {
				r.stories.move(s, core.StateCovered)
			} else {
				r.stories.move(s, core.StateLost)
			}
		}
		if known && s.State != core.StateLost {
			s.untold = s.untold || s.inherited && s.Expiry <= untold
			s.inherited = s.foundAgain() // or else, from here on, a notice or a verdict tells
		} else {
			r.absent[id] = absence{at: r.mesh.Steady(), untold: untold}
		}
	}
	r.noteTraced(f)
	for _, found := range f.Included {
		for _, body := range found.Bodies {
			id := body.ID()
			if r.stories.byID[id] == nil {
				if r.begun++; r.begun > maxFound && !slices.Contains(r.searched, id) {
					continue
				}
			}
			r.stories.found(id, body.Expiry(), found.Head.Height)
		}
	}
}

// replaced reports whether another batch has taken the place of the one that included an item. A builder's word that it
// lacks the item is not enough: it may lie, or have searched through a height that gives the batch up as lost.
func (r *Relay) replaced(s *story, through uint64) bool {
	n := r.finality.Follower.Kept(s.Height)
	return n != nil && !n.Settlement.Tags(s.Segment.Row(), s.ID) && through <= r.finality.Follower.Tip().Height()
}

// found ends a story as a search has. If the disk has none to go back to, it needn't wait for a checkpoint: the next life would search again.
func (ss *stories) found(id item.ID, expiry item.Time, height uint64) {
	if ss.byID[id] == nil {
		ss.begin(id, expiry).onDisk = true
	}
	ss.date(id, expiry)
	ss.end(id, height)
}

// date gives its expiry to a story that a tag began.
func (ss *stories) date(id item.ID, expiry item.Time) {
	if s := ss.byID[id]; s != nil && s.Expiry == 0 {
		s.Expiry = expiry
		ss.touch(s)
	}
}
