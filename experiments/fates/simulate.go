package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/report"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
	"github.com/tidewater-chain/tidewater/internal/machine/relay"
	"github.com/tidewater-chain/tidewater/item"
)

// calls is what all the clients have asked and heard. They ask from when a relay has taken its first item, for askFor.
type calls struct {
	sync.Mutex
	taken    []chain.Question
	from     item.Time
	took     []time.Duration
	outcomes [chain.Outcomes]int
	endings  map[item.ID]chain.Fate
	changed  int
}

const askFor = 25 * time.Second

// asked is a relay with its clients.
type asked struct {
	core.Machine
	*calls
	draw    *rand.Rand
	meanGap float64
	next    time.Duration
	sent    []time.Duration // by request
	about   []item.ID
}

func (a *asked) Step(now core.Now, event core.Event) []core.Effect {
	effects := slices.Clone(a.Machine.Step(now, event))
	if now.Steady >= a.next {
		first := a.next == 0
		a.next = max(a.next, now.Steady-time.Second) + time.Duration(a.draw.ExpFloat64()*a.meanGap)
		if q, ok := a.question(now); ok && !first {
			a.sent, a.about = append(a.sent, now.Steady), append(a.about, q.ID)
			effects = append(effects, a.Machine.Step(now, core.AskFates{Request: uint64(len(a.sent) - 1), Questions: []chain.Question{q}})...)
		}
	}
	return slices.DeleteFunc(effects, func(e core.Effect) bool { return a.note(now, e) })
}

func (a *asked) question(now core.Now) (chain.Question, bool) {
	a.Lock()
	defer a.Unlock()
	if len(a.taken) == 0 || now.Wall.Sub(a.from) > askFor {
		return chain.Question{}, false
	}
	return a.taken[a.draw.IntN(len(a.taken))], true
}

// note reports whether an effect is for these clients alone.
func (a *asked) note(now core.Now, effect core.Effect) bool {
	switch e := effect.(type) {
	case core.Log:
		a.Lock()
		defer a.Unlock()
		if a.taken = append(a.taken, chain.Question{ID: e.Bodies[0].ID(), Expiry: e.Bodies[0].Expiry()}); a.from == 0 {
			a.from = now.Wall
		}
	case core.ToldFates:
		a.Lock()
		defer a.Unlock()
		fate, took := e.Fates[0].Fate, now.Steady-a.sent[e.Request]
		if before, ended := a.endings[a.about[e.Request]]; fate.Ends() && ended && before != fate {
			a.changed++
		} else if fate.Ends() {
			a.endings[a.about[e.Request]] = fate
		}
		if took > core.FatesWithin { // its client has had a 503
			fate = chain.Fate{}
		}
		a.took = append(a.took, took)
		a.outcomes[fate.Outcome]++
		return true
	}
	return false
}

func simulate(file string, rate float64) {
	all := &calls{endings: map[item.ID]chain.Fate{}}
	wrap := func(cfg core.Config, m core.Machine) core.Machine {
		if _, honest := m.(*relay.Relay); !honest {
			return m
		}
		return &asked{Machine: m, calls: all, draw: rand.New(rand.NewPCG(1, uint64(cfg.Self))), meanGap: float64(len(cfg.Genesis.Relays)) / rate * float64(time.Second)}
	}
	rec := fixture.Must(sim.Run(context.Background(), fixture.Must(scenario.Parse(fixture.Must(os.ReadFile(file)))), sim.Options{Wrap: wrap}))
	fixture.Must(0, report.WriteTable(os.Stdout, fixture.Must(audit.Check([]*record.Record{rec}))))
	o := all.outcomes
	fmt.Printf("%d calls: %s; %d refused, %d unseen, %d pending, %d included, %d never; %d endings changed\n",
		len(all.took), spread(all.took), o[chain.Untold], o[chain.Unseen], o[chain.Pending], o[chain.Final], o[chain.Never], all.changed)
}
