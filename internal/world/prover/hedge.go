package prover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// An overdue call may be slow, or lost. To ask again and again would bury a slow prover, which may finish even the calls that were given up.
// So the client sends probes, which take no proving, beside each call that follows an overdue one.
//
// Invariant: a prover that answers probes has been asked within longestFold, however far the patience has doubled. It is asked
// sooner only when it starts to answer them again, or fails a copy. Each copy of a call ends the copy before.
const (
	// longestFold is the slowest that can get an item into a batch. An item waits for the fold that is under way at its relay and
	// then for its own, and likewise at a builder.
	longestFold       = item.MaxLifetime / 4
	probesPerPatience = 4
	// A call's head start is this part of the patience, so that a prover which takes one call at a time turns down the probe.
	headStartPart = 40
)

type outcome struct {
	proof proof.Proof
	err   error
}

func (o outcome) failed() bool {
	return o.err != nil && !proof.Invalid(o.err) && !errors.Is(o.err, errUnknownBase)
}

// hedged returns the outcome of ask, or a copy's verdict if that comes first. The caller must then end ctx, which ends every ask.
func (c *Client) hedged(ctx context.Context, ask func(context.Context) (proof.Proof, error)) (proof.Proof, error) {
	if c.doublings.Load() == 0 {
		return ask(ctx)
	}
	first, copies, probes := make(chan outcome), make(chan outcome), make(chan bool)
	try := func(to chan<- outcome) context.CancelFunc {
		ctx, cancel := context.WithCancel(ctx)
		go func() {
			if p, err := ask(ctx); ctx.Err() == nil {
				send(ctx, to, outcome{p, err})
			}
		}()
		return cancel
	}
	defer try(first)()
	defer time.AfterFunc(c.patience/headStartPart, func() { c.probe(ctx, probes) }).Stop()
	for asked, endCopy, mayBeLost := time.Now(), func() {}, false; ; {
		var o outcome
		select {
		case answered := <-probes:
			if answered && (mayBeLost || time.Since(asked) >= max(longestFold, c.patience)) {
				endCopy()
				asked, endCopy = time.Now(), try(copies)
			}
			mayBeLost = !answered
			continue
		case <-ctx.Done():
			o.err = fmt.Errorf("the prover's socket: %w", ctx.Err())
		case o = <-copies:
			if o.failed() { // a prover may take one call at a time
				mayBeLost = true
				continue
			}
		case o = <-first:
		}
		return o.proof, o.err
	}
}

// probe reports again and again whether the prover answers a fold whose input has no proof.
func (c *Client) probe(ctx context.Context, answered chan<- bool) {
	request := encodeFold(c.network, proof.Fold{Inputs: make([]proof.Input, 1)}, new(bases))
	for ctx.Err() == nil {
		asking, cancel := context.WithTimeout(ctx, c.patience/probesPerPatience)
		_, err := c.remote.Fold(asking, request)
		due, _ := asking.Deadline()
		send(ctx, answered, time.Now().Before(due) && status.Code(err) != codes.Unavailable)
		<-asking.Done()
		cancel()
	}
}

func send[T any](ctx context.Context, to chan<- T, value T) {
	select {
	case to <- value:
	case <-ctx.Done():
	}
}
