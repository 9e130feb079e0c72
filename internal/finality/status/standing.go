package status

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

func (t *Tracker) Standing(id item.ID) boundary.Standing {
	story, known := t.stories.tell(id)
	s := boundary.Standing{Saved: t.stories.saved(id), Known: known, Unsure: t.judge.unsure(id), Predates: t.stories.predates(id), Blank: !t.remembers}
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

// LookBack goes by the item that expires first, of those that the relay is unsure of. Any batch that could have another could have that one.
func (t *Tracker) LookBack(ids []item.ID, bodies []item.Body) (_ func() map[item.ID]bool, blind bool) {
	var first item.Body
	for i, body := range bodies {
		if !t.judge.unsure(ids[i]) {
			blind = blind || t.mayBeInLostBatch(body)
		} else if first == nil || body.Expiry() < first.Expiry() {
			first = body
		}
	}
	if first == nil {
		return nil, blind
	}
	notices, lacking := t.earlierNotices(t.hindsight, first.Expiry())
	if len(notices) == 0 {
		return nil, blind || lacking
	}
	return func() map[item.ID]bool { return tagged(notices, ids) }, blind || lacking
}

// Seek puts an item first for the next search.
func (t *Tracker) Seek(id item.ID) {
	if t.pursuit.await(id); !slices.Contains(t.sought, id) {
		t.sought = slices.Insert(t.sought[:min(len(t.sought), maxSought-1)], 0, id)
	}
}

func (t *Tracker) LeftOpen(body item.Body) bool { return t.mayBeInLostBatch(body) }

func (t *Tracker) Doubt(id item.ID) { t.doubt(id, t.likelyNew(id)) }

func (t *Tracker) doubt(id item.ID, unlikely bool) {
	t.stories.doubt(id, unlikely)
	if s := t.stories.byID[id]; s != nil && s.doubted {
		t.sifting.unsifted = append(t.sifting.unsifted, s)
	}
}

func (t *Tracker) Receipt(id item.ID) (core.Story, *core.Refusal) {
	switch story := t.receipt(id); {
	case t.stories.awaitsPlacing(id):
		return story, core.ErrCatchingUp
	case t.stories.withheld(id):
		return story, errUntold
	default:
		return story, nil
	}
}
