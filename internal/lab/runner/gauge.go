package runner

import (
	"context"
	"net"
	"strconv"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/lab/observe"
	"github.com/tidewater-chain/tidewater/internal/lab/tracer"
)

// teller is where host 0 tells the time.
func (s *session) teller() string {
	return net.JoinHostPort(s.Hosts[0].Name, strconv.Itoa(s.Hosts[0].Port))
}

// gauge watches the machine and its clock for as long as its nodes are traced.
func (s *session) gauge(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tracer.Until(s.Plan)-s.clock.Elapsed())
	defer cancel()
	var comparing sync.WaitGroup
	defer comparing.Wait()
	if s.Index > 0 {
		comparing.Go(func() { observe.CompareClocks(ctx, s.teller(), s.clock, s.recorder) })
	}
	observe.Gauge(ctx, s.clock, s.recorder)
}
