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
// So the client sends probes, which take no proving, and asks again only when a probe has overtaken the call.
//
// Invariant: a call has one copy at most, and one more for each time that the prover stops answering and starts again, or fails a copy.
const probesPerPatience = 4

type outcome struct {
	proof proof.Proof
	err   error
	took  time.Duration
}

func (o outcome) failed() bool {
	return o.err != nil && !proof.Invalid(o.err) && !errors.Is(o.err, errUnknownBase)
}

// hedged returns the outcome of ask, or a copy's verdict if that comes first. The caller must then end ctx, which ends every ask.
func (c *Client) hedged(ctx context.Context, ask func() (proof.Proof, error)) (proof.Proof, error) {
	first, copies, probes := make(chan outcome, 1), make(chan outcome), make(chan bool)
	timed := func() outcome {
		began := time.Now()
		p, err := ask()
		return outcome{p, err, time.Since(began)}
	}
	go func() { first <- timed() }()
	defer time.AfterFunc(max(c.patience, 2*time.Duration(c.lastTook.Load())), func() { c.probe(ctx, probes) }).Stop()
	for mayBeLost := true; ; {
		var o outcome
		select {
		case answered := <-probes:
			if answered && mayBeLost {
				go func() { send(ctx, copies, timed()) }()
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
		if o.err == nil {
			c.lastTook.Store(int64(o.took))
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
