package status

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// No relay can tell an old or empty disk from its own latest, and another relay may have accepted any item.
//
// Invariant: a relay calls no item pending, or unknown, that an earlier life may have seen included, until builders have found it
// in no batch. They say so by their vouchers of an item that this life has taken, and by its fate of any other.

// A doubt is why a story may be that of an item which is included already.
type doubt uint8

const (
	none      doubt = iota
	inherited       // an earlier life began it, so a client waits
	untraced        // the same, and builders lack a batch that may have it, with the tags. It is never told as pending
	blind           // this life took it, without the tags that would show an earlier inclusion. It is undecided
	unlikely        // the same, or a tag does; but no earlier life can have told it as final, so it may be replicated
)

// undecided reports whether the story has been so from its first answer.
func (d doubt) undecided() bool { return d >= blind }

// heardFor is how long the builders' word of an item is passed on, if the relay holds no copy, since no notice would then tell it more.
const heardFor set.Ticks = 2

// A word is what builders said of such an item, and when.
type word struct {
	follower.Answer
	at time.Duration
}

// lately returns the zero value unless there is one.
func (t *Tracker) lately(id item.ID) follower.Answer {
	if w := t.heard[id]; t.mempool.Steady()-w.at < t.cadence.Of(heardFor) {
		return w.Answer
	}
	return follower.Answer{}
}

// noteAnswer keeps one to the relay's own question.
func (t *Tracker) noteAnswer(a follower.Answer) {
	switch s := t.stories.byID[a.ID]; {
	case a.Fate.Outcome == chain.Final:
		t.fates.remember(a.ID, a.Fate)
	case a.Finding == follower.Claimed:
		t.evidence.claim(a.ID)
	case a.Finding != follower.Inconclusive && (s == nil || s.State == core.StateLost):
		t.heard[a.ID] = word{a, t.mempool.Steady()}
	}
}

// heedAnswer applies one to the item's story. The question may be a client's, whose expiry may be wrong.
func (t *Tracker) heedAnswer(a follower.Answer, told *follower.Told) {
	switch s := t.stories.byID[a.ID]; {
	case s == nil || s.Final || t.follower.Fork() != "":
	case a.Fate.Outcome == chain.Final:
		t.endByFate(a.ID)
	case a.Expiry != s.Expiry:
	case a.Fate.Outcome == chain.Never && t.closed(s.Expiry):
		t.stories.end(a.ID, 0)
	case a.Finding >= follower.Untraced && s.State != core.StateLost:
		t.heedAbsence(s, a.Finding, told)
	case a.Fate.Outcome == chain.Pending && told.Current: // in a batch that is not witnessed
		if s.suspect = false; s.doubt == blind {
			s.doubt = unlikely
		}
	}
}

func (t *Tracker) heedAbsence(s *story, finding follower.Finding, told *follower.Told) {
	if s.State == core.StateIncluded && s.decidedBy == nil && s.Height > t.lost().Height {
		if !t.replaced(s, told.Peak) {
			return
		}
		if s.Height = 0; t.mempool.Live(s.Segment) != nil {
			t.stories.apply(s, reorged)
		} else {
			t.stories.apply(s, orphaned)
		}
	}
	switch s.suspect, s.through = false, max(s.through, told.Tip); {
	case finding != follower.Untraced:
		s.doubt = none // from here on, a notice or a verdict tells
	case s.doubt == inherited:
		s.doubt = untraced
	}
}

// replaced reports whether another batch has taken the place of the one that included an item. A builder's word that it
// lacks the item is not enough: it may lie, or have looked through a height that gives the batch up as lost.
func (t *Tracker) replaced(s *story, through uint64) bool {
	n := t.follower.Kept(s.Height)
	return n != nil && !n.Settlement.Tags(s.Segment.Row(), s.ID) && through <= t.follower.Tip().Height()
}

// finalFate is an inclusion that builders have told. It goes no further than the relay's own tally.
func (t *Tracker) finalFate(id item.ID) (_ core.Story, told bool) {
	fate := t.fates.recall(id)
	if fate.Outcome != chain.Final || fate.Height > t.tally.Witnessed().Height() || t.follower.Fork() != "" {
		return core.Story{}, false
	}
	return core.Story{ID: id, State: core.StateIncluded, Final: true, Height: fate.Height, Expiry: fate.Expiry, Replicated: true}, true
}

// pin must succeed before a client hears a finalFate as a story. Anybody's questions can push a fate out of the relay's memory,
// and a copy of the item would then be pending. So the fate stays for as long as a copy can come.
func (t *Tracker) pin(ending core.Story) *core.Refusal {
	switch f := &t.fates; {
	case t.closed(ending.Expiry) || f.pinned[ending.ID].Told():
	case len(f.pinned) == maxPinned:
		return errTooManyPinned
	default:
		f.pinned[ending.ID] = f.recall(ending.ID)
	}
	return nil
}

var errTooManyPinned = core.Refuse(core.CodeNotReady, "this relay has lately told as many of other relays' stories as it can keep; ask /v1/fates, or a builder")

// endByFate ends any story of an item by that. It begins none, since strangers can ask about anything.
func (t *Tracker) endByFate(id item.ID) {
	if ending, told := t.finalFate(id); told {
		t.stories.end(id, ending.Height)
	}
}

// Checked takes what builders' vouchers say of a segment's items, and asks for the fates of those that this leaves open.
// The vouchers for an earlier life's segment may be from before any inclusion.
func (t *Tracker) Checked(segment *set.Segment, n boundary.Novelty) {
	if t.earlier[segment.Name()] {
		n.Level, n.Likely, n.Sure = 0, 0, 0
	}
	early := t.isEarly(segment)
	var open []chain.Question
	for position, id := range segment.EachID() {
		s, group := t.stories.byID[id], chain.GroupOf(position, segment.Len())
		if s == nil || s.Final {
			continue
		}
		s.stir()
		repeated, cleared := n.Repeated&group != 0, n.Sure&group != 0 && s.doubt.undecided()
		switch s.suspect = repeated || n.Passed&group == 0; {
		case repeated:
		case cleared && early:
			s.doubt, s.suspect = unlikely, true
		case cleared:
			s.doubt = none
		case s.doubt == blind && (n.Likely&group != 0 || n.Level&group != 0 && n.Height <= s.through):
			s.doubt = unlikely
		}
		if !repeated && n.Likely&group != 0 {
			s.through = max(s.through, n.Height)
		}
		if repeated || s.doubt == blind || cleared && early {
			open = append(open, s.question())
		}
	}
	t.askOwn(open[:min(len(open), maxWaiting/2)]) // pursuit sees to any more
	t.askBuilders()
}

// isEarly reports whether a builder may have checked a segment by what it knew before the relay's start. Then only a quorum's fates clear an item.
func (t *Tracker) isEarly(segment *set.Segment) bool {
	started := t.mempool.Time().Add(t.startedAt - t.mempool.Steady())
	return t.cadence.Start(segment.Name().Tick) < started.Add(t.cadence.Of(chain.CurrentFor+1)) // a segment may be named a tick ahead
}
