package bequest

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// MostDebts are in one answer, which then fits 4 KiB. That is more than a hostile tenth of the relays can take up.
const MostDebts = 500

// A Debt is the weight that a strained relay has drawn of its allowance at some builder.
type Debt struct {
	Relay  genesis.Node
	Weight int
}

func writeDebts(w *codec.Writer, debts []Debt) {
	for _, d := range debts {
		w.Count(d.Relay)
		w.Count(d.Weight)
	}
}

func readDebts(r *codec.Reader) (debts []Debt) {
	for r.More() && len(debts) < MostDebts {
		debts = append(debts, Debt{r.Index("relay", math.MaxInt32), r.Index("weight", math.MaxInt32)})
	}
	return debts
}

// A Survey is how a builder learns what origins have drawn at the others while it was down or cut off. A relay's own count misses
// what it has forgotten, and what a quorum vouched for. In each round it offers each builder nothing, which asks for that builder's debts.
//
// Invariant: a debt is believed only as far as over a third of the builders report it, so liars strain no origin.
type Survey struct {
	cfg     core.Config
	emit    func(core.Effect)
	ticks   int
	roundAt int                    // the tick in which this round began
	asked   []asked                // by builder
	reports map[genesis.Node][]int // of this round, rising; at most MostDebts of each builder's
}

// roundTime is from one round to the next.
const roundTime = time.Minute

type asked struct {
	calling, answered bool
	callAt, failures  int
}

// NewSurvey returns one that has asked nobody.
func NewSurvey(cfg core.Config, emit func(core.Effect)) *Survey {
	return &Survey{cfg: cfg, emit: emit, asked: make([]asked, len(cfg.Genesis.Builders)), reports: map[genesis.Node][]int{}}
}

// Tick asks those builders that are in reach, and have yet to answer.
func (s *Survey) Tick(inReach func(genesis.Node) bool) {
	if s.ticks++; s.ticks-s.roundAt >= int(roundTime/s.cfg.Genesis.Tick().Length()) {
		s.roundAt = s.ticks
		clear(s.reports)
		for i, a := range s.asked {
			s.asked[i] = asked{calling: a.calling}
		}
	}
	for i := range s.asked {
		if a, builder := &s.asked[i], len(s.cfg.Genesis.Relays)+i; !a.calling && !a.answered && s.ticks >= a.callAt && inReach(builder) {
			a.calling = true
			s.emit(Offer{Heir: builder})
		}
	}
}

// Offered ends a call, and returns the debts that its answer has borne out.
func (s *Survey) Offered(o Offered, seats *roster.Roster) (believed []Debt) {
	a := &s.asked[o.Heir-len(s.cfg.Genesis.Relays)]
	if a.calling, a.answered = false, !o.Failed; o.Failed {
		a.failures++
		a.callAt = s.ticks + retryTicks*a.failures*a.failures
		return nil
	}
	liars, seen := seats.Builders()-roster.Quorum(seats.Builders()), map[genesis.Node]bool{}
	for _, d := range o.Debts {
		if seen[d.Relay] || !s.cfg.Genesis.IsRelay(d.Relay) {
			continue
		}
		weights := append(s.reports[d.Relay], d.Weight)
		slices.Sort(weights)
		if seen[d.Relay], s.reports[d.Relay] = true, weights; len(weights) > liars && d.Weight >= weights[len(weights)-1-liars] {
			believed = append(believed, Debt{d.Relay, weights[len(weights)-1-liars]})
		}
	}
	return believed
}
