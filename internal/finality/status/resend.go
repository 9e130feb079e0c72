package status

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// The answer to a submission is a story too, and the item may be one that an earlier life saw included. New items
// can't all wait for a search, so the tags in the notices pick out those that do. A tag alone ends no story.
//
// Where the relay lacks tags that it would need, it can't tell such an item from a new one. To refuse both would stop it
// whenever the builders are away. So it takes the item, answers that it is undecided, and has it searched for like an inherited one.

// hindsight is what a relay knows of the chain as it was at its start.
type hindsight struct {
	peak        uint64 // no higher batch was final then
	peakKnown   bool
	level       uint64            // over a third of the builders know of no batch above this, and may lack those below
	likelyLevel bool              // over a third of the builders, but no quorum, know of no batch above its tip
	released    map[set.Name]bool // its own segments that this life has had, and let go
}

func (h *hindsight) notePeak(height uint64) {
	if !h.peakKnown || height < h.peak {
		h.peak, h.peakKnown = height, true
	}
}

// looksBack reports whether an item that was included before the start may still be alive.
func (t *Tracker) looksBack() bool {
	return t.mempool.Steady()-t.startedAt <= chain.Horizon
}

// earlierNotices lists those that the relay has of the batches that could include an item, from before its start or up to the last that it missed.
// It is blind if they are not all of those, or have only its own shard's tags, or it doesn't know the time.
func (t *Tracker) earlierNotices(past hindsight, expiry item.Time) (notices []*chain.Notice, blind bool) {
	if blind = !t.mempool.ClockTrusted(); !t.looksBack() {
		return nil, blind
	}
	f := t.follower
	kept := f.AllKept()
	if i := slices.IndexFunc(kept, t.sealedSinceStart); i >= 0 {
		past.notePeak(kept[i].Height() - 1)
	}
	for _, n := range kept {
		if past.peakKnown && n.Height() > past.peak && t.missed(n) {
			past.peak = n.Height()
		}
	}
	for _, n := range kept {
		if (!past.peakKnown || n.Height() <= past.peak) && expiry <= n.Head.LastExpiry {
			notices, blind = append(notices, n), blind || !n.Settlement.Whole()
		}
	}
	lacked := past.peak
	for f.Kept(lacked) != nil {
		lacked--
	}
	above := f.Kept(lacked + 1)
	return notices, blind || !past.peakKnown || lacked > 0 && (above == nil || expiry <= above.Head.LossBelow().Until)
}

// likelyNew is for an item that is in none of the relay's notices. Builders that lack batches rule it out only if the relay has every tag up to their height.
func (t *Tracker) likelyNew(id item.ID) bool {
	s := t.stories.byID[id]
	switch {
	case t.peakKnown:
		return false
	case t.likelyLevel:
		return true
	case s == nil || t.level == 0 || t.level > t.follower.Tip().Height():
		return false
	}
	_, blind := t.earlierNotices(hindsight{peak: t.follower.Tip().Height(), peakKnown: true}, s.Expiry)
	return !blind
}

// mayBeInLostBatch reports whether the builders' last denial of an item left that open.
func (t *Tracker) mayBeInLostBatch(body item.Body) bool {
	untold := t.absent[body.ID()].untold
	return untold != 0 && body.Expiry() <= untold
}

// missed reports whether a notice has a segment of the relay's that this life never had. One that starts
// cut off gets back only what is still live when it links, and a batch may have settled the rest since the start.
func (t *Tracker) missed(n *chain.Notice) bool {
	return slices.ContainsFunc(n.Settlement.Rows(), func(row chain.SettledRow) bool {
		name := row.Cell(t.seat.Origin)
		return row.Shard == t.seat.Shard && row.Origins.Has(t.seat.Origin) && !t.released[name] && t.mempool.Live(name) == nil
	})
}

// seeksPeak reports whether only the builders can tell how high the chain was at the start.
func (t *Tracker) seeksPeak() bool {
	return t.looksBack() && !t.peakKnown && !t.sealedSinceStart(t.follower.Tip())
}

func (t *Tracker) sealedSinceStart(n *chain.Notice) bool {
	started := t.tally.Latest(t.startedAt)
	return n != nil && started != 0 && n.Head.SealedAfter(started.Add(t.cadence.Of(chain.MaxAge)))
}

// predates reports whether an earlier life began an item's story. It is then no new item, and can wait for a search.
func (ss *stories) predates(id item.ID) bool {
	s, ok := ss.byID[id]
	return ok && s.inherited && !s.doubted
}

// doubt has a search clear the story of an item that the relay took blind.
func (ss *stories) doubt(id item.ID, unlikely bool) {
	if s, ok := ss.byID[id]; ok && s.pending() {
		s.inherited, s.doubted, s.unlikely = true, true, s.unlikely || unlikely
	}
}

// noteSighted marks the items that it took blind, and that a commit shows to be no new ones. So those can wait for their endings.
// An item of a batch since the start was in no earlier one, so its client need not wait until that batch is witnessed.
func (t *Tracker) noteSighted(unplaced []chain.Found) {
	for _, found := range unplaced {
		for _, body := range found.Bodies {
			switch s := t.stories.byID[body.ID()]; {
			case s == nil || !s.doubted:
			case found.Head.Date() < t.mempool.TimeAt(t.startedAt):
				s.sighted = true
			default:
				s.unlikely = true
			}
		}
	}
}

// noteLikely lets the clients of items that it took blind hear of replicas, while no quorum is in reach. The stories stay undecided.
func (t *Tracker) noteLikely(a *chain.Absence) {
	if a == nil {
		return
	}
	t.likelyLevel = a.Through <= t.follower.Tip().Height()
	for _, id := range a.Absent {
		if s := t.stories.byID[id]; s != nil {
			s.unlikely = true
		}
	}
}

func (ss *stories) awaitsPlacing(id item.ID) bool {
	s := ss.byID[id]
	return s != nil && s.sighted && s.inherited && s.seemsPending()
}

// receipt is the story in the answer to a submission. That is owed success, so where Tell would refuse to call the item pending, it is undecided.
func (t *Tracker) receipt(id item.ID) core.Story {
	story, _ := t.stories.retell(id)
	switch s := t.stories.byID[id]; {
	case s == nil || !s.seemsPending():
	case s.inherited && s.doubted:
		return s.undecided()
	case s.mayBeFinal() || t.unsaved(s):
		return core.Story{ID: id, State: core.StateUndecided, Expiry: s.Expiry, Replicated: story.Replicated}
	}
	return story
}

func (s *story) undecided() core.Story {
	return core.Story{ID: s.ID, State: core.StateUndecided, Expiry: s.Expiry, Replicated: s.unlikely && !s.untold && s.replicated()}
}

// tagged is for a task, since a horizon has 20 MB of tags at rated load.
func tagged(notices []*chain.Notice, ids []item.ID) map[item.ID]bool {
	found := make(map[item.ID]bool)
	for _, n := range notices {
		for _, id := range n.Settlement.MayIncludeAmong(ids) {
			found[id] = true
		}
	}
	return found
}
