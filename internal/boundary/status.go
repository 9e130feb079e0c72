package boundary

import (
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Standings is what a relay asks of its items' status before it admits one.
type Standings interface {
	// Standing says whether an item is new, held, included or unknown.
	Standing(item.ID) Standing
	// RulesOut returns the answer for items with an expiry that the chain would not include now, or nil.
	RulesOut(expiry item.Time) *core.Refusal
	// LookBack returns a test of which items a batch from before the relay's start may have, or nil if there is no such batch.
	// The test is slow, and is safe in a task. It is blind if the relay lacks what it would need to tell.
	LookBack([]item.ID, []item.Body) (mayInclude func() map[item.ID]bool, blind bool)
	// Copies returns a test of which items a final batch probably has, from another relay. The test is for a task.
	Copies([]item.ID, []item.Body) func() map[item.ID]bool
	// Copied notes that such an item was taken, so that it is not called pending.
	Copied(item.ID)
	// Seek has the builders searched for an item whose standing is unsure.
	Seek(item.ID)
	// LeftOpen reports whether the last search could not rule out that a lost batch has an item.
	LeftOpen(item.Body) bool
	// Doubt notes that an item was taken blind, so that it is searched for afterwards.
	Doubt(item.ID)
	// Receipt is the story for the answer to a submission. With a refusal, a client may not hear the story yet.
	Receipt(item.ID) (core.Story, *core.Refusal)
}

// Standing is what a relay knows of an item that is submitted. The zero value is a new item's.
type Standing struct {
	Saved    bool // it is held or included, so success is the right answer
	Known    bool // it has a story
	Unsure   bool // a search could tell of an inclusion that the relay has forgotten
	Predates bool // its story began before the relay's start
	Blank    bool // the relay has yet to learn what it accepted before its start

	// Verdict is the answer to any copy of the item, or nil.
	Verdict *core.Refusal
}

// Progress is how a relay tells its items' status how far each has come.
type Progress interface {
	Accepted(id item.ID, expiry item.Time)
	// Covered reports items whose segment is under the relay's own proof.
	Covered([]item.ID, set.Name)
	// Lost reports items whose segment no batch will take.
	Lost([]item.ID)
	// GiveUp reports items that the relay no longer has.
	GiveUp([]item.ID)
	// Decided reports whether the chain has settled the fates of all of some items.
	Decided([]item.ID) bool
}

// Stories is items' status, as the keeper of a relay's disk sees it. A checkpoint saves stories and segments
// together, so that no segment leaves the disk before its items' endings are there.
type Stories interface {
	Progress
	Standing(item.ID) Standing
	Story(item.ID) (core.Story, bool)

	// Start takes what the disk seems to hold, and Reconcile what it holds after all, if that is less. Recovered follows.
	Start(core.Recovered)
	Reconcile(core.Recovered)
	Recovered()

	// Returned reports a live segment that an earlier life made. Forgotten says that some item in it had no story.
	Returned(*set.Segment) (forgotten bool)
	// Resume reports an item that is live again, and Dropped a segment that may no longer be.
	Resume(item.ID)
	Dropped(*set.Segment)

	// Changed reports whether BeginSave would return any story.
	Changed() bool
	// BeginSave also returns the time by which the disk may forget old stories. EndSave follows.
	BeginSave() (changed []core.Story, forgetBy item.Time)
	// BeginSaveEndings returns only the stories that have ended since the last save began. If there are any, EndSave follows.
	BeginSaveEndings() []core.Story
	EndSave(written []core.Story, synced bool)
}
