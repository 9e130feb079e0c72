package main

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/experiments/admission/estimator"
	"github.com/tidewater-chain/tidewater/experiments/admission/forecast"
	"github.com/tidewater-chain/tidewater/internal/mempool/credit"
	"github.com/tidewater-chain/tidewater/set"
)

type gate interface {
	Tick()
	Open(time.Duration) bool
	Take()
	Away(time.Duration)
	Declare() uint16
	Overloaded() bool
}

// A lobby is a gate at which an item may wait.
type lobby interface {
	gate
	Room(time.Duration) int
	Allowance() float64
	Wary() bool
	Borrowable() int
	Borrow(int)
}

type ledger interface {
	gate(origin int) gate
	tick(set.Tick) (turns []int)
	carry(*set.Segment) bool
	waits(origin int) bool
}

// A design is one contestant.
type design struct {
	open   func(*world, *view) ledger
	share  func(*world) // the builder's turn to share the rating among shards
	shared bool         // relays can share a ledger
	idles  bool         // it makes something of ticks without news
}

var designs = map[string]design{
	"credit":      {openCredit, shareTerms, true, true},
	"hasty":       {openHasty, shareTerms, true, true},
	"forecast":    {openForecast, shareParts, true, true},
	"fixed-parts": {openForecast, func(*world) {}, true, true},
	"estimator":   {openEstimator, func(*world) {}, false, false},
	"lease":       {openLease, func(*world) {}, true, false},
}

type creditLedger struct {
	*credit.Ledger
	world *world
	view  *view
	hasty bool // its gates make nobody wait
}

func openCredit(w *world, v *view) ledger {
	return &creditLedger{credit.NewLedger(w.genesis, v.shard, v.home < 0), w, v, false}
}

func openHasty(w *world, v *view) ledger {
	return &creditLedger{credit.NewLedger(w.genesis, v.shard, v.home < 0), w, v, true}
}

func (l *creditLedger) gate(origin int) gate {
	g := creditGate{credit.NewGate(l.Ledger, origin), l.world}
	g.Back(true)
	if l.hasty {
		return struct{ gate }{g}
	}
	return g
}
func (l *creditLedger) carry(s *set.Segment) bool { return l.Carry(s) }
func (l *creditLedger) waits(origin int) bool     { return l.Waiting(0).Has(origin) }

func (l *creditLedger) tick(row set.Tick) []int {
	l.Tick(row, l.world.situation(l.view))
	return l.Turns()
}

func (w *world) situation(v *view) credit.Situation {
	s := credit.Situation{CatchingUp: v.catchUp, Unheard: w.unechoed(v.home), Pending: v.live(w.step / steps)}
	for origin, queue := range v.deferred {
		if len(queue) > 0 {
			s.Deferred.Add(origin)
		}
	}
	return s
}

// shareTerms tells the relays what the builder has just worked out.
func shareTerms(w *world) {
	if w.budget == nil {
		var builder []*credit.Ledger
		for _, views := range w.views {
			builder = append(builder, views[len(views)-1].ledger.(*creditLedger).Ledger)
		}
		w.budget = credit.NewBudget(builder...)
		for range w.builders() {
			w.lenders = append(w.lenders, credit.NewLender(w.budget))
		}
	}
	w.budget.Tick()
	for _, l := range w.lenders {
		l.Tick(len(w.lenders))
	}
	for _, v := range slices.Concat(w.views...) {
		if len(w.views) > 1 || v.home < 0 {
			v.ledger.(*creditLedger).Heed(w.budget.Terms())
		}
	}
}

type creditGate struct {
	*credit.Gate
	world *world
}

func (g creditGate) Open(now time.Duration) bool {
	g.Offered(1)
	return g.Room(now) > 0
}

func (g creditGate) Tick()              { g.Gate.Tick(g.world.steady(0)) }
func (g creditGate) Away(time.Duration) { g.Gate.Away() }

// forecastLedger is the first gate that had credit. It held each shard to a part of the rating.
type forecastLedger struct {
	*forecast.Ledger
	world      *world
	view       *view
	part, next float64
}

func openForecast(w *world, v *view) ledger {
	return &forecastLedger{Ledger: forecast.NewLedger(w.genesis, v.shard, v.home < 0), world: w, view: v}
}

func (l *forecastLedger) gate(origin int) gate {
	return forecastGate{forecast.NewGate(l.Ledger, origin)}
}
func (l *forecastLedger) carry(s *set.Segment) bool { return l.Carry(s) }
func (l *forecastLedger) waits(origin int) bool     { return l.Waiting().Has(origin) }

func (l *forecastLedger) tick(row set.Tick) []int {
	s := l.world.situation(l.view)
	l.Tick(row, forecast.Situation{Part: l.part, CatchingUp: s.CatchingUp, Unheard: s.Unheard, Pending: s.Pending, Deferred: s.Deferred})
	return l.Turns()
}

// shareParts tells the relays what the builder worked out a tick ago.
func shareParts(w *world) {
	var builder []*forecast.Ledger
	for _, views := range w.views {
		builder = append(builder, views[len(views)-1].ledger.(*forecastLedger).Ledger)
	}
	if w.parts == nil {
		w.parts = forecast.NewParts(builder)
	}
	w.parts.Tick()
	for shard, views := range w.views {
		for _, v := range views {
			l := v.ledger.(*forecastLedger)
			if l.part, l.next = l.next, w.parts.Of(shard); v.home < 0 {
				l.part = l.next
			}
		}
	}
}

type forecastGate struct{ *forecast.Gate }

func (g forecastGate) Away(time.Duration) { g.Gate.Away() }
func (g forecastGate) Take()              { g.Gate.Take(len(bodies[len(bodies)/2])) }

// estimatorLedger is the first gate, which knows no shards. Its flood control is left out.
type estimatorLedger struct{ *estimator.Gate }

func openEstimator(w *world, v *view) ledger {
	return estimatorLedger{estimator.NewGate(w.genesis, max(0, v.home))}
}

func (l estimatorLedger) gate(int) gate             { return estimatorGate(l) }
func (l estimatorLedger) tick(row set.Tick) []int   { l.Tick(row); return nil }
func (l estimatorLedger) carry(s *set.Segment) bool { l.Observe(s); return true }
func (l estimatorLedger) waits(int) bool            { return false }

type estimatorGate struct{ *estimator.Gate }

func (g estimatorGate) Tick()            {}
func (g estimatorGate) Overloaded() bool { return true }

func (g creditGate) Take() { g.Gate.Take(1) }
