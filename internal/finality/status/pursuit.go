package status

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// Overdue stories are counted every lookTicks. If one in leastEnded has ended since the last count, all will within 25 s.
const lookTicks, leastEnded = 8, 4

// pursuit has the relay ask for the fates of its own stories, as a client would.
//
// Invariant: a story ends on any final fate that the relay hears, whoever asked. So none depends on a verdict or on findings, which
// take a commit for each batch and a turn at one builder's disk. Those only spare the fates, for which every builder works.
type pursuit struct {
	awaited []item.ID // by clients, since the last tick
	overdue []*story  // what is left of those that were counted together
	stalled []*story  // those of them that have yet to be asked about
	chased  bool      // some were stalled at the last count, so what has ended since says nothing of the verdicts' pace
	chasing *call     // the last call for some of those, or nil
}

// await is for an item whose story a client can't be told yet.
func (p *pursuit) await(id item.ID) {
	if len(p.awaited) < maxSought && !slices.Contains(p.awaited, id) {
		p.awaited = append(p.awaited, id)
	}
}

// pursue is for each tick.
func (t *Tracker) pursue() {
	p := &t.pursuit
	if !t.remembers || t.recovering {
		return
	}
	if t.begun > maxFound { // strangers' questions then add stories no faster than by searches
		p.awaited = p.awaited[:min(len(p.awaited), chain.MaxInquiry)]
	}
	t.askOwn(p.awaited)
	if p.awaited = nil; t.follower.Ticks()%lookTicks == 0 && len(p.stalled) == 0 {
		t.countOverdue()
	}
	t.askBuilders()
}

func (t *Tracker) isOverdue(s *story) bool {
	return !s.Final && (t.closed(s.Expiry) || s.inherited && s.State != core.StateLost && t.mempool.Ticks() >= t.turn)
}

// closed reports whether a witnessed batch has closed an expiry.
func (t *Tracker) closed(expiry item.Time) bool {
	n := t.tally.Witnessed()
	return n != nil && n.Head.Closed(expiry)
}

func (t *Tracker) countOverdue() {
	p := &t.pursuit
	counted, done := len(p.overdue), func(s *story) bool { return !t.isOverdue(s) }
	if p.overdue = slices.DeleteFunc(p.overdue, done); p.chased || leastEnded*(counted-len(p.overdue)) < counted {
		p.stalled, p.overdue = p.overdue, nil
	}
	if p.chased = len(p.stalled) > 0; len(p.overdue) == 0 {
		p.overdue = slices.DeleteFunc(slices.Clone(t.stories.open), done)
	}
}

// chase keeps one call under way for the stalled stories.
func (t *Tracker) chase() {
	p := &t.pursuit
	if len(p.stalled) == 0 || p.chasing != nil && !p.chasing.answered {
		return
	}
	var ids []item.ID
	for ; len(p.stalled) > 0 && len(ids) < chain.MaxQuestions; p.stalled = p.stalled[1:] {
		if s := p.stalled[0]; t.isOverdue(s) {
			ids = append(ids, s.ID)
		}
	}
	p.chasing = t.askOwn(ids)
}

// askOwn makes a call that no client hears the answer to. It returns nil for no items.
func (t *Tracker) askOwn(ids []item.ID) *call {
	if len(ids) == 0 {
		return nil
	}
	questions := make([]chain.Question, len(ids))
	for i, id := range ids {
		if questions[i].ID = id; t.stories.byID[id] != nil {
			questions[i].Expiry = t.stories.byID[id].Expiry
		}
	}
	c := t.newCall(core.AskFates{Questions: questions})
	c.own, t.fates.calls = true, append(t.fates.calls, c)
	return c
}

// heedOwn takes out of such a call the questions that have been put.
func (t *Tracker) heedOwn(c *call, said map[chain.Question]chain.Fate) {
	c.Questions = slices.DeleteFunc(c.Questions, func(q chain.Question) bool {
		fate, asked := said[q]
		t.endByFate(q.ID, fate, asked)
		return asked
	})
	c.fates = c.fates[:len(c.Questions)]
}

// endByFate goes no further than the relay's own tally. It begins a story only if that is wanted, since clients ask for thousands of fates a second.
func (t *Tracker) endByFate(id item.ID, fate chain.Fate, wanted bool) {
	switch s := t.stories.byID[id]; {
	case t.follower.Fork() != "":
	case fate.Outcome == chain.Final && (s != nil || wanted) && fate.Height <= t.tally.Witnessed().Height():
		if s == nil {
			t.begun++
		}
		t.stories.found(id, fate.Expiry, fate.Height)
	case s == nil || fate.Expiry != s.Expiry: // a client may have stated another
	case fate.Outcome == chain.Never && t.closed(s.Expiry):
		t.stories.end(id, 0)
	case s.inherited && !s.sifted && (fate.Outcome == chain.Unseen || fate.Outcome == chain.Pending):
		s.sifted, t.sifting.unsifted = true, append(t.sifting.unsifted, s) // a fate does not say up to which height it holds
	}
}
