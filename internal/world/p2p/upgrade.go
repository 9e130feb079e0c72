package p2p

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	libp2pyamux "github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	libp2pupgrader "github.com/libp2p/go-libp2p/p2p/net/upgrader"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-yamux/v5"
	"github.com/multiformats/go-multistream"

	"github.com/tidewater-chain/tidewater/genesis"
)

const (
	// windowBytes lets a whole tick's bodies (3 MB at rated load) cross a link
	// without waiting for a window update: yamux sends one only when half of
	// the window is used. Nothing is allocated until data arrives.
	windowBytes = 8 << 20

	// muxFrameBytes holds a proof and an offer, which thus cost one write.
	muxFrameBytes = 256 << 10

	// silenceTimeout ends a connection to a host that has vanished. It is a
	// backstop: the protocol notices a silent peer within a few ticks.
	silenceTimeout = 30 * time.Second
)

var errStranger = errors.New("key is not another node's in the roster")

// conn is an authenticated connection and the one stream on it.
type conn struct {
	peer    genesis.Node
	dialled bool // by this end
	service string
	socket  *socket
	session *yamux.Session
	stream  net.Conn
}

// close shuts the socket first, so that it never waits for the peer to read.
func (c *conn) close() {
	_ = c.socket.Close()
	if c.session != nil {
		_ = c.session.Close()
	}
}

// upgrader turns raw connections into authenticated ones.
//
// It speaks what a stock libp2p host does, in two round trips where that takes
// three: the dialler names each protocol and goes on without waiting for the
// echo, since there is nothing else that it could offer.
type upgrader struct {
	genesis *genesis.Genesis
	self    genesis.Node
	// prefix starts every protocol's name, so nodes of two networks never link.
	prefix  string
	tls     *libp2ptls.Transport
	traffic *Traffic
	twins   *twins
}

func newUpgrader(cfg Config, traffic *Traffic) (*upgrader, error) {
	key, err := crypto.UnmarshalEd25519PrivateKey(cfg.Key.Peer())
	if err != nil {
		return nil, fmt.Errorf("peer key: %w", err)
	}
	// Naming the muxer here has it agreed inside the TLS handshake.
	tls, err := libp2ptls.New(libp2ptls.ID, key, []libp2pupgrader.StreamMuxer{{ID: libp2pyamux.ID}})
	if err != nil {
		return nil, fmt.Errorf("peer certificate: %w", err)
	}
	id, err := peer.IDFromPrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("peer key: %w", err)
	}
	twins, err := newTwins(cfg.Self, tls, id)
	if err != nil {
		return nil, fmt.Errorf("peer certificate: %w", err)
	}
	prefix := fmt.Sprintf("/tidewater/1/%v/", cfg.Genesis.Network())
	return &upgrader{genesis: cfg.Genesis, self: cfg.Self, prefix: prefix, tls: tls, traffic: traffic, twins: twins}, nil
}

func (u *upgrader) outbound(ctx context.Context, raw net.Conn, to genesis.Node, service string) (*conn, error) {
	c := &conn{peer: to, dialled: true, service: service, socket: newSocket(raw, &u.traffic.Links)}
	began := time.Now()
	return c.shake(ctx, func() error {
		id, err := libp2pID(u.genesis.Member(to).PeerKey[:])
		if err != nil {
			return err
		}
		proposing := proposingConn{c.socket, multistream.NewMSSelect(c.socket, libp2ptls.ID)}
		secured, err := u.tls.SecureOutbound(ctx, proposing, id)
		if err != nil {
			return err
		}
		u.twins.note(to, runOf(secured), began)
		if c.session, err = yamux.Client(corkedConn{secured, c.socket}, muxConfig(0), nil); err != nil {
			return err
		}
		stream, err := c.session.OpenStream(ctx)
		if err != nil {
			return err
		}
		proposed := multistream.NewMSSelect(stream, u.prefix+service)
		c.stream = proposingConn{stream, proposed}
		return proposed.Flush()
	})
}

// inbound accepts a connection for one of the services that its peer is offered.
func (u *upgrader) inbound(ctx context.Context, raw net.Conn, offers func(genesis.Node) []string) (*conn, error) {
	c := &conn{socket: newSocket(raw, &u.traffic.Links)}
	began := time.Now()
	return c.shake(ctx, func() error {
		if _, err := agree(c.socket, "", libp2ptls.ID); err != nil {
			return err
		}
		secured, err := u.tls.SecureInbound(ctx, c.socket, "")
		if err != nil {
			return err
		}
		if c.peer, err = u.identify(secured); err != nil {
			return err
		}
		if u.twins.note(c.peer, runOf(secured), began); c.peer == u.self {
			return errStranger
		}
		if c.session, err = yamux.Server(corkedConn{secured, c.socket}, muxConfig(1), nil); err != nil {
			return err
		}
		stream, err := c.session.AcceptStream()
		if err != nil {
			return err
		}
		c.stream = stream
		c.service, err = agree(stream, u.prefix, offers(c.peer)...)
		return err
	})
}

// shake runs a handshake, and closes the connection if it fails or ctx ends.
func (c *conn) shake(ctx context.Context, handshake func() error) (*conn, error) {
	spare := context.AfterFunc(ctx, func() { _ = c.socket.Close() })
	err := handshake()
	if !spare() {
		err = ctx.Err()
	}
	if err != nil {
		c.close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return c, nil
}

func (u *upgrader) identify(secured sec.SecureConn) (genesis.Node, error) {
	public := secured.RemotePublicKey()
	raw, err := public.Raw()
	if err != nil {
		return 0, err
	}
	id, listed := u.genesis.Find(raw)
	if public.Type() != crypto.Ed25519 || !listed {
		return 0, errStranger
	}
	return id, nil
}

func libp2pID(key ed25519.PublicKey) (peer.ID, error) {
	public, err := crypto.UnmarshalEd25519PublicKey(key)
	if err != nil {
		return "", err
	}
	return peer.IDFromPublicKey(public)
}

// agree answers a dialler's proposals until it names one of the protocols.
func agree(rwc io.ReadWriteCloser, prefix string, protocols ...string) (string, error) {
	offered := multistream.NewMultistreamMuxer[string]()
	for _, protocol := range protocols {
		offered.AddHandler(prefix+protocol, nil)
	}
	agreed, _, err := offered.Negotiate(rwc)
	return strings.TrimPrefix(agreed, prefix), err
}

func muxConfig(incomingStreams uint32) *yamux.Config {
	cfg := yamux.DefaultConfig()
	cfg.AcceptBacklog = 1
	cfg.MaxIncomingStreams = incomingStreams
	cfg.InitialStreamWindowSize = windowBytes
	cfg.MaxStreamWindowSize = windowBytes
	cfg.MaxMessageSize = muxFrameBytes
	cfg.ConnectionWriteTimeout = silenceTimeout
	cfg.ReadBufSize = 0 // TLS buffers already
	cfg.LogOutput = io.Discard
	return cfg
}

// proposingConn sends a protocol's name ahead of its first write, and checks
// the echo ahead of its first read.
type proposingConn struct {
	net.Conn
	proposal io.ReadWriter
}

func (c proposingConn) Read(p []byte) (int, error)  { return c.proposal.Read(p) }
func (c proposingConn) Write(p []byte) (int, error) { return c.proposal.Write(p) }
