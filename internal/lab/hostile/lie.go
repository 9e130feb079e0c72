package hostile

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A liar about demand declares refusals that never were, and adds as few items as it can.
var lieAttacks = []*attack{
	{name: "pulsed-demand", compose: pulseDemand},
	{name: "steady-demand", compose: func(a *author) []proof.Aggregate { return a.declare(0, math.MaxUint16) }},
	{name: "demand-in-waves", compose: waveDemand},
	steadyTime, pulsedTime,
}

// These make up what builders have said of credit. They go with a builder that says the same.
var lieVariants = []*attack{rumouring("no-credit", 0), rumouring("all-credit", wire.Unlimited)}

// rumouring has each liar name builders of its own, so that no two are counted as one.
func rumouring(name string, terms uint32) *attack {
	return &attack{name: name, towards: relays, rewrite: beating(func(t *traitor, _ *link, b *wire.Beat) {
		n := t.cfg.Plan.Network
		b.Hearsay = nil
		for i := range wire.MaxHearsay {
			b.Hearsay = append(b.Hearsay, wire.Hearsay{Builder: n.Relays + (wire.MaxHearsay*t.cfg.Node.Self+i)%n.Builders, Level: terms, Spare: terms})
		}
	})}
}

var (
	steadyTime = lyingAboutTime("steady-time", func(item.Time) time.Duration { return 2 * time.Second })
	pulsedTime = lyingAboutTime("pulsed-time", pulseTime)
)

// declare claims some demand in a segment that is so many ticks late.
func (a *author) declare(late set.Tick, demand uint16) []proof.Aggregate {
	tick := a.cfg.tick().At(a.now) + 1
	a.take(tick) // or the honest machine would fill it first
	name := a.cell(tick - late)
	if !a.taken[name.Tick] || a.column.Set.Segment(name) != nil {
		return a.extend()
	}
	return a.extend(a.own(a.invent(name, shape{items: a.credible(demand), lifetime: 10 * time.Second, demand: demand})))
}

// credible is how many items it takes to be believed: nobody is refused before using half of a share.
func (a *author) credible(demand uint16) int {
	const leastShare = 4
	if g := a.cfg.Node.Genesis; demand > 1 {
		return int(math.Ceil(max(g.RatedPerTick()/float64(len(g.Relays)), leastShare) / 2))
	}
	return 1
}

// pulseDemand declares the most in every third row, and sends that row three ticks
// after its neighbours. So the newest rows always show demand collapsing, and a gate
// that makes up for a fall opens wide. Colluders take turns, so that it never ends.
func pulseDemand(a *author) []proof.Aggregate {
	if (int(a.cfg.tick().At(a.now))+1+a.cfg.Node.Self)%3 == 0 {
		return a.declare(3, math.MaxUint16)
	}
	return a.declare(0, 1)
}

// waveTicks is long enough for news of a wave to have spread before the next.
const waveTicks = 6

// wave numbers the waves by the wall clock, so that all liars keep step without a word.
func wave(tick set.Cadence, now item.Time) int { return int(tick.At(now) / waveTicks) }

func waveDemand(a *author) []proof.Aggregate {
	return a.declare(0, uint16(wave(a.cfg.tick(), a.now)%2)*math.MaxUint16)
}

// pulseTime is right in every other wave, to be believed again, and otherwise
// wrong by a little or a lot, either way.
func pulseTime(now item.Time) time.Duration {
	errors := []time.Duration{0, 700 * time.Millisecond, 0, -700 * time.Millisecond, 0, time.Hour, 0, -time.Minute}
	return errors[wave(set.DefaultCadence, now)%len(errors)]
}

// falseTime is a time that was told, and the one that it stood for.
type falseTime struct{ told, true item.Time }

// lyingAboutTime has all liars' clocks seem wrong alike, on their own links and on as
// many more as they can get, for the sake of a majority there.
func lyingAboutTime(name string, by func(item.Time) time.Duration) *attack {
	const remembered = 8 // beats: more than a round trip's worth
	return &attack{
		name: name,
		rewrite: func(_ *traitor, l *link, message wire.Message) wire.Message {
			b, ok := message.(*wire.Beat)
			if !ok {
				return message
			}
			lie := *b
			lie.Time = b.Time.Add(by(b.Time))
			l.lies = append(l.lies[max(0, len(l.lies)-remembered):], falseTime{lie.Time, b.Time})
			return &lie
		},
		restore: restoreEcho,
		intrude: func(in *intrusion) intruder { return falseWitness{idler{in}, by} },
	}
}

// restoreEcho keeps the honest machine from hearing the lie come back, and doubting its own clock.
func restoreEcho(_ *traitor, l *link, message wire.Message) wire.Message {
	if b, ok := message.(*wire.Beat); ok {
		if i := slices.IndexFunc(l.lies, func(f falseTime) bool { return f.told == b.Echo }); i >= 0 {
			restored := *b
			restored.Echo = l.lies[i].true
			return &restored
		}
	}
	return message
}

type falseWitness struct {
	idler
	by func(item.Time) time.Duration
}

func (w falseWitness) twist(b *wire.Beat) { b.Time = b.Time.Add(w.by(b.Time)) }
