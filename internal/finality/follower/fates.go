package follower

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// An inquiry for fates is answered by the builders' denials alone. Evidence would cost a commit for each batch, and a builder the reading of it.
// These inquiries have a line of their own on each link, so that none waits for a builder's disk to be read for a census.
//
// Invariant: a fate is the very word of as many builders as it takes to deny an item. Any fewer may be hostile, or have left.
// A relay that can't tell what is final takes nobody's, since its builders may be former ones, or those of another branch.

// HedgeTicks is when an inquiry for fates or evidence is late, and should go by another way too.
const HedgeTicks = 2

// Told is what builders have said of some questions.
type Told struct {
	Answers []Answer
	AskedAt uint64 // by Ticks
	Reached bool   // over a third of the builders have answered
	// Linked says that hashes lead from the batch which the relay's disk or operator gave it to its tip. An alarm would come too late:
	// a relay pulls notices from the top, so it meets a fork only when it has got down to that batch. Until then it tells no client a fate.
	Linked bool
	// Current says that a quorum had caught up, and had every batch up to Tip. No batch above Peak was then final.
	Current   bool
	Tip, Peak uint64
}

// An Answer's fate is chain.Untold where too few builders agree.
type Answer struct {
	chain.Question
	chain.Reply
	Finding
}

// A Finding is what a relay can go by in an item's story, short of an ending.
type Finding uint8

// The findings. The last three are the word of the quorum that is Current.
const (
	Inconclusive Finding = iota
	Claimed              // some builder calls the item final, and no quorum does
	Untraced             // it is in no batch that they have, but they lack one that may include it, and its tags
	Absent               // it is in no batch, if the question had its true expiry or none
	Unheard              // nor in their pools
)

// TagWith takes the secrets that the node shares with those of the other role.
func (h *Follower) TagWith(keys boundary.Keys) { h.keys = keys }

func (h *Follower) overAThird() int { return (h.Roster().Builders()-1)/3 + 1 }

// deniers is how many builders must deny an item. Any fewer may have left since the relay last heard of the chain, and lie.
func (h *Follower) deniers() int { return chain.Quorum(h.Roster().Builders()) }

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

// CanAskFates reports whether some peer can take an inquiry for fates now.
func (a *Asker) CanAskFates() bool { return a.wayForFates() != nil }

// AskFates sends one for at most chain.MaxQuestions items, if CanAskFates. An Outcome with Told follows, if the peer answers.
func (a *Asker) AskFates(questions []chain.Question) {
	a.sent++
	p, nonce := a.wayForFates(), sha256.Sum256(binary.BigEndian.AppendUint64(append(a.random[:], "fates"...), a.sent))
	m := &wire.Inquiry{About: wire.Fates, Questions: questions, Asker: a.follower.self, Nonce: binary.BigEndian.Uint64(nonce[:])}
	p.fates.inquiry = &inquiry{asked: m, by: p, tip: a.follower.tip.Height(), firm: a.follower.firm(), askedAt: a.follower.ticks}
	a.follower.send(p, m)
}

func (a *Asker) told(q *inquiry, denials []wire.Denial) *Told {
	h := a.follower
	denials = a.heard(q, denials)
	reached := len(denials) >= h.overAThird()
	if denials = h.ofOwnBranch(denials); reached {
		a.way = q.by
	} else if a.way == q.by {
		a.way = nil
	}
	if h.ticks-q.askedAt > lateTicks { // it may have been held back until it was no longer true
		q.tip = h.tip.Height()
	}
	told := &Told{AskedAt: q.askedAt, Reached: reached, Tip: max(q.tip, h.relied.Height)}
	told.Linked = h.tip.Height() <= h.relied.Height || h.Passed(h.relied, h.tip.Height())
	current := slices.DeleteFunc(slices.Clone(denials), func(d wire.Denial) bool { return !d.Current || d.Through < told.Tip })
	if told.Current = len(current) >= h.deniers(); told.Current {
		slices.SortStableFunc(current, func(a, b wire.Denial) int { return cmp.Compare(a.Through, b.Through) })
		told.Peak = current[h.deniers()-1].Through
	}
	failed := h.ticks-q.askedAt > HedgeTicks || !told.Linked || !told.Current && len(q.asked.Questions) == 0
	owedFrom := h.firm().Cleared().Add(-core.StoryRetention)
	for i, question := range q.asked.Questions {
		answer := Answer{question, chain.Reply{Fate: h.agreed(denials, i)}, h.finding(current, i, question)}
		switch {
		case answer.Fate.Outcome == chain.Unseen:
			// Unseen alone may be the word of builders that lag.
			if answer.Fate.Expiry = question.Expiry; answer.Finding >= Absent && q.firm.Height <= told.Tip {
				answer.Reply = answer.Fate.Below(q.firm)
			}
		case !answer.Fate.Told() && h.splitByPruning(denials, i, question.Expiry, owedFrom):
			answer.Fate = chain.Fate{Outcome: chain.Pruned, Expiry: question.Expiry}
		}
		if !answer.Fate.Ends() && answer.Finding == Inconclusive && slices.ContainsFunc(denials, func(d wire.Denial) bool { return d.Fates[i].Outcome == chain.Final }) {
			answer.Finding = Claimed
		}
		told.Answers, failed = append(told.Answers, answer), failed || !answer.Fate.Told()
	}
	if failed {
		q.by.fatesFailedAt = h.ticks
	}
	return told
}

// heard returns the denials that present builders have made of an inquiry, one of each at most, and takes their word of what is witnessed.
func (a *Asker) heard(q *inquiry, denials []wire.Denial) (valid []wire.Denial) {
	h := a.follower
	for _, d := range denials {
		tag, ok := h.keys.DenialTag(d.Builder, q.asked, d)
		again := slices.ContainsFunc(valid, func(v wire.Denial) bool { return v.Builder == d.Builder })
		if ok && tag == d.Tag && !again && len(d.Fates) == len(q.asked.Questions) && h.keys.MemberKey(d.Builder) == h.Roster().Latest(d.Builder).MemberKey {
			valid = append(valid, d)
			h.jury.Told(d.Builder, d.Witnessed, d.Lacks)
		}
	}
	return valid
}

// finding is what a quorum of the builders that are current have found of an inquiry's item.
func (h *Follower) finding(current []wire.Denial, i int, q chain.Question) Finding {
	var unheard, pooled, pruned int
	for _, d := range current {
		switch f := d.Fates[i]; {
		case f.Outcome == chain.Never, f.Outcome == chain.Unseen && (q.Expiry != 0 || d.Whole):
			unheard++
		case f.Outcome == chain.Pending && f.Height == 0:
			pooled++
		case f.Outcome == chain.Pruned && q.Expiry != 0:
			pruned++
		}
	}
	switch needed := h.deniers(); {
	case unheard >= needed:
		return Unheard
	case unheard+pooled >= needed:
		return Absent
	case unheard+pooled+pruned >= needed:
		return Untraced
	}
	return Inconclusive
}

// ofOwnBranch keeps the denials of builders that may go on from the batch which the relay's disk or operator gave it.
func (h *Follower) ofOwnBranch(valid []wire.Denial) []wire.Denial {
	if h.NotReady() != "" {
		return nil
	}
	firmest := h.Firmest()
	return slices.DeleteFunc(valid, func(d wire.Denial) bool {
		return d.Witnessed.Height < h.relied.Height || h.forks(d.Witnessed, firmest)
	})
}

// agreed is the fate that enough builders give an inquiry's item. Honest ones differ while an item spreads, and for as long as it is
// stuck on its way. So those that hold it count towards chain.Unseen too, which says only that no batch has it, and that too few do.
func (h *Follower) agreed(valid []wire.Denial, i int) chain.Fate {
	said, outcomes := make(map[chain.Fate]int, 4), make(map[chain.Outcome]int, 4)
	for _, d := range valid {
		f := d.Fates[i]
		if f.Outcome != chain.Final {
			f.Height = 0
		}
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
