package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// lookupsPerSecond is what all relays together may ask of each builder. It is under a fifth of a core, and grows with the rating.
	lookupsPerSecond = 6000
	// inquiryLookups is what an inquiry's messages and tag cost, beside its items.
	inquiryLookups = 3
)

// A teller is where a builder looks up the fates that relays ask for.
//
// Invariant: it makes at most twice lookupsPerSecond, whatever clients and peers ask, and the peer that has had least goes first.
// Every builder answers every inquiry, so each sees the whole network's load. Past lookupsPerSecond, it begins
// only its equal part of that many for its own relays. So honest builders leave each other room to answer what they have begun.
type teller struct {
	desk   desk                    // a relay has only this, to pass inquiries on
	pooled func(item.ID) item.Time // see Consult
	queue  []*canvass              // each peer's in the order that they came
	busy   bool

	canvassing []*canvass // oldest first: one for each relay at most

	spent, begun int // lookups that ticks have yet to pay for: all, and those for its own relays
}

func costOf(c *canvass) int { return inquiryLookups + len(c.asked.Questions) }

func (t *teller) perTick() int {
	g := t.desk.follower.genesis
	return int(float64(chain.ForRating(g, lookupsPerSecond)) * g.Tick().Length().Seconds())
}

func (t *teller) forRelay(c *canvass) bool { return t.desk.follower.genesis.IsRelay(c.from.node) }

// consult queues an inquiry, and reports false if it must have an empty answer.
func (t *teller) consult(from *peer, m *wire.Inquiry) bool {
	c := &canvass{from: from, asked: m, began: t.desk.follower.ticks}
	if t.desk.records == nil || from.fates.consulting || from.fatesQueued >= maxSeconding {
		return false
	}
	from.fates.consulting, from.fatesQueued = t.forRelay(c), from.fatesQueued+1
	t.queue = append(t.queue, c)
	t.work()
	return true
}

func (t *teller) tick() {
	h := t.desk.follower
	t.poll()
	t.spent, t.begun = max(0, t.spent-t.perTick()), max(0, t.begun-t.perTick()/max(1, h.Roster().Builders()))
	for _, p := range h.peers {
		p.fatesHad -= (p.fatesHad + 3) / 4
	}
	t.queue = slices.DeleteFunc(t.queue, func(c *canvass) bool {
		late := t.forRelay(c) && h.ticks-c.began > lateTicks || !h.linked(c.from)
		if late {
			c.from.fatesQueued--
			t.reply(c)
		}
		return late
	})
	t.work()
}

// next takes the inquiry whose turn it is out of the queue, or returns nil.
func (t *teller) next() *canvass {
	best, least, passed := -1, 0, map[*peer]bool{}
	for i, c := range t.queue {
		allowed := !passed[c.from] && t.spent < 2*t.perTick() && (!t.forRelay(c) || t.spent < t.perTick() || t.begun == 0)
		if had := c.from.fatesHad + costOf(c); allowed && (best < 0 || had < least) {
			best, least = i, had
		}
		passed[c.from] = true
	}
	if best < 0 {
		return nil
	}
	c := t.queue[best]
	t.queue, t.spent = slices.Delete(t.queue, best, best+1), t.spent+costOf(c)
	if c.from.fatesHad, c.from.fatesQueued = least, c.from.fatesQueued-1; t.forRelay(c) {
		t.begun += costOf(c)
	}
	return c
}

// work gives many inquiries to one task, since a task waits for the loop far longer than a lookup takes.
func (t *teller) work() {
	var taken []*canvass
	var questions []chain.Question
	for !t.busy && len(questions) < chain.MaxQuestions/2 {
		c := t.next()
		if c == nil {
			break
		}
		taken, questions = append(taken, c), append(questions, c.asked.Questions...)
	}
	if taken == nil {
		return
	}
	t.busy = true
	survey, records := t.desk.follower.Survey(questions), t.desk.records
	t.desk.follower.emit(core.Task{Lane: core.LaneFates, Run: func(proof.System) core.Event {
		fates, scope := survey.Fates(records)
		for _, c := range taken {
			c.own.Scope, c.own.Fates, fates = scope, fates[:len(c.asked.Questions)], fates[len(c.asked.Questions):]
		}
		return Checked{surveyed: taken}
	}})
}

func (t *teller) surveyed(taken []*canvass) {
	for _, c := range taken {
		t.deny(c)
	}
	t.busy = false
	t.work()
}

func (t *teller) forget(gone *peer) {
	for t.desk.forget(gone); len(gone.seconds) > 0; {
		gone.seconded(nil)
	}
	if index := t.index(gone); index >= 0 {
		for _, c := range t.canvassing {
			c.polled.Remove(index)
		}
	}
}

// Consult gives a builder's follower a way to tell the expiry of an item that is in the pool. For any other, that gives 0.
func (h *Follower) Consult(pooled func(item.ID) item.Time) { h.teller.pooled = pooled }

// Check is what a builder's ledger says of a segment's items. It is complete only if that has reached every notice that the builder knows of.
func (h *Follower) Check(s *set.Segment) chain.Check {
	if h.desk.records == nil || h.Short() != "" || h.Fork() != "" {
		return chain.Check{}
	}
	c := h.desk.records.Check(s)
	if c.Height < h.tip.Height() {
		c.Depth, c.Height = chain.Partial, h.tip.Height()
	}
	return c
}

// Survey is a builder's memory of some items. Its records tell the rest, off the loop.
func (h *Follower) Survey(questions []chain.Question) chain.Survey {
	s := chain.Survey{Questions: questions, Pooled: make([]item.Time, len(questions)), Witnessed: h.firm(), Owed: core.StoryRetention, Now: h.now}
	for i, q := range questions {
		s.Pooled[i] = h.teller.pooled(q.ID)
	}
	return s
}
