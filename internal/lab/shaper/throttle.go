package shaper

import (
	"context"
	"net"
	"time"

	"golang.org/x/time/rate"
)

const (
	// sliceBytes is how much one connection sends or reads before the others have
	// their turn on the line: a TLS record.
	sliceBytes = 16 << 10
	// burstTime is how much unused time a line may make up for. It covers a sleep that
	// ends late, which would otherwise leave the line slower than it should be.
	burstTime = 10 * time.Millisecond
)

// A Throttle holds all the connections that share it to one rate, in one direction.
type Throttle struct {
	bytesPerS func() float64
	limiter   *rate.Limiter
}

// NewThrottle returns a throttle whose rate may change at any time. A rate of 0 is no limit.
func NewThrottle(bytesPerS func() float64) *Throttle {
	return &Throttle{bytesPerS, rate.NewLimiter(0, sliceBytes)}
}

// pass waits for the turn of at most sliceBytes.
func (t *Throttle) pass(ctx context.Context, bytes int) error {
	limit := t.bytesPerS()
	if limit == 0 {
		return nil
	}
	if t.limiter.Limit() != rate.Limit(limit) {
		t.limiter.SetLimit(rate.Limit(limit))
		t.limiter.SetBurst(max(sliceBytes, int(limit*burstTime.Seconds())))
	}
	if t.limiter.WaitN(ctx, bytes) != nil {
		return net.ErrClosed
	}
	return nil
}

// throttled is a connection on a thin line. What it can't yet read stays in the
// socket, and holds the sender back. A wait for the line is short, and heeds no deadline.
type throttled struct {
	socket
	down, up *Throttle
	ctx      context.Context
	cancel   context.CancelFunc
}

func throttle(c socket, down, up *Throttle) socket {
	ctx, cancel := context.WithCancel(context.Background())
	return &throttled{c, down, up, ctx, cancel}
}

func (c *throttled) Read(p []byte) (int, error) {
	n, err := c.socket.Read(p[:min(len(p), sliceBytes)])
	if err == nil {
		err = c.down.pass(c.ctx, n)
	}
	return n, err
}

func (c *throttled) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		slice := p[written:min(len(p), written+sliceBytes)]
		if err = c.up.pass(c.ctx, len(slice)); err != nil {
			break
		}
		n, err = c.socket.Write(slice)
	}
	return written, err
}

func (c *throttled) Close() error {
	c.cancel()
	return c.socket.Close()
}
