package validator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/set"
)

// Invariant: a turn is given up only when its time has run out, or promptly. Each try takes no more than the rest of the turn has time for.

// Propose implements chain.App. The batch goes to the disk when this builder
// vets it like any other, so the block does not wait for that.
//
// A block's proof binds its date, and nobody votes for one that is too old. So a late one is made again, dated later by
// what it overran, if the turn has the time. Otherwise voters had better hear at once that the round was too short.
func (v *Validator) Propose(ctx context.Context, lead time.Duration) (*chain.Block, error) {
	v.proposals.beginRound(v.Limits, math.MaxInt)
	watch := newStopwatch()
	ledger, err := v.caughtUpToPropose(ctx)
	if watch.lap("applying"); err != nil {
		return nil, err
	}
	if ctx.Err() != nil { // as in a round that is skipped, which says nothing of a block's cost
		return nil, fmt.Errorf("its turn has no time left: %w", ctx.Err())
	}
	if v.turningUp() {
		return nil, errTurningUp
	}
	e := v.request(ledger, lead)
	c, late, err := v.attempt(ctx, ledger, e, watch)
	for late > 0 && timeLeft(ctx) > watch.total() {
		e.Lead, watch = e.Lead+min(late, watch.total()), newStopwatch() // any more is a leap of the clock, as after a suspend
		c, late, err = v.attempt(ctx, ledger, e, watch)
	}
	if err != nil {
		return nil, err
	}
	_ = v.hold(ctx, c.Head.Date().Add(-lead)) // if the turn ends first, voters may yet take the block early
	v.proposals.remember(c)
	return &c.Block, nil
}

// caughtUpToPropose gives up early if the builder has yet to get the last block's items. The next proposer most likely has them.
func (v *Validator) caughtUpToPropose(ctx context.Context) (*chain.Ledger, error) {
	if _, timed := ctx.Deadline(); timed && v.Recent(v.Tip().Height()) == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeLeft(ctx)/3)
		defer cancel()
	}
	return v.caughtUp(ctx)
}

func timeLeft(ctx context.Context) time.Duration {
	if deadline, timed := ctx.Deadline(); timed {
		return time.Until(deadline)
	}
	return math.MaxInt64
}

func (v *Validator) request(ledger *chain.Ledger, lead time.Duration) core.Propose {
	overrun := v.Tick.Of(chain.MaxAge * set.Ticks(v.proposals.lateDrafts.Load()))
	e := core.Propose{
		Unavailable: int(v.proposals.unavailable.Load()), Lead: max(lead, overrun), After: ledger.Tip().Height,
		Had: func(name set.Name, least set.Term) bool { return ledger.Had(name, least, v.Tick) },
	}
	v.proposals.size(func(s *chain.Sizer) { e.PerItem = s.PerItem() })
	return e
}

// attempt makes one block, of as much as there is time for. If that fails only by its date, it says how late it was.
func (v *Validator) attempt(ctx context.Context, ledger *chain.Ledger, e core.Propose, watch *stopwatch) (_ candidate, late time.Duration, _ error) {
	requests, least := v.nextRequests(), chain.LeastBlock(v.Roster.Current().Rated(v.Tick.At(v.Now())))
	e.Left = max(1, min(timeLeft(ctx), chain.OutlivesHalts))
	v.proposals.size(func(s *chain.Sizer) { e.Room = s.Room(v.Limits, least, e.Left) })
	aggregate, err := v.Pool.Aggregate(ctx, e)
	if paused := timeLeft(ctx) < -v.Tick.Of(chain.MaxAge); errors.Is(err, context.DeadlineExceeded) && !paused {
		v.proposals.size(func(s *chain.Sizer) { s.Overran(v.Limits, e.Room) })
	}
	if watch.lap("folding"); err != nil {
		return candidate{}, 0, err
	}
	draft, err := v.draft(ledger, chain.Head{Time: v.watch().Cleared(ledger.Tip(), aggregate.Cutoff), Builder: uint32(v.Backbone.Self())}, aggregate)
	if err == nil {
		err = draft.Grant(v.Roster.Current(), v.Network, requests)
	}
	if watch.lap("drafting"); err != nil {
		return candidate{}, 0, err
	}
	v.order(ctx, draft)
	age := v.Now().Sub(draft.Head.Date())
	v.Log.Info("drafted a proposal", append([]any{"height", draft.Head.Height, "items", draft.Head.Items, "room", e.Room, "age", age}, watch.laps...)...)
	if age > v.Tick.Of(chain.MaxAge) {
		v.proposals.lateDrafts.Add(1)
		return candidate{}, age, fmt.Errorf("%w: it was drafted %v after its time", ErrUntimely, age)
	}
	return candidate{draft, aggregate.Set}, 0, nil
}

// A stopwatch times the stages of a proposal or a check, for the log.
type stopwatch struct {
	began, last time.Time
	laps        []any
}

func newStopwatch() *stopwatch { return &stopwatch{began: time.Now(), last: time.Now()} }

func (w *stopwatch) lap(stage string) {
	w.laps, w.last = append(w.laps, stage, time.Since(w.last).Round(time.Millisecond)), time.Now()
}

func (w *stopwatch) total() time.Duration { return w.last.Sub(w.began) }
