package follower

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// A search for fates is a search that is answered by the builders' denials alone. Evidence would cost a commit for each batch, and a builder the reading of it.
// These searches have a line of their own on each link, so that no client can hold up what a relay must find out for itself.
//
// Invariant: a final fate is the very word of as many builders as it takes to deny an item.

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
	denials = a.follower.valid(q.search, denials)
	told := &Told{q.search.Questions, make([]chain.Fate, len(q.search.Questions)), q.askedAt}
	for i := range told.Fates {
		told.Fates[i] = a.follower.agreed(denials, i)
	}
	if a.follower.ticks-q.askedAt > HedgeTicks || slices.Contains(told.Fates, chain.Fate{}) {
		q.by.fatesFailedAt = a.follower.ticks
	}
	return told
}

// agreed is the fate that enough builders give a search's item. As many must speak as it takes to deny, or builders that have left could
// answer alone. But honest ones differ while an item moves on, so over a third are enough to agree on a fate that is not final.
func (h *Follower) agreed(valid []wire.Denial, i int) (fate chain.Fate) {
	said, speakers, finders := make(map[chain.Fate]int, 4), 0, 0
	for _, d := range valid {
		if i >= len(d.Fates) || d.Fates[i].Outcome == chain.Untold {
			continue
		}
		f := d.Fates[i]
		if speakers++; f.Outcome == chain.Final {
			finders++
		}
		if said[f]++; f.Outcome == chain.Final && f.Expiry != 0 { // it agrees with a builder that has only the batch's tags
			said[chain.Fate{Outcome: chain.Final, Height: f.Height}]++
		}
	}
	if speakers < h.deniers() {
		return fate
	}
	for f, count := range said {
		if count < h.deniers() {
			f = h.shortOfFinal(f)
		}
		if count >= h.overAThird() && cmp.Or(cmp.Compare(f.Outcome, fate.Outcome), cmp.Compare(f.Expiry, fate.Expiry)) > 0 {
			fate = f
		}
	}
	if fate.Outcome < chain.Pending && speakers-finders < h.deniers() { // or liars could make up the quorum with those that gainsay them
		return chain.Fate{}
	}
	return fate
}

// shortOfFinal is for a fate that too few builders give for it to be final. Builders witness a batch at different moments,
// so that is no fault until the relay has witnessed the batch too. After that, the gatherer has left some out.
func (h *Follower) shortOfFinal(f chain.Fate) chain.Fate {
	switch firm := h.firm(); {
	case f.Outcome == chain.Final && f.Height > firm.Height:
		return chain.Fate{Outcome: chain.Pending, Expiry: f.Expiry}
	case f.Outcome == chain.Never && !firm.Closed(f.Expiry):
		return chain.Fate{Outcome: chain.Unseen, Expiry: f.Expiry}
	case f.Ends():
		return chain.Fate{}
	}
	return f
}

// firm is the newest witnessed head, or the zero value.
func (h *Follower) firm() chain.Head { return cmp.Or(h.asker.witnessed(), new(chain.Notice)).Head }
