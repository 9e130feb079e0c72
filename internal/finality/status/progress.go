package status

import (
	"iter"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Accepted notes that an item is on disk with a proof that was checked. It may be a copy of one whose fate the relay has told.
func (t *Tracker) Accepted(id item.ID, expiry item.Time) {
	had := t.stories.byID[id] != nil
	s := t.stories.begin(id, expiry)
	if _, told := t.finalFate(id); told && !had { // the disk has no open story to go back to, so the ending needn't wait for it
		s.onDisk = true
	}
	t.endByFate(id)
	s.carried, s.spared = true, false
	t.stories.apply(s, synced)
}

// Spared notes that the disk lacks some items after all.
func (t *Tracker) Spared(ids []item.ID) {
	for _, id := range ids {
		t.stories.byID[id].spared = true
	}
}

// Saved notes that the disk has some items with a proof.
func (t *Tracker) Saved(ids []item.ID) {
	t.stories.itemSaves++
	for _, id := range ids {
		if s := t.stories.byID[id]; s != nil {
			s.spared = false
		}
	}
}

// Saves counts the calls of Saved.
func (t *Tracker) Saves() uint64 { return t.stories.itemSaves }

// Unsaved implements boundary.Standings.
func (t *Tracker) Unsaved(ids []item.ID) bool {
	return slices.ContainsFunc(ids, func(id item.ID) bool { return t.stories.byID[id].untold() })
}

// Covered notes that some items' segment is under the relay's own proof.
func (t *Tracker) Covered(ids []item.ID, segment set.Name) {
	for _, id := range ids {
		t.stories.cover(id, segment)
		t.Resume(id)
	}
}

// Resume notes that an item is in a live segment. Its story goes on, if only a fast clock had it pass its expiry.
func (t *Tracker) Resume(id item.ID) { t.applyIfAlive(id, revived) }

func (t *Tracker) applyIfAlive(id item.ID, e event) {
	if s := t.stories.byID[id]; s != nil && s.Expiry > t.mempool.Time() {
		t.stories.apply(s, e)
	}
}

// Replicated notes that enough builders have synced some items.
func (t *Tracker) Replicated(ids []item.ID) {
	for _, id := range ids {
		if s := t.stories.byID[id]; s != nil {
			s.vouched = true
		}
	}
}

// Tied notes that all that the relay logs from now on waits for a replicated segment.
func (t *Tracker) Tied(segment *set.Segment) {
	for _, id := range segment.IDs() {
		if s := t.stories.byID[id]; s != nil {
			s.tiedIn = segment.Name()
		}
	}
}

// Lost notes that no batch will take some items' segment.
func (t *Tracker) Lost(ids []item.ID) {
	for _, id := range ids {
		t.stories.apply(t.stories.byID[id], missed)
	}
}

// LoseUnsignable is for the items that are in no segment when the key's term is over.
func (t *Tracker) LoseUnsignable() {
	if !t.mempool.TermIsOver() {
		return
	}
	for s := range t.stories.open.in(everyPage) {
		if s.State == core.StateAccepted {
			t.stories.apply(s, missed)
		}
	}
}

// GiveUp notes that the relay no longer has some items. Only those that a fast clock accepted can still be alive.
func (t *Tracker) GiveUp(ids []item.ID) {
	for _, id := range ids {
		t.applyIfAlive(id, missed)
	}
}

// Decided reports whether the chain has ended the stories of all of some items.
func (t *Tracker) Decided(ids iter.Seq2[int, item.ID]) bool {
	for _, id := range ids {
		s := t.stories.byID[id]
		if s == nil && t.interval == 0 { // only with no chain does a story end undecided
			var unread error
			if s, unread = t.stories.find(id, 0); unread != nil {
				return false
			}
		}
		if s != nil && (!s.Final || s.State == core.StateUndecided) {
			return false
		}
	}
	return true
}

// Reconcile makes the stories agree with the items that the disk holds.
func (t *Tracker) Reconcile(disk core.Recovered) {
	ss, held := &t.stories, make(map[item.ID]bool)
	for _, logged := range disk.Items {
		for _, body := range logged.Bodies {
			s := ss.begin(body.ID(), body.Expiry())
			ss.apply(s, synced)
			held[s.ID] = true
		}
	}
	for s := range disk.Column.Set.Segments() {
		t.earlier[s.Name()] = true
		for _, body := range s.Items() {
			id := ss.begin(body.ID(), body.Expiry()).ID
			ss.cover(id, s.Name())
			held[id] = true
		}
	}
	for s := range ss.open.in(everyPage) {
		s.stir()
		// A sound disk lets go of an item without an ending only when it has expired.
		if s.doubt = inherited; s.pending() && !held[s.ID] && t.mempool.Live(s.Segment) == nil {
			t.applyIfAlive(s.ID, missed)
		}
	}
}

// Returned takes up a segment of this relay's column that this life did not make. It is covered, but not durable
// here until the next checkpoint. It returns the items of which the disk had no trace.
func (t *Tracker) Returned(s *set.Segment) (forgotten []item.ID) {
	if t.looksBack() {
		t.earlier[s.Name()] = true
	}
	for _, body := range s.Items() {
		id := body.ID()
		if known, _ := t.stories.recall(id, body.Expiry()); known == nil {
			t.stories.begin(id, body.Expiry()).doubt, forgotten = inherited, append(forgotten, id)
		}
		t.stories.cover(id, s.Name())
	}
	return forgotten
}
