package boundary

import (
	"iter"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Standings is what a relay asks of its items' status before it admits one.
type Standings interface {
	// Recall comes before the rest, for each submission. It has the stories of its items at hand for a while, or refuses.
	Recall(ids []item.ID, bodies []item.Body) *core.Refusal
	// Standing says whether an item is new, held, included or unknown.
	Standing(item.ID) Standing
	// RulesOut returns the answer for items with an expiry that the chain would not include now, or nil.
	RulesOut(expiry item.Time) *core.Refusal
	// Vet asks whether a submission's items are new. If the application has objected, any that may be included must first be ruled out.
	Vet(ids []item.ID, bodies []item.Body, objected bool) Vetting
	// Receipt is what the answer to a submission says of an item.
	Receipt(item.ID) Receipt
	// Unsaved reports whether any of some items was spared, and the disk still lacks it. Saves changes when that may have.
	Unsaved([]item.ID) bool
	Saves() uint64
}

// Standing is what a relay knows of an item that is submitted. The zero value is a new item's.
type Standing struct {
	Saved bool // it is held or included, so success is the right answer
	Known bool // it has a story

	// Verdict is the answer to any copy of the item, or nil.
	Verdict *core.Refusal
}

// A Vetting finds out whether one submission's items are new.
type Vetting interface {
	// Doubtful reports whether an earlier life of the relay may have seen some included. If not, it never Waits.
	Doubtful() bool
	// Look reads the tags of recent batches. It is slow, and is safe in a task. It comes before the next two.
	Look()
	// Waits reports whether the submission must wait for the builders' word, and sets about getting that.
	Waits() bool
	// Took notes that the relay has logged those of the items that it lacked.
	Took([]item.ID)
}

// A Receipt is an item's story, for the answer to a submission.
type Receipt struct {
	core.Story
	Withheld *core.Refusal // a client may not hear the story yet
	// Suspect says that the item may be included, though its story is pending. An answer that has time should wait to hear.
	Suspect bool
}

// Novelty is what enough builders' vouchers say of a segment's items. All but the height has a bit for each chain.GroupOf those.
type Novelty struct {
	Height   uint64 // the relay's tip when it first had the segment
	Repeated uint64 // they have found an item in a batch
	Passed   uint64 // they have found none, if they have looked
	Level    uint64 // and know of no batch above the height
	Likely   uint64 // or have looked in every batch up to the height, and in all that they know of
	Sure     uint64 // and have caught up with the chain
}

// Progress is how a relay tells its items' status how far each has come.
type Progress interface {
	Accepted(id item.ID, expiry item.Time)
	// Spared reports items that were accepted without being logged. No client hears of them until they are Saved.
	Spared([]item.ID)
	Saved([]item.ID)
	Unsaved([]item.ID) bool
	// Covered reports items whose segment is under the relay's own proof.
	Covered([]item.ID, set.Name)
	// Lost reports items whose segment no batch will take.
	Lost([]item.ID)
	// GiveUp reports items that the relay no longer has.
	GiveUp([]item.ID)
	// Decided reports whether the chain has settled the fates of all of some items. It stops at the first that is open, since an ID may take hashing.
	Decided(iter.Seq2[int, item.ID]) bool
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

	// Returned reports a live segment that an earlier life made. It returns the items that had no story.
	Returned(*set.Segment) (forgotten []item.ID)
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
