package api

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// timekeeper refuses every submission, and passes on how long its client had waited.
type timekeeper struct {
	Relay
	waited chan time.Duration
}

func (timekeeper) Expect([]item.Body) (done func()) { return func() {} }

func (timekeeper) Screen(context.Context, fair.Source, item.Time, []item.Body) error { return nil }

func (k timekeeper) Submit(_ context.Context, s core.Submitted, _ func()) (core.Answer, error) {
	k.waited <- s.Waited
	return core.Answer{Refusal: core.Refuse(core.CodeNotReady, "it only looks")}, nil
}

func TestTheTimeBeforeARequestIsReadCountsAgainstItsAnswer(t *testing.T) {
	for name, c := range map[string]struct{ unread, claimed, least, most time.Duration }{
		"it sat at the socket":              {unread: 600 * time.Millisecond, least: 500 * time.Millisecond, most: mostBefore + time.Second},
		"its client was slow to send it":    {claimed: 100 * time.Millisecond, least: 100 * time.Millisecond, most: time.Second},
		"its client's clock is well behind": {claimed: 1500 * time.Millisecond, least: believedAge, most: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			listener, relay := fixture.Must(net.Listen("tcp", "127.0.0.1:0")), timekeeper{waited: make(chan time.Duration, 1)}
			now := func() item.Time { return item.TimeOf(time.Now()) }
			conn, body := fixture.Must(net.Dial("tcp", listener.Addr().String())), newBody()
			const head = "POST /v1/items?sent=%d HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/octet-stream\r\nContent-Length: %d\r\n\r\n%s"
			fixture.Must(fmt.Fprintf(conn, head, now().Add(-c.claimed), len(body)+len(proofOf(body)), []byte(body)))
			time.Sleep(c.unread)
			server := New(Config{Relay: relay, Now: now, Genesis: testGenesis(), Registry: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
			ctx, stop := context.WithCancel(t.Context())
			served := make(chan error)
			go func() { served <- server.Serve(ctx, listener) }()
			defer func() { conn.Close(); stop(); <-served }()
			awaitTaken(t, server.uploads, 1)
			fixture.Must(conn.Write(proofOf(body)))
			if waited := <-relay.waited; waited < c.least || waited > c.most {
				t.Errorf("the relay was told of %v, want %v to %v", waited, c.least, c.most)
			}
		})
	}
}
