// Package app asks the operator's own software whether a relay should take an item, and how a builder should order its block.
//
// Invariant: whatever that software does, the node waits for it a bounded time, never on its loop, and has a bounded
// number of calls outstanding. It can cost a new item a refusal, and a block its chosen order. It can't touch an accepted item.
package app

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// checkTime, with the wait for a turn, is what a relay's own work on an item leaves of promise 5's two seconds.
	checkTime = 250 * time.Millisecond
	// maxChecks at once carry the busiest relay's 160 items a second, at 100 ms each.
	maxChecks = 16
	// maxWaiting submissions hold their proofs meanwhile: 32 MiB.
	maxWaiting = 256
	// maxReasonBytes is a sentence.
	maxReasonBytes = 200
	// complaintGap keeps clients from filling the log through a checker that fails.
	complaintGap = 10 * time.Second
)

// These are the application's. Package embed says what they may do.
type (
	CheckFunc = func(context.Context, item.Body) (reason string, _ error)
	OrderFunc = func(context.Context, *batch.Batch) (batch.Order, error)
)

// Watch is where a node tells how the application answers.
type Watch struct {
	Log *slog.Logger
	// Calls has one label, which is "answered", "failed" or "late".
	Calls *prometheus.CounterVec
}

func (w Watch) count(ctx context.Context, err error) {
	outcome := "answered"
	if err != nil && ctx.Err() != nil {
		outcome = "late"
	} else if err != nil {
		outcome = "failed"
	}
	w.Calls.WithLabelValues(outcome).Inc()
}

// ask returns by the end of ctx, even if the call doesn't. That then keeps its turn until it does.
func ask[T any](ctx context.Context, turns *edge.Turns, from fair.Source, call func() (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, fmt.Errorf("there was no time to ask it: %w", err)
	}
	if err := turns.Take(ctx, from); err != nil {
		return none, fmt.Errorf("it is still busy with earlier calls: %w", err)
	}
	var answer T
	done := make(chan error, 1)
	go func() {
		err := errors.New("it ended its goroutine without an answer")
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("it panicked: %v", cause)
			}
			turns.Release()
			done <- err
		}()
		answer, err = call()
	}()
	select {
	case err := <-done:
		return answer, err
	case <-ctx.Done():
		return none, fmt.Errorf("it did not answer in time: %w", ctx.Err())
	}
}

// A Checker is safe for concurrent use. Its calls are shared among clients as a relay's proof checks are.
type Checker struct {
	watch      Watch
	check      CheckFunc
	turns      *edge.Turns
	complained atomic.Int64 // which complaintGap it last did so in
}

// NewChecker guards a relay's check.
func NewChecker(check CheckFunc, w Watch) *Checker {
	return &Checker{watch: w, check: check, turns: edge.NewTurns(maxChecks, maxWaiting)}
}

// Check returns nil if the application has nothing against an item.
func (c *Checker) Check(ctx context.Context, from fair.Source, body item.Body) *core.Refusal {
	ctx, cancel := context.WithTimeout(ctx, checkTime)
	defer cancel()
	reason, err := ask(ctx, c.turns, from, func() (string, error) { return c.check(ctx, body) })
	if !errors.Is(ctx.Err(), context.Canceled) { // a client that hangs up says nothing of the application
		c.note(ctx, err)
	}
	switch {
	case err != nil:
		return core.Refuse(core.CodeChecker, "this relay's application could not check the item; try again, try another, or put fewer items in a bundle")
	case reason != "":
		return core.Reject(core.CodeDeclined, "%s", strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], ""))
	}
	return nil
}

// CheckEach is Check for the items at some positions of a submission, which share the time of one.
// It asks no further after a refusal, and prefers a reason to a failure.
func (c *Checker) CheckEach(ctx context.Context, from fair.Source, bodies []item.Body, positions []int) (refusal *core.Refusal) {
	ctx, cancel := context.WithTimeout(ctx, checkTime)
	defer cancel()
	refusals := make([]*core.Refusal, len(bodies))
	var refused atomic.Bool
	var checks errgroup.Group
	checks.SetLimit(maxChecks)
	for _, i := range positions {
		if refused.Load() {
			break
		}
		checks.Go(func() error {
			if refusals[i] = c.Check(ctx, from, bodies[i]); refusals[i] != nil {
				refused.Store(true)
			}
			return nil
		})
	}
	_ = checks.Wait() // none fails
	for i, r := range refusals {
		if refusal = cmp.Or(refusal, r); r != nil && r.Code == core.CodeDeclined {
			return r.Of(bodies, i)
		}
	}
	return refusal
}

func (c *Checker) note(ctx context.Context, err error) {
	c.watch.count(ctx, err)
	if gap := time.Now().UnixNano() / int64(complaintGap); err != nil && c.complained.Swap(gap) != gap {
		c.watch.Log.Warn("the application did not check an item, which is refused for now", "err", err)
	}
}

// An Orderer has one call outstanding at most.
type Orderer struct {
	watch Watch
	order OrderFunc
	turns *edge.Turns
}

// NewOrderer guards a builder's order.
func NewOrderer(order OrderFunc, w Watch) *Orderer {
	return &Orderer{watch: w, order: order, turns: edge.NewTurns(1, 1)}
}

// Order gives a draft the application's order, if that comes before ctx ends, and fits.
func (o *Orderer) Order(ctx context.Context, draft *chain.Draft) {
	shown := *draft.Batch // a call that is late may still be reading it
	order, err := ask(ctx, o.turns, fair.Source{}, func() (batch.Order, error) { return o.order(ctx, &shown) })
	if err == nil {
		order.Top = slices.Clone(order.Top)
		err = draft.Reorder(order)
	}
	if o.watch.count(ctx, err); err != nil {
		o.watch.Log.Warn("the application did not order the block, which has the default order", "height", draft.Head.Height, "err", err)
	}
}
