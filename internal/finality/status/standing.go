package status

import (
	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

func (t *Tracker) Standing(id item.ID) boundary.Standing {
	story, known := t.stories.byID[id].tell()
	if !known {
		_, included := t.finalFate(id)
		return boundary.Standing{Saved: included, Known: included}
	}
	s := boundary.Standing{Saved: t.stories.saved(id), Known: true}
	if s.Saved && t.cannotEnd(id) {
		s.Verdict = errRemoved
	} else if story.State == core.StateExpired {
		s.Verdict = core.Reject(core.CodeExpired, "the item expired at %d, and was never included; it is safe to sign another in its place", story.Expiry)
	}
	return s
}

func (t *Tracker) RulesOut(expiry item.Time) *core.Refusal {
	if tip, now := t.follower.Tip(), t.mempool.Time(); tip != nil && tip.Head.MayRuleOut(expiry, now) {
		if !tip.Head.RulesOut(expiry, now) {
			return core.Refuse(core.CodeNotReady, "wrong clocks once took the chain past this item's expiry, %d, and the next batch settles whether any can include it", expiry)
		}
		return core.Reject(core.CodeExpiresSoon, "wrong clocks once took the chain past this item's expiry, %d, so no batch can include it; others may still do. %s", expiry, core.MayBeIncluded)
	}
	if until := t.lostUntil(); expiry <= until {
		return core.Refuse(core.CodeNotReady, "the chain has lost a batch and its notice, which may have had this item, and until that notice turns up it includes none that expires by %d; this one expires at %d", until, expiry)
	}
	return nil
}

// Receipt implements boundary.Standings. A submission is owed success, so where Tell would refuse to call the item pending, it is undecided.
func (t *Tracker) Receipt(id item.ID) (r boundary.Receipt) {
	s, unread := t.stories.recall(id, 0)
	if s == nil {
		if ending, told := t.finalFate(id); told {
			r.Story, r.Withheld = ending, t.pin(ending)
		} else if unread != nil {
			r.Withheld = errUnreadable
		}
		return r
	}
	if s.inDoubt() {
		t.endByFate(id)
	}
	switch r.Story, _ = t.stories.retell(id); {
	case !s.seemsPending():
		return r
	case s.doubt == untraced:
		r.Withheld = errUntraced
	case s.doubt.undecided():
		r.Story = s.undecided()
	case s.mayBeFinal() || t.unsaved(s):
		r.Story = core.Story{ID: id, State: core.StateUndecided, Expiry: s.Expiry, Replicated: r.Replicated}
	}
	r.Suspect = s.suspect || s.Final // its ending is on its way to the disk
	return r
}
