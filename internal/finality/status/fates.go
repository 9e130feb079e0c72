package status

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// maxWaiting questions are as many as inquiries can take before the clients give up.
	maxWaiting = 8 * chain.MaxQuestions
	// maxShrunk leaves an inquiry 15 questions.
	maxShrunk = 6
	// A builder begins 32 inquiries in a tick, and any more would wait for its next. So after a burst, inquiries are spread over the tick.
	inquiryBurst, inquiriesPerTick = 8, 24
	// A small inquiry that is late goes by so many other ways at once. A third of those may be hostile too, and there is no time for another try.
	hedges = 3
	// maxRemembered final fates, and up to as many again, take 3 MB.
	maxRemembered = 1 << 14
	// maxPinned final fates take 6 MB.
	maxPinned = 1 << 16
)

// fates is how a relay answers clients about any items, whoever accepted those.
//
// Invariant: every call gets one answer. One inquiry is under way at a time, and takes from all the calls that wait, by
// their sources in turn. So many clients cost the builders no more messages than one.
type fates struct {
	calls   []*call
	waiting *fair.Queue[*call] // those with questions that are in no inquiry yet

	wantsHeight bool // the relay needs the builders' heights in this tick, even if it has no question
	asking      bool
	askedAt     uint64        // in the follower's ticks
	pacedAt     time.Duration // no inquiry goes sooner
	shrunk      int           // an inquiry is halved so many times, since builders that are asked too much serve the smallest first

	// Builders witness a batch at different moments, so the next to be asked may not know yet what the last have said.
	remembered, older map[item.ID]chain.Fate
	pinned            map[item.ID]chain.Fate // see pin
}

type call struct {
	core.AskFates
	came  time.Duration
	tick  uint64 // the same, in ticks
	fates []chain.Reply

	place    *fair.Entry[*call] // among those that wait, or nil
	next     int                // the first question that is not in the last inquiry
	answered bool
	own      bool // see askOwn. Each of its questions is put to the builders once, whatever they answer
}

func (t *Tracker) newCall(e core.AskFates) *call {
	return &call{AskFates: e, came: t.mempool.Steady(), tick: t.follower.Ticks(), fates: make([]chain.Reply, len(e.Questions))}
}

// AskFates takes a client's call.
func (t *Tracker) AskFates(e core.AskFates) {
	c := t.newCall(e)
	for i, q := range e.Questions {
		c.fates[i].Fate = t.knownFate(q.ID)
	}
	if t.settled(c) {
		return
	}
	t.fates.calls = append(t.fates.calls, c)
	if t.enqueue(c); !t.fates.asking {
		t.askBuilders()
	}
}

// knownFate returns a final fate that needs no inquiry, or the zero value.
func (t *Tracker) knownFate(id item.ID) chain.Fate {
	switch s, _ := t.stories.find(id, 0); { // builders tell what the disk can't
	case s == nil || !s.final():
	case s.State == core.StateIncluded:
		return chain.Fate{Outcome: chain.Final, Expiry: s.Expiry, Height: s.Height}
	case s.State == core.StateExpired:
		return chain.Fate{Outcome: chain.Never, Expiry: s.Expiry}
	}
	if f := t.fates.recall(id); f.Outcome == chain.Final { // a chain.Never rests on some client's word for the expiry
		return f
	}
	return chain.Fate{}
}

func (f *fates) recall(id item.ID) chain.Fate {
	return cmp.Or(f.pinned[id], f.remembered[id], f.older[id])
}

func (f *fates) remember(id item.ID, fate chain.Fate) {
	if f.remembered == nil || len(f.remembered) == maxRemembered {
		f.remembered, f.older = make(map[item.ID]chain.Fate), f.remembered
	}
	f.remembered[id] = fate
}

func (c *call) open() (count int) {
	for _, f := range c.fates {
		if f.Outcome == chain.Untold {
			count++
		}
	}
	return count
}

func (t *Tracker) enqueue(c *call) {
	var evicted []*call
	c.place, evicted = t.fates.waiting.Push(c.Source, c.open(), c)
	for _, c := range evicted {
		t.answer(c)
	}
}

func (t *Tracker) answer(c *call) {
	if c.answered = true; c.place != nil {
		c.place.Remove()
	}
	if !c.own {
		t.mempool.Emit(core.ToldFates{Request: c.Request, Fates: slices.Clone(c.fates)})
	}
}

// settled answers a call if it is complete, or its time is up. It reports whether the call has had its answer.
func (t *Tracker) settled(c *call) bool {
	if !c.answered && (c.open() == 0 || t.mempool.Steady()-c.came >= core.FatesWithin) {
		t.answer(c)
	}
	if !c.answered && !c.own {
		t.mempool.WakeBy(c.came + core.FatesWithin)
	}
	return c.answered
}

// Wake is for each of the relay's wakes, after any tick.
func (t *Tracker) Wake() {
	t.askBuilders()
	t.follower.Asker().AskTime(t.mempool.Steady())
}

// askBuilders is for each wake, call and answer. An inquiry that is late goes by another way too.
func (t *Tracker) askBuilders() {
	f := &t.fates
	ways := 1
	if f.asking && t.follower.Ticks()-f.askedAt >= follower.HedgeTicks {
		f.asking, f.shrunk, ways = false, min(maxShrunk, f.shrunk+1), hedges
	}
	f.calls = slices.DeleteFunc(f.calls, t.settled)
	if t.chase(); len(f.calls) == 0 && !f.wantsHeight || f.asking || !t.follower.Asker().CanAskFates() {
		return
	}
	now, gap := t.mempool.Steady(), t.cadence.Length()/inquiriesPerTick
	if now < f.pacedAt {
		t.mempool.WakeBy(f.pacedAt)
		return
	}
	f.pacedAt = max(f.pacedAt, now-(inquiryBurst-1)*gap) + gap
	for _, c := range f.calls {
		if c.next = 0; c.place == nil && !c.answered {
			t.enqueue(c)
		}
	}
	if questions := t.nextQuestions(chain.MaxQuestions >> f.shrunk); len(questions) > 0 || f.wantsHeight {
		for ; ways > 0 && t.follower.Asker().CanAskFates(); ways -= 1 + len(questions)/chain.MaxInquiry {
			t.follower.Asker().AskFates(questions)
		}
		f.asking, f.askedAt, f.wantsHeight = true, t.follower.Ticks(), false
	}
}

// nextQuestions fills an inquiry, a few questions from each call in turn.
func (t *Tracker) nextQuestions(room int) (questions []chain.Question) {
	for len(questions) < room {
		c, ok := t.fates.waiting.Pop()
		if !ok {
			break
		}
		c.place = nil
		for until := min(room, len(questions)+room>>maxShrunk+1); c.next < len(c.fates) && len(questions) < until; c.next++ {
			if c.fates[c.next].Outcome == chain.Untold {
				questions = append(questions, c.Questions[c.next])
			}
		}
		if c.next < len(c.fates) {
			t.enqueue(c)
		}
	}
	return questions
}

// heedFates takes the answer to any inquiry. A peer may have held that back, so it speaks for no call that came in a later tick.
func (t *Tracker) heedFates(told *follower.Told) {
	if t.pursuit.noteQuorum(told.Current); told.Current {
		t.notePeak(told.Peak)
	}
	said, own := make(map[chain.Question]chain.Reply, len(told.Answers)), make(map[chain.Question]bool)
	for _, a := range told.Answers {
		if !told.Linked {
			a.Reply = chain.Reply{}
		}
		if fate := t.withOwn(a.Question, a.Fate); fate != a.Fate {
			a.Reply = chain.Reply{Fate: fate}
		}
		said[a.Question] = a.Reply
	}
	for _, c := range t.fates.calls {
		if c.own {
			c.Questions = slices.DeleteFunc(c.Questions, func(q chain.Question) bool {
				_, own[q] = said[q]
				return own[q] && told.Reached
			})
			c.fates = c.fates[:len(c.Questions)]
			continue
		}
		for i, q := range c.Questions {
			if fate, asked := said[q]; asked && c.fates[i].Outcome == chain.Untold && told.AskedAt >= c.tick {
				c.fates[i] = fate
			}
		}
	}
	for _, a := range told.Answers {
		if own[a.Question] {
			t.noteAnswer(a)
		}
		if own[a.Question] || told.Linked { // a story also ends by a verdict, which needs no such link
			t.heedAnswer(a, told)
		}
	}
	if f := &t.fates; told.AskedAt == f.askedAt {
		if f.asking = false; slices.ContainsFunc(told.Answers, func(a follower.Answer) bool { return a.Fate.Told() }) {
			f.shrunk = max(0, f.shrunk-1)
		}
	}
	t.askBuilders()
}

// withOwn adds to the builders' word what only this relay knows.
func (t *Tracker) withOwn(q chain.Question, fate chain.Fate) chain.Fate {
	s, before := t.stories.byID[q.ID], t.fates.recall(q.ID)
	carried := s != nil && s.carried && s.pending() && !s.untold()
	switch {
	case before.Outcome == chain.Final:
		return before
	case carried && (fate.Outcome == chain.Unseen || (fate.Outcome == chain.Never || fate.Outcome == chain.Pruned) && fate.Expiry != s.Expiry):
		return chain.Fate{Outcome: chain.Pending, Expiry: s.Expiry}
	case fate.Ends():
		t.fates.remember(q.ID, fate)
	case before.Outcome == chain.Never && fate.Outcome == chain.Unseen && fate.Expiry == before.Expiry: // only then: that expiry may be wrong, and the item included since
		return before
	}
	return fate
}
