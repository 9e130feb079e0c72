package labnode

import (
	"context"
	"net"
	"strings"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/tap"
	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/internal/world/deposit"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

// chainMeter counts what a builder's part in the chain has carried since the last sample.
type chainMeter struct {
	consensus, pieces p2p.Meter
	decided           atomic.Int64
}

func (m *chainMeter) take() record.ChainBytes {
	return record.ChainBytes{
		In: int64(m.consensus.In.Swap(0)), Out: int64(m.consensus.Out.Swap(0)), Pieces: int64(m.pieces.Out.Swap(0)), Decided: m.decided.Swap(0),
	}
}

// attach puts the meter under any misbehaviour, where it sees the connections themselves. The options must wrap their App already.
func (m *chainMeter) attach(opts *node.Options) {
	services, app := opts.Services, opts.App
	opts.Services = func(host backbone.Host) backbone.Host {
		if host = (meteredHost{host, m}); services != nil {
			return services(host)
		}
		return host
	}
	opts.App = func(inner chain.App) chain.App { return meteredApp{app(inner), m, opts.Genesis} }
}

type meteredHost struct {
	backbone.Host
	meter *chainMeter
}

func (h meteredHost) Open(ctx context.Context, peer genesis.Node, service string) (net.Conn, error) {
	c, err := h.Host.Open(ctx, peer, service)
	if err == nil {
		h.count(c, service)
	}
	return c, err
}

func (h meteredHost) Handle(service string, handler func(genesis.Node, net.Conn)) {
	h.Host.Handle(service, func(peer genesis.Node, c net.Conn) {
		h.count(c, service)
		handler(peer, c)
	})
}

func (h meteredHost) count(c net.Conn, service string) {
	if service == deposit.Service {
		p2p.CountIn(&h.meter.pieces, c)
	} else if strings.HasPrefix(service, "chain-") {
		p2p.CountIn(&h.meter.consensus, c)
	}
}

type meteredApp struct {
	chain.App
	meter   *chainMeter
	genesis *genesis.Genesis
}

func (a meteredApp) Finalize(n *chain.Notice) error {
	a.meter.decided.Add(int64(tap.DecidedBytes(a.genesis, n)))
	return a.App.Finalize(n)
}
