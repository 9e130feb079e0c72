package witness

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A node that may have forgotten waits for a batch that was sealed after its start. By a slow clock an old batch seems
// to be one, and the peers that confirm a clock may be as slow. The only time that must be right is one on which a quorum of the builders agree.
//
// Invariant: a node compares its start with a batch's date only by such a time. A builder sees that agreement in the others' Beats.
// A relay asks in its pledges, and takes the answers of a quorum, since over a third of the builders that it knows may have left and lie.
// Delay can only make a start seem later. A relay stops asking once the answers bear its own clock out.

const (
	// agreedWithin is how far apart two builders' clocks can be if they agree, the way of a Beat included.
	agreedWithin set.Ticks = 1
	// borneOutWithin also allows for a pledge's wait at the builder that passes it on.
	borneOutWithin set.Ticks = 4
	// slewed is more than a clock is corrected by between two Beats, unless it is set.
	slewed = 100 * time.Millisecond
	// A steady clock gains at most one part in driftParts.
	driftParts = 2000
)

// zero is the node's time at its steady clock's zero.
func zero(c boundary.Clock) item.Time { return c.Time().Add(-c.Steady()) }

// An agreement is of other builders with this one's clock, which then had such a zero.
type agreement struct {
	zero item.Time
	asOf time.Duration // by the steady clock. A machine that is suspended after that falls behind, and can't tell.
}

// A question is a relay's, at a builder.
type question struct {
	life       uint64        // the relay's, or 0 if it does not ask
	rank       uint64        // the builder's clock in that pledge, so that an older one, replayed, takes nothing's place
	lead       time.Duration // of the builder's steady clock over the relay's, at most
	heardAt    time.Duration
	answeredAt uint64 // in the builder's ticks: when it first could, or 0
}

// A bracket has the true time at a relay's steady clock's zero, if the builder that gave it is honest.
type bracket struct{ least, most item.Time }

// Latest returns a time that had not yet passed at a reading of the steady clock, or 0 if no quorum of the builders has told the time in this life.
// The node's own clock can only make it later, in case that quorum was slow.
func (t *Tally) Latest(steady time.Duration) item.Time {
	most := t.agreed.zero
	if t.g.IsRelay(t.self) {
		var answers []item.Time
		for b := range t.brackets {
			answers = append(answers, b.most)
		}
		if slices.Sort(answers); len(answers) >= t.quorumOfBuilders() {
			most = answers[t.quorumOfBuilders()-1]
		}
	}
	if most == 0 {
		return 0
	}
	return max(most, zero(t.clock)).Add(steady + (t.clock.Steady()-steady)/driftParts)
}

// Now is Latest for the present moment.
func (t *Tally) Now() item.Time { return t.Latest(t.clock.Steady()) }

// AgreedTime is the range in which a quorum's answers to a relay put the true time, or zeros if it has no such answers.
func (t *Tally) AgreedTime() (earliest, latest item.Time) {
	var answers []item.Time
	for b := range t.brackets {
		answers = append(answers, b.least)
	}
	spare := len(answers) - t.quorumOfBuilders()
	if spare < 0 {
		return 0, 0
	}
	slices.Sort(answers)
	return answers[spare].Add(t.clock.Steady()), t.Latest(t.clock.Steady())
}

// BearsOutClock reports whether a quorum of the builders have shown the node's time to be right.
func (t *Tally) BearsOutClock() bool {
	own, within, count := zero(t.clock), t.g.Tick().Of(borneOutWithin), 0
	if !t.g.IsRelay(t.self) {
		return own.Sub(t.agreed.zero).Abs() <= t.g.Tick().Of(agreedWithin)
	}
	for b := range t.brackets {
		if own.Sub(b.least) <= within && b.most.Sub(own) <= within {
			count++
		}
	}
	return count >= t.quorumOfBuilders()
}

func (t *Tally) quorumOfBuilders() int { return chain.Quorum(t.chain.Roster().Builders()) }

// brackets yields those of the builders that have seats.
func (t *Tally) brackets(yield func(bracket) bool) {
	for n := len(t.g.Relays); n < t.g.Nodes(); n++ {
		if w := t.words.of(n); w.bracket.most != 0 && w.memberKey == t.chain.Roster().Latest(n).MemberKey && !yield(w.bracket) {
			return
		}
	}
}

// noteAgreement takes another builder's Beat, which left after the one that it echoes had come.
func (t *Tally) noteAgreement(l *link, b *wire.Beat) {
	now, within := t.clock.Time(), t.g.Tick().Of(agreedWithin)
	guessed := !b.Sure && b.Lead != 0 // it may have that time from this builder
	if !guessed && 0 < b.Echo && b.Echo <= now && now.Add(-within) <= b.Time && b.Time <= min(now, b.Echo.Add(b.Held)).Add(within) {
		l.agreed = agreement{zero(t.clock), t.clock.Steady() - now.Sub(b.Echo)}
	}
}

// countAgreements is for each tick of a builder.
func (t *Tally) countAgreements() {
	own := zero(t.clock)
	var times []time.Duration
	for _, builder := range t.builders() {
		if l := t.links[builder]; l != nil && l.agreed.zero.Sub(own).Abs() <= slewed {
			times = append(times, l.agreed.asOf)
		} else if builder == t.self && t.chain.Roster().Latest(builder).Term == t.term {
			times = append(times, t.clock.Steady())
		}
	}
	if slices.Sort(times); len(times) >= t.quorumOfBuilders() {
		t.agreed = agreement{own, times[len(times)-t.quorumOfBuilders()]}
	}
}

// takeDating is for a pledge whose tag is right.
func (t *Tally) takeDating(w *word, p wire.Pledge) {
	steady, d := t.clock.Steady(), p.Dating
	if !t.g.IsRelay(t.self) {
		heard := question{life: d.Life, lead: steady - d.Age, heardAt: steady}
		if p.Life == t.life {
			heard.rank = p.Clock
		}
		w.question.update(heard)
	} else if d.Life == t.life {
		least := d.Time.Add(-steady)
		w.bracket.narrow(bracket{least, max(least, d.Time.Add(-d.Age))})
	}
}

// update keeps the asking that came soonest, of the relay's latest life.
func (q *question) update(heard question) {
	switch {
	case heard.rank < q.rank:
	case heard.life != q.life || heard.lead < q.lead-slewed:
		*q = heard
	default:
		q.rank = heard.rank
	}
}

// narrow goes by the newer alone if the two can't both hold, as after a suspension.
func (b *bracket) narrow(by bracket) {
	if *b = (bracket{max(b.least, by.least), min(b.most, by.most)}); b.least > b.most {
		*b = by
	}
}

func (a agreement) answers(q question) bool { return q.life != 0 && a.zero != 0 && a.asOf >= q.heardAt }

// firstAnswers reports whether this is the first tick in which a builder can answer a relay.
func (t *Tally) firstAnswers(relay genesis.Node) bool {
	q := &t.words.of(relay).question
	if q.answeredAt == 0 && t.agreed.answers(*q) {
		q.answeredAt = t.ticks
	}
	return q.answeredAt != 0 && q.answeredAt == t.ticks
}

// dating is for a pledge to a node.
func (t *Tally) dating(to genesis.Node) wire.Dating {
	if t.asking {
		return wire.Dating{Life: t.life, Age: t.clock.Steady().Truncate(time.Millisecond)}
	}
	q := t.words.of(to).question
	if !t.agreed.answers(q) {
		return wire.Dating{}
	}
	steady := t.clock.Steady()
	return wire.Dating{Life: q.life, Age: min(steady-q.lead, wire.MaxAge).Truncate(time.Millisecond), Time: t.agreed.zero.Add(steady)}
}
