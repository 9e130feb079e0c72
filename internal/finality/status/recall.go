package status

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
	// maxSought items that have no story may wait for a search: two seconds' worth. Within a tick, so may as many more as extra searches take.
	maxSought = 4 * chain.MaxInquiry
	// After maxFound stories, at 10 MB, a search begins one only for an item that it was for.
	maxFound = 1 << 16
	// absentFor is how long the builders' word that an item is in no batch is passed on.
	absentFor set.Ticks = 2
	// The evidence for a relay's old stories is hundreds of kilobytes, and a third of the relays may start at once. So unless a client
	// asks, they take turns: turnRelays begin in each tick, or more if that would take over mostTurns.
	turnRelays, mostTurns = 100, 40
)

// recall is how a relay finds out what an earlier life may have known.
//
// No relay can tell an old or empty disk from its own latest. Invariant: it says nothing of an
// item that an earlier life may have seen included, until builders have searched their batches for it.
// That goes for each story that it inherits with no ending, and for any item of which it has no
// story. Another relay may have accepted such an item, and a client behind a balancer can't tell them apart.
type recall struct {
	sought    []item.ID            // that clients have asked about, oldest first
	absent    map[item.ID]absence  // what builders last said of one of those
	elsewhere map[item.ID]sighting // or that they have it pending, from another relay
	// Clients and the disk take turns, since strangers can ask about anything.
	clientsNext bool
	searched    []item.ID // in the last search
	earliest    item.Time // the least expiry that it was for
	turn        uint64    // the tick from which it searches for stories that no client has asked about
	// A search that finds all its items brings no quorum's word of what is witnessed. If the relay needs that, an empty search comes next.
	ungathered bool
	tracing
	begun int // stories, by searches
}

// An absence is the builders' word that no batch which they have includes an item.
type absence struct {
	at     time.Duration
	traced bool      // nor has a lost one, by its tags
	untold item.Time // a lost one may, if the item expires by then
}

// A sighting is the builders' word that an item is pending.
type sighting struct {
	at     time.Duration
	expiry item.Time
}

// pendingElsewhere reports whether builders have lately said so.
func (t *Tracker) pendingElsewhere(id item.ID) bool {
	word, said := t.elsewhere[id]
	return said && t.mempool.Steady()-word.at < t.cadence.Of(absentFor)
}

func (t *Tracker) lately(id item.ID) bool {
	word, said := t.absent[id]
	return said && t.mempool.Steady()-word.at < t.cadence.Of(absentFor)
}

// denied reports whether builders have lately said that an item is in no batch, and no loss leaves that in doubt.
func (t *Tracker) denied(id item.ID) bool {
	word := t.absent[id]
	return t.lately(id) && (word.traced || !t.lostLately() && (word.untold == 0 || word.untold.Add(core.StoryRetention) < t.mempool.Time()))
}

// search is called once a tick. It waits for the relay to catch up, which ends most stories for nothing.
func (t *Tracker) search() {
	maps.DeleteFunc(t.absent, func(id item.ID, _ absence) bool { return !t.lately(id) })
	maps.DeleteFunc(t.elsewhere, func(id item.ID, _ sighting) bool { return !t.pendingElsewhere(id) })
	t.forgetEvidence()
	t.sought = slices.DeleteFunc(t.sought, func(id item.ID) bool {
		return t.evidence[id] == nil && t.stories.byID[id] != nil && t.stories.byID[id].Final
	})
	if !t.remembers || t.recovering {
		return
	}
	ids := t.unrecalled(chain.MaxInquiry)
	t.sift(t.sifting.noteFailed() || len(ids) == chain.MaxInquiry)
	if t.ungathered && len(t.searched) > 0 && t.tally.Unfed() {
		if t.follower.Asker().Search(nil, t.mempool.Time(), false) {
			t.searched = nil
		}
		return
	}
	if traced := t.trace(); len(traced) > 0 {
		ids = traced
	}
	if len(t.sought) > 0 && (t.clientsNext || len(ids) == 0) {
		ids, t.clientsNext = slices.Clone(t.sought[:min(len(t.sought), chain.MaxInquiry)]), true
	} else {
		t.clientsNext = false
	}
	if len(ids) == 0 && t.mempool.Ticks()%traceTicks == 0 {
		ids, t.stories.wanted = t.stories.wanted, nil
	}
	earliest, undated := t.mempool.Time(), false
	for _, id := range ids {
		if s, known := t.stories.byID[id]; known {
			earliest = min(earliest, s.Expiry)
		} else if wanted := t.evidence[id]; wanted != nil {
			earliest = min(earliest, wanted.expiry)
		} else {
			earliest, undated = min(earliest, t.mempool.Time().Add(-core.StoryRetention)), true
		}
	}
	if len(ids) == 0 && !t.seeksPeak() && !t.tally.Unfed() || !t.follower.Asker().Search(ids, earliest, undated) {
		return
	}
	if t.searched, t.earliest = ids, earliest; t.clientsNext { // a client that is still waiting asks again
		t.sought = slices.Delete(t.sought, 0, len(ids))
	} else {
		t.traced = nil
	}
	t.clientsNext = !t.clientsNext
}

// searchFurther gives extra searches the items with no story that this tick's search had no room for.
// Those that are still too many lose their places, since their clients would be gone before their turns.
func (t *Tracker) searchFurther() {
	var undated []follower.Doubt
	t.sought = slices.DeleteFunc(t.sought, func(id item.ID) bool {
		unknown := t.stories.byID[id] == nil && t.evidence[id] == nil && t.remembers && !t.recovering
		if unknown {
			undated = append(undated, follower.Doubt{ID: id, Expiry: t.mempool.Time().Add(-core.StoryRetention)})
		}
		return unknown
	})
	for _, d := range t.follower.Asker().SearchFurther(undated) {
		t.sought = append(t.sought, d.ID)
	}
	t.sought = t.sought[:min(len(t.sought), maxSought)]
}

// unsearched is for extra searches. It is empty unless the inherited stories are more than one search takes.
func (t *Tracker) unsearched() (doubts []follower.Doubt) {
	if ids := t.unrecalled(chain.MaxInquiry + follower.MaxFurther); len(ids) > chain.MaxInquiry && t.remembers && !t.recovering {
		for _, id := range ids {
			doubts = append(doubts, follower.Doubt{ID: id, Expiry: t.stories.byID[id].Expiry})
		}
	}
	return doubts
}

// unrecalled lists a few inherited stories that wait for a search, but for the lost, which clients ask about.
// Those that a client waits for take the places of the last that none does.
func (t *Tracker) unrecalled(most int) (ids []item.ID) {
	var unasked []int // places in ids
	early := t.mempool.Ticks() < t.turn
	for _, s := range t.stories.open {
		switch last := len(unasked) - 1; {
		case !s.inherited || s.Final || s.State == core.StateLost || early && !s.asked && !s.doubted:
		case len(ids) < most:
			if ids = append(ids, s.ID); !s.urgent() {
				unasked = append(unasked, len(ids)-1)
			}
		case s.urgent() && last >= 0:
			ids[unasked[last]], unasked = s.ID, unasked[:last]
		}
	}
	return ids
}

// urgent is for an inherited story. The client of one that was taken blind waits for its answer.
func (s *story) urgent() bool { return (s.asked || s.doubted) && !s.unlikely }

func (t *Tracker) recalled(f *chain.Findings) {
	if t.ungathered = !f.Current && len(f.Included)+len(f.Unplaced) > 0; f.Current {
		t.notePeak(f.Through)
	}
	t.endTraced(f)
	t.noteSighted(f.Unplaced)
	t.noteLikely(f.Likely)
	t.level = max(t.level, f.Level)
	untold := t.untold(f)
	for _, id := range f.Absent {
		s, known := t.stories.byID[id]
		if known && s.State == core.StateIncluded && !s.Final && s.decidedBy == nil && s.Height > t.lostHeight() {
			if !t.replaced(s, f.Through) {
				continue
			}
			if s.Height, s.decidedAt = 0, 0; t.mempool.Live(s.Segment) != nil {
				t.stories.apply(s, reorged)
			} else {
				t.stories.apply(s, orphaned)
			}
		}
		if known && s.State != core.StateLost {
			s.untold = s.untold || s.inherited && s.Expiry <= untold
			s.inherited = s.foundAgain() // or else, from here on, a notice or a verdict tells
		} else {
			t.absent[id] = absence{at: t.mempool.Steady(), untold: untold}
		}
	}
	for _, pending := range f.Pending {
		t.elsewhere[pending.ID] = sighting{t.mempool.Steady(), pending.Expiry}
	}
	t.noteTraced(f)
	for _, found := range f.Included {
		t.keepEvidence(found)
		for _, body := range found.Bodies {
			id := body.ID()
			if t.stories.byID[id] == nil {
				if t.begun++; t.begun > maxFound && !slices.Contains(t.searched, id) {
					continue
				}
			}
			t.stories.found(id, body.Expiry(), found.Head.Height)
		}
	}
}

// replaced reports whether another batch has taken the place of the one that included an item. A builder's word that it
// lacks the item is not enough: it may lie, or have searched through a height that gives the batch up as lost.
func (t *Tracker) replaced(s *story, through uint64) bool {
	n := t.follower.Kept(s.Height)
	return n != nil && !n.Settlement.Tags(s.Segment.Row(), s.ID) && through <= t.follower.Tip().Height()
}

// found ends a story as a search has. If the disk has none to go back to, it needn't wait for a checkpoint: the next life would search again.
func (ss *stories) found(id item.ID, expiry item.Time, height uint64) {
	if ss.byID[id] == nil {
		ss.begin(id, expiry).onDisk = true
	}
	ss.end(id, height)
}
