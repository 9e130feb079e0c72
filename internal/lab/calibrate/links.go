package calibrate

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

const (
	// linkedHosts makes 120 pairs.
	linkedHosts = 16
	// beats is enough for a tenth of a second.
	beats = 5000
)

// timeLinks prices a handshake and a small message, at each end, between real hosts.
// In a healthy network the one is too rare for a fit, and the other too regular.
func timeLinks(ctx context.Context, table *cost.Table) error {
	plan, err := shape{relays: linkedHosts, builders: 1, rate: 1}.plan()
	if err != nil {
		return err
	}
	g, keys, err := plan.Genesis([32]byte{}, func(genesis.Node) string { return "" })
	if err != nil {
		return err
	}
	hosts := make([]*p2p.Host, linkedHosts)
	for n := range hosts {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		g.Member(n).Address = listener.Addr().String()
		hosts[n], err = p2p.Start(p2p.Config{Genesis: g, Self: n, Key: keys[n], Listener: listener, Dial: p2p.DialTCP, Unspaced: func() bool { return true }, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			return err
		}
		defer hosts[n].Close()
	}
	return timeHosts(ctx, hosts, table)
}

func timeHosts(ctx context.Context, hosts []*p2p.Host, table *cost.Table) (err error) {
	var link *p2p.Link // the last, which leads to the last host
	began := usage.ProcessCPU()
	for to := range hosts {
		for from := range to {
			hosts[from].Dial(to)
			if link, err = hear(ctx, hosts[from]); err == nil {
				_, err = hear(ctx, hosts[to])
			}
			if err != nil {
				return err
			}
		}
	}
	linked := usage.ProcessCPU()
	for i := 0; i < beats && err == nil; i++ {
		link.Send(new(wire.Beat))
		_, err = hear(ctx, hosts[len(hosts)-1])
	}
	table[cost.Handshake] = float64(linked-began) / (linkedHosts * (linkedHosts - 1))
	table[cost.Message] = float64(usage.ProcessCPU()-linked) / (2 * beats)
	return err
}

// hear awaits a host's next event.
func hear(ctx context.Context, h *p2p.Host) (*p2p.Link, error) {
	select {
	case event := <-h.Events():
		return event.Link, event.Err
	case <-time.After(time.Minute):
		return nil, errors.New("a host on loopback heard nothing for a minute")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
