package prover

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater-chain/tidewater/proof"
)

// An overdue call may be slow, or lost. To ask again and again would bury a slow prover, which may finish even the calls that were given up.
// So the client sends probes, which take no proving, beside each call that follows an overdue one.
//
// Invariant: a call has a copy only for each time that the prover stops answering probes and starts again, or fails a copy.
const (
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
func (c *Client) hedged(ctx context.Context, ask func() (proof.Proof, error)) (proof.Proof, error) {
	if c.doublings.Load() == 0 {
		return ask()
	}
	first, copies, probes := make(chan outcome, 1), make(chan outcome), make(chan bool)
	try := func() outcome {
		p, err := ask()
		return outcome{p, err}
	}
	go func() { first <- try() }()
	defer time.AfterFunc(c.patience/headStartPart, func() { c.probe(ctx, probes) }).Stop()
	for mayBeLost := false; ; {
		var o outcome
		select {
		case answered := <-probes:
			if answered && mayBeLost {
				go func() { send(ctx, copies, try()) }()
			}
			mayBeLost = !answered
			continue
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
