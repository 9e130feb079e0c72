package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

// No head commits to what is in no batch yet, so that can only be somebody's word.
//
// Invariant: a relay takes it from a quorum of the builders, each under a secret that those two
// share, and for the very inquiry that it began. Its own builder gathers those denials. It can hold them back, and can't make them up.

const (
	// canvassTicks is how long a builder waits for others that neither answer nor hang up.
	canvassTicks = 5 * lateTicks
	// maxSeconding inquiries may be unanswered on a link between builders, and half as many be sent in a tick, which its reader's quota has room for.
	maxSeconding = wire.MaxPullsPerTick
)

// A canvass is an inquiry for fates at a builder, and where that has got to in gathering the others' denials.
type canvass struct {
	from  *peer
	asked *wire.Inquiry
	began uint64 // in ticks
	own   wire.Denial

	denials []wire.Denial
	shortAt uint64     // the last tick in which it had too few
	polled  set.Bitmap // the builders that have been asked on their present links, by index
	awaited int
}

// seconding is another builder's part in this one's canvasses. It answers in the order that it was asked.
type seconding struct {
	seconds      []*canvass // unanswered
	polledAt     uint64     // in ticks
	polledInTick int
}

// take reports whether the line has room for another inquiry, and if so notes it.
func (s *seconding) take(c *canvass, tick uint64) bool {
	if s.polledAt != tick {
		s.polledAt, s.polledInTick = tick, 0
	}
	if len(s.seconds) >= maxSeconding || s.polledInTick >= maxSeconding/2 {
		return false
	}
	s.seconds, s.polledInTick = append(s.seconds, c), s.polledInTick+1
	return true
}

// deny is for an inquiry that the builder has looked up. A relay gets the other builders' denials too.
func (t *teller) deny(c *canvass) {
	h := t.desk.follower
	if c.own.Builder = h.self; h.asker.witnessed() != nil {
		c.own.Witnessed = markOf(h.firm())
	}
	if h.jury != nil {
		if c.own.Lacks = h.jury.Lacks(c.own.Witnessed.Height); len(c.asked.Questions) == 0 {
			c.own.Time = h.jury.Now()
		}
	}
	tag, ok := h.keys.DenialTag(c.asked.Asker, c.asked, c.own)
	if c.own.Tag = tag; ok && (c.own.Current || h.Short() == "" && h.Fork() == "") {
		c.denials = append(c.denials, c.own)
	}
	if !t.forRelay(c) || h.deniers() == 1 {
		t.reply(c)
		return
	}
	c.began, t.canvassing = h.ticks, append(t.canvassing, c)
	t.poll()
}

func (t *teller) reply(c *canvass) {
	if c.from.fates.consulting = false; t.desk.follower.linked(c.from) {
		t.desk.sendVerdict(c.from, wire.Verdict{Denials: c.denials})
	}
	c.denials, c.own.Fates = nil, nil // a builder that never answers keeps the rest
}

// poll answers the inquiries that need wait no more, and gives each builder the oldest that it has not had and has room for.
// This builder can't check a tag, so the quorum that answers first may have liars in it. It gives the rest a whole tick more.
func (t *teller) poll() {
	h := t.desk.follower
	relays, _ := h.find(len(h.genesis.Relays))
	builders, deniers := h.peers[relays:], h.deniers()
	t.canvassing = slices.DeleteFunc(t.canvassing, func(c *canvass) bool {
		enough := len(c.denials) >= deniers
		if !enough {
			c.shortAt = h.ticks
		}
		allAnswered := c.awaited == 0 && !slices.ContainsFunc(builders, func(p *peer) bool { return !c.polled.Has(t.index(p)) })
		over := enough && (t.onlyLaggardsOwe(c, builders) || h.ticks > c.shortAt && c.agreeing() >= deniers) ||
			h.ticks > c.shortAt+1 || allAnswered || h.ticks-c.began >= canvassTicks || !h.linked(c.from)
		if over {
			t.reply(c)
		}
		return over
	})
	for _, p := range builders {
		for _, c := range t.canvassing {
			if !c.polled.Has(t.index(p)) && p.take(c, h.ticks) {
				c.polled.Add(t.index(p))
				c.awaited++
				h.send(p, c.asked)
			}
		}
	}
}

func (t *teller) index(builder *peer) int { return builder.node - len(t.desk.follower.genesis.Relays) }

// agreeing counts the denials that say the same as this builder's.
func (c *canvass) agreeing() (count int) {
	for _, d := range c.denials {
		if slices.Equal(d.Fates, c.own.Fates) && d.Current == c.own.Current && d.Whole == c.own.Whole {
			count++
		}
	}
	return count
}

// onlyLaggardsOwe reports whether each builder that has yet to answer an inquiry is already late with an earlier one.
// A client has 2 s, so one builder that hangs must not add a tick or two to every inquiry.
func (t *teller) onlyLaggardsOwe(c *canvass, builders []*peer) bool {
	tick := t.desk.follower.ticks
	return !slices.ContainsFunc(builders, func(p *peer) bool {
		lags := len(p.seconds) > 0 && tick-p.seconds[0].began > HedgeTicks && p.seconds[0] != c
		return !lags && (!c.polled.Has(t.index(p)) || slices.Contains(p.seconds, c))
	})
}

// seconded takes another builder's answer to the oldest inquiry. It is empty if the link has ended.
func (p *peer) seconded(denials []wire.Denial) {
	c := p.seconds[0]
	again := slices.ContainsFunc(c.denials, func(d wire.Denial) bool { return d.Builder == p.node })
	if c.awaited--; len(denials) == 1 && denials[0].Builder == p.node && len(denials[0].Fates) <= len(c.asked.Questions) && !again {
		c.denials = append(c.denials, denials[0])
	}
	p.seconds = slices.Delete(p.seconds, 0, 1)
}
