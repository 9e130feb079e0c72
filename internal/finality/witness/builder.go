package witness

import (
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// rostersInTick bounds the juries that one tick draws: 4,000 seats take about a millisecond.
const rostersInTick = 16

// Quorum is how many of a jury it takes. Two such share more than a tenth of it, which is
// as many as may be hostile. It is also few enough to be had with a third of the relays dead, or
// with that tenth silent while a third of the builders hold back their feeds' pledges.
func Quorum(jurors int) int { return (jurors+jurors/10)/2 + 1 }

// inEveryQuorum is how many of a jury it takes for an honest one of them to be in any quorum.
func inEveryQuorum(jurors int) int { return jurors - Quorum(jurors) + jurors/10 + 1 }

// counting is a builder's count of relays.
type counting struct {
	life    uint64         // relays repeat it, which shows that they have answered since the builder started
	givenUp []genesis.Node // relays and builders that its operator says are gone for good

	forgetful bool // see NoteForgetful
	unlinked  bool // see NoteUnlinked
	memory    Memory

	unwitnessed []sighting // oldest first
	juryAt      uint64     // when a quorum of the jury last spoke: see echo
	missed      uint64     // ticks, in pauses
	staleUntil  uint64
	informed    bool   // see noteInformed
	surveyEnded bool   // once, in this life
	surveyedTip uint64 // its tip then: no earlier life has served more

	agreed agreement // the latest of a quorum

	layout *overlay.Layout
	latest jury
	// oldest is of the first roster whose jury may not know that its term is over.
	oldest   jury
	recalled uint64 // a height that an earlier life took as witnessed
	dealt    uint64 // see NoteDealt
	stored   run    // see NoteStored
}

// Recall takes a witnessed height from a builder's disk. The juries from before it have done their part, and may have died since.
func (t *Tally) Recall(height uint64) { t.recalled = height }

// NoteForgetful says whether a builder may have lost its disk, and has yet to see a batch that was sealed since. One relay on an old disk could mislead its survey.
func (t *Tally) NoteForgetful(forgetful bool) { t.forgetful = forgetful }

// A jury is the relays whose pledges count, under the roster with so many amendments.
type jury struct {
	number uint32
	relays []genesis.Node // in order
	keys   []item.Hash    // by relay, and zeros for one that is no juror; nil until it is drawn
}

// all yields each juror and its key. A builder walks thousands several times a tick, so no map is involved.
func (j *jury) all(yield func(genesis.Node, item.Hash) bool) {
	for _, relay := range j.relays {
		if !yield(relay, j.keys[relay]) {
			return
		}
	}
}

func (t *Tally) ownDate(genesis.Node) (life, clock uint64) { return t.life, t.ticks + t.missed }

func (t *Tally) draw(j *jury, number uint32) {
	if j.keys != nil && j.number == number {
		return
	}
	if t.layout == nil {
		t.layout = overlay.NewLayout(t.g)
	}
	members := t.chain.Roster().Members(roster.Epoch{Relays: number, Builders: number})
	seated := func(n genesis.Node) bool { return !members[n].Vacant() }
	*j = jury{number, t.layout.Placed(seated), make([]item.Hash, len(t.g.Relays))}
	for _, relay := range j.relays {
		j.keys[relay] = members[relay].MemberKey
	}
}

// countRelays takes the rosters in turn. A builder that has lost its disk surveys the jury of whichever
// it has, so the next one's count for nothing until that jury could tell it of the amendment.
func (t *Tally) countRelays() {
	t.raise(t.byOtherBuilders(t.oneIsHonest()))
	r := t.chain.Roster()
	t.draw(&t.latest, r.Number())
	if t.oldest.keys == nil || t.oldest.number < r.Number() {
		t.draw(&t.oldest, max(t.oldest.number, r.InForceAfter(max(t.recalled, t.witnessed.Height(), t.byJurors()))))
	}
	for range rostersInTick {
		begins, ends := term(r, t.oldest.number)
		if reached := t.reached(t.oldest, false); reached >= begins {
			t.raise(min(reached, ends, t.Dealt()))
		}
		if t.oldest.number == r.Number() || t.reached(t.oldest, true) < ends {
			return
		}
		t.draw(&t.oldest, t.oldest.number+1)
	}
}

// term returns the heights of the blocks that began and ended a roster.
func term(r *roster.Roster, number uint32) (begins, ends uint64) {
	if ends = math.MaxUint64; number < r.Number() {
		ends = r.Amendments()[number].Height
	}
	if number > 0 {
		begins = r.Amendments()[number-1].Height
	}
	return begins, ends
}

// reached is the height that a quorum of a jury has saved, with enough that are sure of their pledges, or with nobody left to wait for.
// Those who have since left it may be excused, or dead relays could never be removed.
func (t *Tally) reached(j jury, excusing bool) uint64 {
	var heights, sure []uint64
	byAll := t.agreedByAll()
	for relay, key := range j.all {
		var reached, surely uint64
		if w := t.words.of(relay); excusing && t.latest.keys[relay] != key {
			reached, surely = math.MaxUint64, math.MaxUint64
		} else if w.memberKey == key {
			reached, surely = w.reached, w.sure
		}
		if heights, sure = append(heights, reached), append(sure, surely); !slices.Contains(t.givenUp, relay) {
			byAll = min(byAll, reached)
		}
	}
	all := len(j.relays)
	return min(reachedBy(Quorum(all), heights), max(reachedBy(inEveryQuorum(all), sure), byAll))
}

// byOtherBuilders is the height that so many of them take as witnessed.
func (t *Tally) byOtherBuilders(count int) uint64 {
	var heights []uint64
	for _, builder := range t.builders() {
		if l := t.links[builder]; l != nil {
			heights = append(heights, t.place(l.named))
		}
	}
	return reachedBy(count, heights)
}

// Unsurveyed says why a batch that was witnessed before this builder started may be above its tip, or returns "".
func (t *Tally) Unsurveyed() string {
	if why := t.chain.Short(); why != "" {
		return why
	}
	r, tip := t.chain.Roster(), t.chain.Tip()
	if begins, _ := term(r, r.Number()); tip.Height() < begins || tip != nil && tip.Head.Roster > r.Number() {
		return "its roster and its newest notice are of different times"
	}
	t.draw(&t.latest, r.Number())
	var absent []genesis.Node
	blank, forgotten := 0, 0 // the second are given up, and vouch for nothing
	// A notice that is lower than the tip and later is of another chain: the tip may be one that was replaced.
	ahead := func(m wire.Mark) bool { return m.Height > tip.Height() || m.Height > 0 && m.Time > tip.Head.Time }
	for relay, key := range t.latest.all {
		switch w := t.words.of(relay); {
		case slices.Contains(t.givenUp, relay):
			// That setting may stay through the loss of every disk, so it is no word for a launch or for a backup.
			if w.memberKey != key || !w.surveyed || !w.recalls {
				forgotten++
			}
		case w.memberKey != key || !w.surveyed, ahead(w.newest):
			absent = append(absent, relay)
		case !w.recalls:
			blank++
		}
	}
	all := len(t.latest.relays)
	confirmed := all - len(absent)
	if !t.forgetful && confirmed-blank >= Quorum(all) {
		return ""
	}
	why := fmt.Sprintf("%d of %d relays have confirmed that the chain is no higher than it knows, and it waits for ", confirmed, all)
	if !t.forgetful && blank == 0 {
		return fmt.Sprint(why, Quorum(all), t.awaiting(absent))
	}
	for builder, a := range t.assents {
		if !a.answered || a.tip > tip.Height() {
			absent = append(absent, builder)
		}
	}
	if absent == nil {
		return t.unvouched(all - blank - forgotten)
	}
	if t.forgetful {
		blank++
	}
	return fmt.Sprintf("%severy relay and builder, since %d nodes are new, or started on empty disks or copies%s", why, blank, t.awaiting(absent))
}
