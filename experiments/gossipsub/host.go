package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/lab/shaper"
)

// redial is how often a node looks for the peers that it still lacks.
const redial = 100 * time.Millisecond

// newHost returns a stock libp2p host with Tidewater's stack, TCP, TLS and yamux,
// on the lab's shapers.
func (n *node) newHost(meter *shaper.Meter) (host.Host, error) {
	key, address, err := n.identity(n.Node)
	if err != nil {
		return nil, err
	}
	end := &shaper.End{Self: n.Node, Nodes: map[string]int{}, Meter: func(int) *shaper.Meter { return meter }}
	for other := range n.genesis.Nodes() {
		end.Nodes[n.peerAddress(other)] = other
	}
	if n.Heat.RoundTrip > 0 {
		end.Arrival = func(from, to int, sent time.Time) time.Time { return sent.Add(n.plan.RoundTrip(from, to) / 2) }
	}
	return libp2p.New(
		libp2p.Identity(key), libp2p.ListenAddrs(address),
		libp2p.Transport(func(u transport.Upgrader) (*shaperd, error) { return newShaperd(u, end) }),
		libp2p.Security(libp2ptls.ID, libp2ptls.New), libp2p.Muxer(yamux.ID, yamux.DefaultTransport),
		libp2p.ResourceManager(&network.NullResourceManager{}), libp2p.DisableMetrics(), libp2p.DisableRelay(),
	)
}

func (n *node) identity(of genesis.Node) (crypto.PrivKey, multiaddr.Multiaddr, error) {
	key, err := crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed(n.keys[of][:]))
	if err != nil {
		return nil, nil, err
	}
	address, err := net.ResolveTCPAddr("tcp", n.peerAddress(of))
	if err != nil {
		return nil, nil, err
	}
	multi, err := manet.FromNetAddr(address)
	return key, multi, err
}

// peers lists a node's links: those of Tidewater's overlay, except that a builder
// keeps only as many feeds as a relay has peers. Each more would bring it another copy of everything.
func peers(g *genesis.Genesis, self genesis.Node) []genesis.Node {
	layout := overlay.NewLayout(g)
	feeds := func(builder genesis.Node) (kept []genesis.Node) {
		all := layout.Peers(builder)
		for i := range min(degree, len(all)) {
			kept = append(kept, all[i*len(all)/min(degree, len(all))])
		}
		return kept
	}
	if !g.IsRelay(self) {
		return feeds(self)
	}
	return slices.DeleteFunc(layout.Peers(self), func(p genesis.Node) bool { return !g.IsRelay(p) && !slices.Contains(feeds(p), self) })
}

// link dials the peers that started before this node, and waits for the rest.
func (n *node) link(ctx context.Context, h host.Host, topic *pubsub.Topic) error {
	wanted := peers(n.genesis, n.Node)
	var earlier []peer.AddrInfo
	for _, other := range wanted {
		key, address, err := n.identity(other)
		if err != nil {
			return err
		}
		id, err := peer.IDFromPrivateKey(key)
		if err != nil {
			return err
		}
		if other < n.Node {
			earlier = append(earlier, peer.AddrInfo{ID: id, Addrs: []multiaddr.Multiaddr{address}})
		}
	}
	for _, info := range earlier {
		go func() {
			for h.Connect(network.WithForceDirectDial(ctx, "no backoff"), info) != nil && ctx.Err() == nil {
				time.Sleep(redial)
			}
		}()
	}
	for len(topic.ListPeers()) < len(wanted) && ctx.Err() == nil {
		time.Sleep(redial)
	}
	return ctx.Err()
}

// shaperd is libp2p's TCP transport, dialling and listening through a shaper's end.
type shaperd struct {
	transport.Transport
	upgrader transport.Upgrader
	end      *shaper.End
}

func newShaperd(u transport.Upgrader, end *shaper.End) (*shaperd, error) {
	plain, err := tcp.NewTCPTransport(u, nil, nil)
	return &shaperd{plain, u, end}, err
}

func (t *shaperd) Dial(ctx context.Context, multi multiaddr.Multiaddr, id peer.ID) (transport.CapableConn, error) {
	_, address, err := manet.DialArgs(multi)
	if err != nil {
		return nil, err
	}
	raw, err := t.end.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn, err := manet.WrapNetConn(raw)
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	return t.upgrader.Upgrade(ctx, t, conn, network.DirOutbound, id, &network.NullScope{})
}

func (t *shaperd) Listen(multi multiaddr.Multiaddr) (transport.Listener, error) {
	_, address, err := manet.DialArgs(multi)
	if err != nil {
		return nil, err
	}
	raw, err := t.end.Listen(address)
	if err != nil {
		return nil, err
	}
	listener, err := manet.WrapNetListener(raw)
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	return t.upgrader.UpgradeGatedMaListener(t, t.upgrader.GateMaListener(listener)), nil
}
