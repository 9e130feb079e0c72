package status

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// An event is a reason for a story to change its state.
type event int

const (
	synced    event = iota // the item is on the relay's disk
	proven                 // its segment is under a proof that the relay has
	missed                 // the relay has no copy that a batch would take, though the item is alive
	lapsed                 // the relay carries it no further, and a batch may have it
	revived                // only a fast clock had it lapse
	committed              // a batch has it, and is not witnessed yet
	reorged                // another batch has replaced that batch, and the relay still carries the item
	orphaned               // the same, but the relay has let the item go
	witnessed              // a witnessed batch has it
	ruledOut               // witnessed batches have closed its expiry, and none has it
	abandoned              // it has expired in a network with no chain
)

const (
	accepted, covered, lost      = core.StateAccepted, core.StateCovered, core.StateLost
	undecided, included, expired = core.StateUndecided, core.StateIncluded, core.StateExpired
)

type states = []core.State

var anyState = states{accepted, covered, lost, undecided, included}

// transitions is every way in which a story's state can change. A story begins as accepted, and never changes once it has ended.
var transitions = [...]struct {
	from states
	to   core.State
	ends bool
}{
	synced:    {from: states{lost}, to: accepted},
	proven:    {from: states{accepted, lost}, to: covered},
	missed:    {from: states{accepted, covered}, to: lost},
	lapsed:    {from: states{accepted, covered, lost, included}, to: undecided},
	revived:   {from: states{undecided}, to: covered},
	committed: {from: anyState, to: included},
	reorged:   {from: states{included}, to: covered},
	orphaned:  {from: states{included}, to: lost},
	witnessed: {from: anyState, to: included, ends: true},
	ruledOut:  {from: anyState, to: expired, ends: true},
	abandoned: {from: anyState, to: undecided, ends: true},
}

// apply moves a story by an event if the table allows that, and reports whether it did. The story may be nil.
func (ss *stories) apply(s *story, e event) bool {
	rule := &transitions[e]
	if s == nil || s.Final || !slices.Contains(rule.from, s.State) {
		return false
	}
	if s.State == lost {
		ss.lost--
	}
	if s.State, s.Final = rule.to, rule.ends; s.State == lost {
		s.Segment, s.carried = set.Name{}, false
		ss.lost++
	}
	ss.newEnding = ss.newEnding || rule.ends
	ss.touch(s)
	return true
}

// cover notes an item's segment.
func (ss *stories) cover(id item.ID, segment set.Name) {
	if s := ss.byID[id]; s != nil && !s.Final && s.Segment != segment {
		s.Segment = segment
		ss.apply(s, proven)
		ss.touch(s)
	}
}

// decide says that an item is included, by a notice that is yet to be witnessed.
func (ss *stories) decide(id item.ID, height uint64, by *chain.Notice) {
	if s := ss.byID[id]; s != nil && s.decidedBy != by && ss.apply(s, committed) {
		s.Height, s.decidedBy = height, by
	}
}

// letGo is for an item that no new batch can include, and that the relay no longer carries. An earlier batch may have it.
func (ss *stories) letGo(id item.ID) {
	if s := ss.byID[id]; s != nil && s.pending() {
		ss.apply(s, lapsed)
	}
}

// end closes a story as included at a height, or as expired if that is 0. Only the word of a witnessed batch may do that.
func (ss *stories) end(id item.ID, height uint64) {
	ending := witnessed
	if height == 0 {
		ending = ruledOut
	}
	if s := ss.byID[id]; ss.apply(s, ending) {
		ss.endings[ending]++
		s.Height, s.decidedBy = height, nil
	}
}
