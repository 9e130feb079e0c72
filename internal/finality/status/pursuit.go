package status

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// Overdue stories are counted every lookTicks. If one in leastEnded has ended since the last count, all will within 25 s.
	lookTicks, leastEnded = 8, 4
	// vouchTicks is how long vouchers are given to settle a doubt.
	vouchTicks = 4
)

// pursuit has the relay ask for the fates of its own stories, as a client would.
//
// Invariant: a story goes by any fate that the relay hears, whoever asked. So none depends on a verdict or on vouchers.
// Those only spare the fates, for which every builder works.
type pursuit struct {
	// What clients have waited for since the last tick. Strangers can ask about anything, so items with no story have room of their own.
	awaited, unknown questions

	overdue []*story // what is left of those that were counted together
	stalled chase    // those of them that have yet to be asked about
	chased  bool     // some were stalled at the last count, so what has ended since says nothing of the verdicts' pace

	doubted   []*story // at the last look
	unvouched chase    // those of them that still are

	quorumless bool // the last answer came from no quorum that had caught up

	ticks uint64 // since the relay caught up
}

// questions is as many as one inquiry takes, each for another item.
type questions struct {
	list []chain.Question
	has  map[item.ID]bool
}

func (qs *questions) add(q chain.Question) {
	if qs.has == nil {
		qs.has = make(map[item.ID]bool)
	}
	if len(qs.list) < chain.MaxQuestions && !qs.has[q.ID] {
		qs.list, qs.has[q.ID] = append(qs.list, q), true
	}
}

// A chase keeps one call under way for some stories.
type chase struct {
	left []*story
	call *call // the last, or nil

	vain uint     // passes in a row that have begun with no quorum
	held []*story // what this one leaves until a quorum answers
}

// begin starts a pass. With no quorum, as in a halt, asking again settles next to nothing, and builders would look up every
// relay's whole backlog every few ticks. So the pauses between whole passes double, and the others ask about one story.
func (c *chase) begin(stories []*story, quorumless bool) {
	if c.left, c.held = stories, nil; !quorumless || len(stories) == 0 {
		return
	}
	if c.vain++; bits.OnesCount(c.vain) > 1 {
		c.left, c.held = stories[:1:1], stories[1:]
	}
}

// noteQuorum is for each answer.
func (p *pursuit) noteQuorum(current bool) {
	if p.quorumless = !current; current {
		for _, c := range []*chase{&p.unvouched, &p.stalled} {
			if c.held != nil {
				c.left = append(c.left, c.held...)
			}
			c.vain, c.held = 0, nil
		}
	}
}

// pursue is for each tick. It waits for the relay to catch up, which ends most stories for nothing.
func (t *Tracker) pursue() {
	p := &t.pursuit
	maps.DeleteFunc(t.heard, func(id item.ID, _ word) bool { return t.lately(id).Finding == follower.Inconclusive })
	if !t.remembers || t.recovering {
		return
	}
	if p.ticks++; p.ticks%vouchTicks == 0 && len(p.unvouched.left) == 0 {
		p.unvouched.begin(p.doubted, p.quorumless)
		p.doubted = t.stories.open.pick((*page).mayBeInDoubt, (*story).inDoubt)
	}
	if t.follower.Ticks()%lookTicks == 0 {
		maps.DeleteFunc(t.fates.pinned, func(_ item.ID, f chain.Fate) bool { return t.closed(f.Expiry) })
		for _, d := range t.stories.wantedDoubts() {
			p.awaited.add(chain.Question(d))
		}
		if t.stories.wanted = nil; len(p.stalled.left) == 0 {
			t.countOverdue()
		}
	}
	t.askOwn(p.awaited.list)
	t.askOwn(p.unknown.list)
	p.awaited, p.unknown = questions{}, questions{}
	t.fates.wantsHeight = t.tally.Unfed() || t.seeksPeak()
	t.askBuilders()
}

// seeksPeak reports whether it is time to ask how high the chain was at the start. All relays may start at once, so the pauses grow.
func (t *Tracker) seeksPeak() bool {
	if ticks := t.pursuit.ticks; !t.looksBack() || bits.OnesCount64(ticks) > 1 && ticks%lookTicks != 0 {
		return false
	}
	_, known := t.peakAtStart()
	return !known
}

func (s *story) inDoubt() bool { return !s.Final && (s.doubt.undecided() || s.suspect) }

// isOverdue is also for a story that a lost batch may have ended, since no census has that batch, and it may come back at any time.
func (t *Tracker) isOverdue(s *story) bool {
	return !s.Final && (t.closed(s.Expiry) || s.doubt != none && !s.doubt.undecided() && s.State != core.StateLost || s.State == core.StateUndecided && s.Expiry <= t.lost().Until)
}

func (t *Tracker) mayBeOverdue(p *page) bool {
	n := t.tally.Witnessed()
	return p.mayBeInDoubt() || n != nil && p.mayBeClosed(n.Head) || p.soonest <= t.lost().Until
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
		p.stalled.begin(p.overdue, p.quorumless)
		p.overdue = nil
	}
	if p.chased = len(p.stalled.left) > 0; len(p.overdue) == 0 {
		p.overdue = t.stories.open.pick(t.mayBeOverdue, t.isOverdue)
	}
}

// chase is for each inquiry that could be sent.
func (t *Tracker) chase() {
	t.goOn(&t.pursuit.unvouched, (*story).inDoubt)
	t.goOn(&t.pursuit.stalled, t.isOverdue)
}

func (t *Tracker) goOn(c *chase, stillOpen func(*story) bool) {
	if c.call != nil && !c.call.answered {
		return
	}
	var next []chain.Question
	for ; len(c.left) > 0 && len(next) < chain.MaxQuestions; c.left = c.left[1:] {
		if stillOpen(c.left[0]) {
			next = append(next, c.left[0].question())
		}
	}
	c.call = t.askOwn(next)
}

func (s *story) question() chain.Question { return chain.Question{ID: s.ID, Expiry: s.Expiry} }

// askOwn makes a call that no client hears the answer to. It returns nil for no items.
func (t *Tracker) askOwn(questions []chain.Question) *call {
	if len(questions) == 0 {
		return nil
	}
	c := t.newCall(core.AskFates{Questions: questions})
	c.own, t.fates.calls = true, append(t.fates.calls, c)
	return c
}
