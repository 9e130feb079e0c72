package status

import (
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// final is the one test of whether a client hears that a story will never change. The story must have ended, which
// takes a witnessed batch, so that no reorg can take it back. And it must be on the disk, so that no restart can.
func (s *story) final() bool { return s.onDisk || s.foundAgain() }

// foundAgain is for an inclusion that was final before this life knew of it. It need not wait for the disk: the next life would ask again.
func (s *story) foundAgain() bool {
	return (s.doubt != none || s.suspect) && s.Final && s.State == core.StateIncluded
}

// seemsPending is pending as a client sees it.
func (s *story) seemsPending() bool {
	return s.pending() || s.State == core.StateIncluded && !s.final()
}

// Tell is a story as a client hears it. It returns core.ErrCatchingUp until it can vouch for the answer, and sets about that.
func (t *Tracker) Tell(id item.ID) (_ core.Story, known bool, refusal *core.Refusal) {
	_, unread := t.stories.recall(id, 0)
	t.stories.want(id)
	t.endByFate(id)
	ending, told := t.finalFate(id)
	switch s, elsewhere := t.stories.byID[id], t.lately(id); {
	case s == nil && told:
		if refusal = t.pin(ending); refusal == nil {
			return ending, true, nil
		}
	case s == nil && (!t.remembers || t.recovering): // peers may yet bring it back
		refusal = core.ErrCatchingUp
	case s == nil && elsewhere.Finding == follower.Absent && elsewhere.Fate.Outcome == chain.Pending: // it has no segment, since this relay doesn't carry it
		return core.Story{ID: id, State: core.StateCovered, Expiry: elsewhere.Fate.Expiry}, true, nil
	case s == nil:
		if refusal = t.judge.confirm(id); refusal == nil && unread != nil {
			refusal = errUnreadable
		}
	case s.untold(): // for a tick or so
		refusal = core.ErrCatchingUp
	case t.cannotEnd(id):
		refusal = errRemoved
	case s.pending() && s.Expiry <= t.mempool.Time() && !t.mempool.TellsExpiry(): // it has expired, or the clock is wrong
		refusal = core.ErrCatchingUp
	case s.doubt == untraced && s.seemsPending():
		refusal = errUntraced
	case t.unsaved(s):
		refusal = errUnsaved
	case s.mayBeFinal() && s.doubt == none:
		story, _ := t.stories.retell(id) // by which other items may still come after it
		return story, false, errNoQuorum
	case s.doubt == none || s.doubt == untraced && s.State != core.StateLost || s.Final:
	case s.doubt.undecided() && t.fates.recall(id).Outcome != chain.Final && (s.pending() || s.State == core.StateUndecided || s.doubt == unlikely && s.seemsPending()): // as its receipt said, though a block has taken it since
		return s.undecided(), true, nil
	default:
		refusal = t.judge.confirm(id)
	}
	if refusal != nil {
		return core.Story{}, false, refusal
	}
	story, known := t.stories.retell(id)
	return story, known, nil
}

// IsTied reports whether an item is still in a segment that was Tied, or has gone from there into a batch.
func (t *Tracker) IsTied(id item.ID) bool {
	s := t.stories.byID[id]
	return s != nil && s.tiedIn != set.Name{} && (s.State == core.StateIncluded || t.mempool.Live(s.tiedIn) != nil)
}

// Story is what the relay has on an item, for its own use. Final there means that the ending is on the disk.
func (t *Tracker) Story(id item.ID) (core.Story, bool) {
	s, _ := t.stories.find(id, 0)
	return s.tell()
}

// Public is a Story as a client may hear it.
func (t *Tracker) Public(story core.Story) core.Story { return t.stories.public(story) }

// tell takes nil for no story.
func (s *story) tell() (core.Story, bool) {
	if s == nil {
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

// retell is tell for clients.
func (ss *stories) retell(id item.ID) (core.Story, bool) {
	s := ss.byID[id]
	story, known := s.tell()
	if known && s.doubt == untraced && s.seemsPending() {
		return s.undecided(), true
	}
	story.Final = known && s.final()
	return ss.public(story), known
}

func (s *story) undecided() core.Story {
	return core.Story{ID: s.ID, State: core.StateUndecided, Expiry: s.Expiry, Replicated: s.doubt == unlikely && s.replicated()}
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

// saveWithin is for how long a witnessed item may seem pending, while its ending is on its way to the disk.
const saveWithin set.Ticks = 4

// unsaved reports whether that time is up.
func (t *Tracker) unsaved(s *story) bool {
	return s.Final && s.seemsPending() && s.endedAt != 0 && t.mempool.Time().Sub(s.endedAt) > t.cadence.Of(saveWithin)
}

// rumourTicks is for how long an item may seem pending, once builders serve its batch. A pledge that was missed comes again by then.
const rumourTicks = 6

// mayBeFinal reports whether some builders have taken the item's batch as witnessed for too long for the item to be called pending.
func (s *story) mayBeFinal() bool { return s.decidedBy != nil && s.rumoured > rumourTicks }

var errNoQuorum = core.Refuse(core.CodeNotReady, "some builders say that the item's batch is final, but too few that have the batch are in reach for this relay to be sure; try again, or ask a builder")

var errUntraced = core.Refuse(core.CodeNotReady, "the chain has lost a batch and its tags, and this relay can't tell whether that had the item; try again later. Sending the same bytes again is safe")

var errUnsaved = core.Refuse(core.CodeNotReady, "this relay's disk has not taken the end of the item's story; ask /v1/fates, or another node")

var errRemoved = core.Refuse(core.CodeRemoved, "this relay's key has left the roster, so it can't tell whether the item is carried or included; send the same bytes to another relay, or ask a builder, and sign no other in its place")

// cannotEnd is for an item that has a story. A relay whose term is over hears no more of the chain.
func (t *Tracker) cannotEnd(id item.ID) bool {
	return !t.stories.byID[id].Final && t.mempool.TermIsOver()
}
