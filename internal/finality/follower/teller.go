package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// lookupsPerSecond is what clients of all relays together may ask of each builder. It is under a fifth of a core.
	// Sifts count too. It grows with the rating, so that they can keep up when nearly a third of the load comes to relays that have just started.
	lookupsPerSecond = 6000
	// searchLookups is what a search's messages and tag cost, beside its items.
	searchLookups = 3
)

// A teller is where a builder looks up the fates that relays ask for.
//
// Invariant: it makes at most twice lookupsPerSecond, whatever clients and peers ask, and the peer that has had least goes first.
// Every builder answers every search, so each sees the whole network's load. Past lookupsPerSecond, it begins
// only its equal part of that many for its own relays. So honest builders leave each other room to answer what they have begun.
type teller struct {
	desk   desk                    // a relay has only this, to pass searches on
	pooled func(item.ID) item.Time // see Consult
	queue  []*consultation         // each peer's in the order that they came
	busy   bool

	spent, begun int // lookups that ticks have yet to pay for: all, and those for its own relays
}

func costOf(c *consultation) int { return searchLookups + len(c.asked.Questions) + len(c.asked.IDs) }

func (t *teller) perTick() int {
	g := t.desk.follower.genesis
	return int(float64(chain.ForRating(g, lookupsPerSecond)) * g.Tick().Length().Seconds())
}

func (t *teller) forRelay(c *consultation) bool { return t.desk.follower.genesis.IsRelay(c.from.node) }

// consult queues a search, and reports false if it must have an empty answer.
func (t *teller) consult(from *peer, m *wire.Inquiry) bool {
	c := &consultation{from: from, asked: m, canvass: canvass{began: t.desk.follower.ticks}}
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
	t.spent, t.begun = max(0, t.spent-t.perTick()), max(0, t.begun-t.perTick()/max(1, h.Roster().Builders()))
	for _, p := range h.peers {
		p.fatesHad -= (p.fatesHad + 3) / 4
	}
	t.queue = slices.DeleteFunc(t.queue, func(c *consultation) bool {
		late := t.forRelay(c) && h.ticks-c.began > lateTicks || !h.linked(c.from)
		if late {
			c.from.fatesQueued--
			t.desk.reply(c)
		}
		return late
	})
	t.work()
}

// next takes the search whose turn it is out of the queue, or returns nil.
func (t *teller) next() *consultation {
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

// work gives many searches to one task, since a task waits for the loop far longer than a lookup takes.
func (t *teller) work() {
	var taken []*consultation
	var questions []chain.Question
	for sifted := 0; !t.busy && len(questions)+sifted < chain.MaxQuestions/2; {
		c := t.next()
		if c == nil {
			break
		}
		taken, questions, sifted = append(taken, c), append(questions, c.asked.Questions...), sifted+len(c.asked.IDs)
	}
	if taken == nil {
		return
	}
	t.busy = true
	survey, records := t.desk.follower.Survey(questions), t.desk.records
	t.desk.follower.emit(core.Task{Lane: core.LaneFates, Run: func(proof.System) core.Event {
		fates, current := survey.Fates(records)
		for _, c := range taken {
			if c.asked.Sift {
				c.lookup = chain.LookUp(records, c.asked.IDs, c.asked.Expiry)
			} else if current {
				c.lookup.Absence, c.fates, fates = new(chain.Absence), fates[:len(c.asked.Questions)], fates[len(c.asked.Questions):]
			}
		}
		return Checked{surveyed: taken}
	}})
}

func (t *teller) surveyed(taken []*consultation) {
	for _, c := range taken {
		t.desk.canvassOrReply(c)
	}
	t.busy = false
	t.work()
}

// Survey is a builder's memory of some items. Its records tell the rest, off the loop.
func (h *Follower) Survey(questions []chain.Question) chain.Survey {
	s := chain.Survey{Questions: questions, Pooled: make([]item.Time, len(questions)), Witnessed: h.firm(), Owed: core.StoryRetention}
	for i, q := range questions {
		s.Pooled[i] = h.teller.pooled(q.ID)
	}
	return s
}
