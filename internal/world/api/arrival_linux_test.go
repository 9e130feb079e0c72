package api

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// screener refuses every item, and passes on when each was sent.
type screener struct {
	Relay
	sent chan item.Time
}

func (screener) Expect([]item.Body) (done func()) { return func() {} }

func (s screener) Screen(_ context.Context, _ fair.Source, sent item.Time, _ []item.Body) error {
	s.sent <- sent
	return core.Refuse(core.CodeNotReady, "it only looks")
}

func TestASubmissionThatDoesNotSayWhenItWasSentIsDatedByItsArrival(t *testing.T) {
	const stall, coarse = 400 * time.Millisecond, 100 * time.Millisecond // the kernel counts in its own ticks
	listener, relay := fixture.Must(net.Listen("tcp", "127.0.0.1:0")), screener{sent: make(chan item.Time, 1)}
	now := func() item.Time { return item.TimeOf(time.Now()).Add(time.Hour) }
	var conns []net.Conn
	submit := func() {
		conn, body := fixture.Must(net.Dial("tcp", listener.Addr().String())), newBody()
		conns = append(conns, conn)
		head := fmt.Appendf(nil, "POST /v1/items HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/octet-stream\r\nContent-Length: %d\r\n\r\n", len(body)+len(proofOf(body)))
		fixture.Must(conn.Write(slices.Concat(head, body)))
	}
	submit()
	time.Sleep(stall)
	resumed := now()
	server := New(Config{Relay: relay, Now: now, Genesis: testGenesis(), Registry: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- server.Serve(ctx, listener) }()
	defer func() {
		for _, conn := range conns {
			conn.Close()
		}
		stop()
		<-served
	}()
	if sent := <-relay.sent; sent == 0 || sent > resumed.Add(-coarse) {
		t.Errorf("it sat through a stall that ended at %d, and is dated %d", resumed, sent)
	}
	submit()
	if sent := <-relay.sent; sent < resumed.Add(-stall+coarse) {
		t.Errorf("it came after a stall that ended at %d, and is dated %d", resumed, sent)
	}
}
