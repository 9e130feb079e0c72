package witness

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// reportsKept is more of a builder's Beats than are ever recent enough to matter.
const reportsKept = 8

// sightingsKept is likewise more ticks than ever matter.
const sightingsKept = 16

// juryTicks is how old a builder's word of the jury may be. It is all that a builder may lag by.
const juryTicks = 5

// echoTicks is how soon a relay repeats its pledge. That leaves the rest of juryTicks for the way there and back, through another builder.
const echoTicks = 2

// An echo is a builder's life and clock, as a relay last had them, and the relay's tick then.
// It dates the relay's pledges, so that one which has waited out a cut says nothing of the present.
type echo struct{ life, clock, at uint64 }

// asOf returns a time that the builder's clock has reached by one of the relay's ticks.
// The first of those may have come at once. Nor does it count for long, since clocks drift.
func (e echo) asOf(tick uint64) (life, clock uint64) {
	return e.life, e.clock + min(max(tick, e.at+1)-e.at-1, 2*repeatTicks)
}

// A report is how far another builder knew the chain to be witnessed and decided, at some time by this one's clock or later.
type report struct {
	height, tip uint64
	at          item.Time
}

// A sighting is the tick at which a builder first knew of a height.
type sighting struct{ height, tick uint64 }

// noteReport dates a Beat by its echo, since one that has waited out a pause or a cut says nothing of the present.
// Nor does that of a builder which may have forgotten the whole chain.
func (l *link) noteReport(b *wire.Beat) {
	if b.Echo != 0 && !b.Surveying {
		l.reports = append(l.reports[max(0, len(l.reports)+1-reportsKept):], report{b.Witnessed.Height, b.Height, b.Echo.Add(b.Held)})
	}
}

// noteInformed is for each tick. Others take a builder's Beat to say that it has served no more than it names, in any life.
// What it takes from them as witnessed doesn't show that, since it may be the echo of one that is behind. Only a survey does.
// One that knows of no witnessed batch may say so after a survey that found no batch, or a launch would wait. That counts only with others like it: see level.
func (t *Tally) noteInformed() {
	if !t.surveyEnded && t.Unsurveyed() == "" {
		t.surveyEnded, t.surveyedTip = true, t.chain.Tip().Height()
	}
	if t.witnessed == nil {
		t.informed = t.recalled == 0 && t.surveyedTip == 0 && t.Unsurveyed() == ""
		return
	}
	t.informed = t.surveyEnded && t.witnessed.Height() >= max(t.recalled, t.surveyedTip) && t.chain.Short() == ""
}

// noteTip is for each tick. Once the list is full, its last stands for all that follow.
func (t *Tally) noteTip() {
	t.unwitnessed = slices.DeleteFunc(t.unwitnessed, func(s sighting) bool { return s.height <= t.witnessed.Height() })
	switch n, tip := len(t.unwitnessed), t.chain.Tip().Height(); {
	case tip <= t.witnessed.Height(), n > 0 && tip <= t.unwitnessed[n-1].height:
	case n == sightingsKept:
		t.unwitnessed[n-1].height = tip
	default:
		t.unwitnessed = append(t.unwitnessed, sighting{tip, t.ticks})
	}
}

// Missed takes the ticks that a pause has cost. After a long one, the pledges that come first may have waited it out.
func (t *Tally) Missed(ticks uint64) {
	if t.missed += ticks; ticks > juryTicks {
		t.staleUntil = t.ticks + 2
	}
}

// hearing is the latest date for word of the jury that comes now, in ticks with those that were missed. It is 0 just after a long pause.
func (t *Tally) hearing() uint64 {
	if t.ticks < t.staleUntil {
		return 0
	}
	return t.ticks + t.missed
}

// noteJury is for each tick. That more is witnessed is no word of it, since that may rest on pledges of any age.
// As in a survey, a relay that has lost its disk counts only if there is nobody left to hear.
func (t *Tally) noteJury() {
	var answers, knowing []uint64
	for relay, key := range t.latest.all {
		if w := t.words.of(relay); slices.Contains(t.givenUp, relay) {
			answers, knowing = append(answers, t.hearing()), append(knowing, t.hearing())
		} else if w.memberKey == key {
			answers, knowing = append(answers, w.answeredAt), append(knowing, w.knowingAt)
		}
	}
	all := len(t.latest.relays)
	t.juryAt = max(t.juryAt, reachedBy(Quorum(all), knowing), reachedBy(all, answers))
}

// CurrentAsOf is the latest time at which no builder can have served more than this one takes as witnessed now, or 0.
//
// That is so when all the others say so. A quorum will do while this one has no batch that awaits its witnesses,
// which any other may have counted first. Hostile builders can't put that back, and can't bring it forward without honest ones.
// But that quorum may all be on old disks, and can't tell. So it counts only while a quorum of the jury is heard too, which would show what they have forgotten.
// Only those count who vote on the next block, and this one need not be among them.
func (t *Tally) CurrentAsOf(now item.Time) item.Time {
	r := t.chain.Roster()
	voters := r.Epoch(0, t.chain.Tip().Height())
	var times []item.Time
	builders := 0
	for builder := len(t.g.Relays); builder < t.g.Nodes(); builder++ {
		holder := r.Holder(builder, voters)
		if holder.Vacant() {
			continue
		}
		if builders++; builder == t.self && holder.Term == t.term {
			times = append(times, now)
		} else if l := t.links[builder]; l != nil {
			var latest item.Time
			for _, r := range l.reports {
				if t.level(r) && r.at <= now { // or else the clock has been set back
					latest = max(latest, r.at)
				}
			}
			times = append(times, latest)
		}
	}
	slices.Sort(times)
	spare := len(times) - chain.Quorum(builders)
	if spare < 0 {
		return 0
	}
	asOf := times[spare]
	if len(t.unwitnessed) > 0 {
		asOf = min(asOf, now.Add(-t.g.Tick().Of(set.Ticks(t.ticks-t.unwitnessed[0].tick))))
	}
	// A pledge's way and the wait for the next have used up all that a builder may lag by, so one that is overdue has no more.
	if silent := t.ticks + t.missed - t.juryAt; silent > juryTicks {
		asOf = min(asOf, now.Add(-t.g.Tick().Of(set.Ticks(silent))))
	}
	if len(times) >= builders {
		asOf = max(asOf, times[0])
	}
	return asOf
}

// level reports whether a builder knew of no more than this one does. One that has counted nothing yet may have forgotten more.
func (t *Tally) level(r report) bool {
	return r.height <= t.witnessed.Height() && r.tip <= t.chain.Tip().Height() && (r.height > 0 || t.witnessed == nil)
}
