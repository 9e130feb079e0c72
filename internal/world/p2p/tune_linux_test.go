package p2p

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/tcp"
	"github.com/tidewater-chain/tidewater/proof"
)

func dialWithReno(ctx context.Context, address string) (net.Conn, error) {
	c, err := DialTCP(ctx, address)
	return c, errors.Join(err, tcp.On(c, func(fd int) error {
		return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}))
}

func TestALinkBearsLossOrItsHostSaysWhyNot(t *testing.T) {
	w, log := newNetwork(t), new(strings.Builder)
	a := w.start(0, func(c *Config) { c.Dial, c.Log = dialWithReno, slog.New(slog.NewTextHandler(log, nil)) })
	w.link(a, w.start(1))
	if control := a.Pace(1).Control; (control == tcp.LossControl) == strings.Contains(log.String(), "lose packets") {
		t.Errorf("the link has %q, and the log %q", control, log)
	}
}

func TestOnlyALargeWriteLooksAtItsLine(t *testing.T) {
	w := newNetwork(t)
	a, b := w.start(0), w.start(1)
	out, _ := w.link(a, b)
	out.freshness = new(Freshness) // as on a far line
	for _, m := range []wire.Message{&wire.Beat{}, &wire.Proof{Proof: make([]byte, proof.Size)}} {
		out.Send(m)
		w.expect(b, Received)
		out.conn.socket.mu.Lock() // which orders this after the write
		looked := out.freshness.last != flow{}
		out.conn.socket.mu.Unlock()
		if looked != (m.Kind() == wire.KindProof) {
			t.Errorf("after a %T, looked is %v", m, looked)
		}
	}
}
