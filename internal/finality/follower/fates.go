package follower

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// A search for fates is a search that is answered by the builders' denials alone. Evidence would cost a commit for each batch, and a builder the reading of it.
// These searches have a line of their own on each link, so that no client can hold up what a relay must find out for itself.
//
// Invariant: a fate is the very word of as many builders as it takes to deny an item. Any fewer may be hostile, or have left.
// A relay that can't tell what is final takes nobody's, since its builders may be former ones, or those of another branch.

// HedgeTicks is when a search for fates is late, and should go by another way too.
const HedgeTicks = 2

// Told is what builders have said of some questions. A fate is chain.Untold where too few of them agree.
type Told struct {
	Questions []chain.Question
	Fates     []chain.Fate
	AskedAt   uint64 // by Ticks
}

// Ticks counts the calls of Tick.
func (h *Follower) Ticks() uint64 { return h.ticks }

// wayForFates is the idle peer that has gone longest without failing, or nil. Builders go first.
func (a *Asker) wayForFates() (way *peer) {
	failedAt := func(p *peer) uint64 { return max(p.fatesFailedAt+canvassTicks, a.follower.ticks) }
	for _, p := range slices.Backward(a.follower.peers) {
		if p.fates.inquiry == nil && p.fatesFailedAt < a.follower.ticks && (way == nil || failedAt(p) < failedAt(way)) {
			way = p
		}
	}
	return way
}

// CanAskFates reports whether some peer can take a search for fates now.
func (a *Asker) CanAskFates() bool { return a.wayForFates() != nil }

// AskFates sends a search for at most chain.MaxQuestions items, if CanAskFates. An Outcome with Told follows, if the peer answers.
func (a *Asker) AskFates(questions []chain.Question) {
	a.sendSearch(a.wayForFates(), &wire.Inquiry{Questions: questions})
}

func (a *Asker) told(q *inquiry, denials []wire.Denial) *Told {
	denials = a.follower.ofOwnBranch(a.heard(q, denials))
	told := &Told{q.search.Questions, make([]chain.Fate, len(q.search.Questions)), q.askedAt}
	owedFrom := a.follower.firm().Cleared().Add(-core.StoryRetention)
	for i, question := range told.Questions {
		switch told.Fates[i] = a.follower.agreed(denials, i); {
		case told.Fates[i].Outcome == chain.Unseen:
			told.Fates[i].Expiry = question.Expiry
		case told.Fates[i].Outcome == chain.Untold && a.follower.splitByPruning(denials, i, question.Expiry, owedFrom):
			told.Fates[i] = chain.Fate{Outcome: chain.Pruned, Expiry: question.Expiry}
		}
	}
	if a.follower.ticks-q.askedAt > HedgeTicks || slices.Contains(told.Fates, chain.Fate{}) {
		q.by.fatesFailedAt = a.follower.ticks
	}
	return told
}

// ofOwnBranch keeps the denials of builders that go on from the batch which the relay's disk or operator gave it. An alarm would come too late:
// a relay pulls notices from the top, so it meets a fork only when it has got down to that batch.
func (h *Follower) ofOwnBranch(valid []wire.Denial) []wire.Denial {
	if h.NotReady() != "" || h.tip.Height() > h.relied.Height && !h.Passed(h.relied, h.tip.Height()) {
		return nil
	}
	firmest := h.Firmest()
	return slices.DeleteFunc(valid, func(d wire.Denial) bool {
		return d.Witnessed.Height < h.relied.Height || h.forks(d.Witnessed, firmest)
	})
}

// agreed is the fate that enough builders give a search's item. Honest ones differ while an item spreads, and for as long as it is
// stuck on its way. So those that hold it count towards chain.Unseen too, which says only that no batch has it, and that too few do.
func (h *Follower) agreed(valid []wire.Denial, i int) chain.Fate {
	said, outcomes := make(map[chain.Fate]int, 4), make(map[chain.Outcome]int, 4)
	for _, d := range valid {
		if i >= len(d.Fates) {
			continue
		}
		f := d.Fates[i]
		if said[f]++; said[f] == h.deniers() {
			return f
		}
		outcomes[f.Outcome]++
	}
	if unseen := outcomes[chain.Unseen]; unseen >= h.overAThird() && unseen+outcomes[chain.Pending] >= h.deniers() {
		return chain.Fate{Outcome: chain.Unseen}
	}
	return chain.Fate{}
}

// splitByPruning reports whether builders will never agree on an item, since only some still have the batches of its time.
// That is for a fate which is no longer owed, and takes over a third against each ending, so that hostile builders can hide none.
func (h *Follower) splitByPruning(valid []wire.Denial, i int, stated, owedFrom item.Time) bool {
	endings, old, unseen, mostAlike := make(map[chain.Fate]int, 2), 0, 0, 0
	for _, d := range valid {
		switch {
		case i >= len(d.Fates):
		case d.Fates[i].Outcome == chain.Unseen:
			unseen++
		case d.Fates[i].Expiry >= owedFrom:
		case d.Fates[i].Outcome == chain.Pruned:
			old++
		case d.Fates[i].Ends():
			endings[d.Fates[i]]++
			old, mostAlike = old+1, max(mostAlike, endings[d.Fates[i]])
		}
	}
	return stated < owedFrom && old >= h.overAThird() && old+unseen >= max(h.deniers(), mostAlike+h.overAThird())
}

// firm is the newest witnessed head, or the zero value.
func (h *Follower) firm() chain.Head { return cmp.Or(h.asker.witnessed(), new(chain.Notice)).Head }
