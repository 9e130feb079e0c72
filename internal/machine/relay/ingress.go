package relay

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/ingress"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// standings is the stories as the ingress sees them.
type standings struct{ *Relay }

func (r standings) Standing(id item.ID) ingress.Standing {
	story, known := r.stories.tell(id)
	s := ingress.Standing{Saved: r.stories.saved(id), Known: known, Unsure: r.unsure(id), Predates: r.stories.predates(id), Blank: !r.remembers}
	if s.Saved && r.cannotEnd(id) {
		s.Verdict = errRemoved
	} else if story.State == core.StateExpired {
		s.Verdict = core.Reject(core.CodeExpired, "the item expired at %d, and was never included; it is safe to sign another in its place", story.Expiry)
	}
	return s
}

func (r standings) RulesOut(expiry item.Time) *core.Refusal {
	if tip := r.mesh.Chain().Tip(); tip != nil && tip.Head.RulesOut(expiry, r.mesh.Time()) {
		return core.Reject(core.CodeExpiresSoon, "wrong clocks once took the chain past this item's expiry, %d, so no batch can include it; others may still do. %s", expiry, core.MayBeIncluded)
	}
	if until := r.lostUntil(); expiry <= until {
		return core.Refuse(core.CodeNotReady, "the chain has lost a batch and its notice, which may have had this item, and until that notice turns up it includes none that expires by %d; this one expires at %d", until, expiry)
	}
	return nil
}

func (r standings) LookBack(id item.ID, body item.Body) (func() bool, bool) {
	notices, blind := r.earlierNotices(body)
	if len(notices) == 0 {
		return nil, blind
	}
	return func() bool { return tagged(notices, id) }, blind
}

// Seek puts an item first for the next search.
func (r standings) Seek(id item.ID) {
	if !slices.Contains(r.sought, id) {
		r.sought = slices.Insert(r.sought[:min(len(r.sought), maxSought-1)], 0, id)
	}
}

func (r standings) LeftOpen(body item.Body) bool      { return r.mayBeInLostBatch(body) }
func (r standings) Doubt(id item.ID)                  { r.stories.doubt(id) }
func (r standings) Date(id item.ID, expiry item.Time) { r.stories.date(id, expiry) }

func (r standings) Receipt(id item.ID) (core.Story, *core.Refusal) {
	switch story := r.stories.receipt(id); {
	case r.stories.awaitsPlacing(id):
		return story, core.ErrCatchingUp
	case r.stories.withheld(id):
		return story, errUntold
	default:
		return story, nil
	}
}

// vouched is for one of the relay's own segments, once over a third of the builders have synced it.
func (r *Relay) vouched(segment *set.Segment) {
	for _, id := range segment.IDs() {
		if s := r.stories.byID[id]; s != nil {
			s.vouched = true
		}
	}
	r.ingress.Confirm()
}

// replicated reports whether enough builders will keep the item: they have vouched for it, or it is in a witnessed batch.
// Their votes alone won't do, since they delete a batch that is replaced.
func (s *story) replicated() bool {
	if s.State == core.StateIncluded {
		return s.Final || s.vouched
	}
	return s.vouched && s.pending()
}
