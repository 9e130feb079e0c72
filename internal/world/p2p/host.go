// Package p2p carries messages between the nodes of a roster.
//
// A link is one libp2p connection (TCP, TLS 1.3, yamux) with one stream on it,
// so the messages of a link arrive in the order in which they were sent. The
// package uses libp2p's connection stack without its host: the roster already
// says who exists and where, so there is nothing to discover, identify or
// remember, and the caller decides when to dial again.
//
// For each peer, the caller sees a strict sequence of [Up], any number of
// [Received] and one [Down], and then perhaps the same for a newer link.
package p2p

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

const (
	// connectAgain is shorter than the kernel's first SYN retransmission (1 s).
	// A dial into a partition is thus made afresh, instead of backing off for ever
	// longer while the partition has long healed. The first try goes on beside the
	// second, since its answer may only be slow. connectTimeout ends both, and so
	// is the longest round trip over which a link can be made.
	connectAgain   = 700 * time.Millisecond
	connectTimeout = 2 * connectAgain

	// handshakeTimeout is long because a peer that took the connection is
	// there, and at worst slow: starting again would only add to its load.
	handshakeTimeout = 8 * time.Second

	// crossingWindow is how long after a link came up a connection in the
	// other direction counts as a simultaneous dial. A later one means that
	// the peer has lost the link, as after a power cut, and replaces it.
	crossingWindow = 2 * time.Second

	// maxHandshakes bounds what strangers can make a node hold, at about 100 KB
	// each. It is twice the links that any node has.
	maxHandshakes = 256

	// acceptPause keeps a listener that is out of descriptors from spinning.
	acceptPause = 50 * time.Millisecond
)

// Config describes a host.
type Config struct {
	Genesis *genesis.Genesis
	Self    genesis.Node
	Key     genesis.Key
	// Listener takes peers' connections. The host closes it.
	Listener net.Listener
	// Dial opens a raw connection to a roster address.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Unspaced lets proofs go as fast as they are sent. It is for the lab's hostile and scripted peers.
	Unspaced bool
	// Wrote, if set, is told of each message that has gone to a socket, by its link's writer.
	Wrote func(genesis.Node, wire.Message)
	Log   *slog.Logger
}

// DialTCP is the ordinary Config.Dial.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// EventKind says what happened on a link.
type EventKind uint8

// The things that happen on a link, in their order.
const (
	Up EventKind = iota
	Received
	Down
	// DialFailed belongs to no link, and may come at any time.
	DialFailed
)

// Event is news of one link.
type Event struct {
	Kind    EventKind
	Peer    genesis.Node
	Link    *Link
	Message wire.Message // if Received
	Err     error        // if Down or DialFailed: why
}

// Host is one node's end of all its links. Its methods never wait for a peer.
type Host struct {
	cfg      Config
	upgrader *upgrader
	decoder  *wire.Decoder
	traffic  Traffic
	// events is unbuffered: a link has one message in memory at most, and
	// links take turns, however fast one of them sends.
	events chan Event

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mu       sync.Mutex
	links    map[genesis.Node]*Link
	dials    map[genesis.Node]bool
	spacings map[genesis.Node]*spacing // they outlast links; at most the roster
	lobby    lobby                     // connections that have not said who they are
	services map[string]func(genesis.Node, net.Conn)
	callers  map[genesis.Node]*lobby // each builder's connections to the services
}

// Start begins to accept peers.
func Start(cfg Config) (*Host, error) {
	h := &Host{
		cfg:      cfg,
		decoder:  wire.NewDecoder(cfg.Genesis),
		events:   make(chan Event),
		links:    make(map[genesis.Node]*Link),
		spacings: make(map[genesis.Node]*spacing),
		dials:    make(map[genesis.Node]bool),
		lobby:    lobby{limit: maxHandshakes},
		services: make(map[string]func(genesis.Node, net.Conn)),
		callers:  make(map[genesis.Node]*lobby),
	}
	var err error
	if h.upgrader, err = newUpgrader(cfg, &h.traffic); err != nil {
		return nil, errors.Join(err, cfg.Listener.Close())
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.tasks.Go(h.accept)
	return h, nil
}

// Events delivers what happens on the links. A link is not read while its
// last event waits here.
func (h *Host) Events() <-chan Event { return h.events }

// Traffic returns the host's running totals.
func (h *Host) Traffic() *Traffic { return &h.traffic }

// Close ends every link and waits for the host's goroutines. No [Down] follows.
func (h *Host) Close() error {
	h.cancel()
	err := h.cfg.Listener.Close()
	h.tasks.Wait()
	return err
}

// Dial makes one attempt to link with a peer, unless there is a link or an
// attempt already. It ends in [Up] or [DialFailed].
func (h *Host) Dial(peer genesis.Node, need wire.Need) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if link := h.links[peer]; h.dials[peer] || link != nil && link.ctx.Err() == nil {
		return
	}
	h.dials[peer] = true
	h.tasks.Go(func() {
		c, err := h.connect(h.ctx, peer, linkServices[need])
		h.mu.Lock()
		delete(h.dials, peer)
		if err == nil {
			h.adopt(c)
		}
		h.mu.Unlock()
		if err != nil {
			h.deliver(Event{Kind: DialFailed, Peer: peer, Err: err})
		}
	})
}

func (h *Host) connect(ctx context.Context, peer genesis.Node, service string) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := h.reach(ctx, h.cfg.Genesis.Member(peer).Address)
	if err != nil {
		return nil, fmt.Errorf("connect: %w", err)
	}
	return h.upgrader.outbound(ctx, raw, peer, service)
}

// reach opens a raw connection. Of its two tries, the first to end decides.
func (h *Host) reach(ctx context.Context, address string) (raw net.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var decided sync.Once
	try := func() {
		c, failure := h.cfg.Dial(ctx, address)
		won := false
		decided.Do(func() { raw, err, won = c, failure, true })
		if cancel(); !won && failure == nil {
			_ = c.Close()
		}
	}
	var first sync.WaitGroup
	first.Go(try)
	select {
	case <-time.After(connectAgain):
		try()
	case <-ctx.Done():
	}
	first.Wait()
	return raw, err
}

func (h *Host) accept() {
	for {
		raw, err := h.cfg.Listener.Accept()
		switch {
		case err == nil:
			h.greet(raw)
		case h.ctx.Err() != nil:
			return
		default:
			h.cfg.Log.Warn("cannot accept peers", "err", err)
			time.Sleep(acceptPause)
		}
	}
}

func (h *Host) greet(raw net.Conn) {
	ctx, cancel := context.WithTimeout(h.ctx, handshakeTimeout)
	visitor := &visitor{evict: cancel}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lobby.enter(visitor)
	h.tasks.Go(func() {
		defer cancel()
		c, err := h.upgrader.inbound(ctx, raw, h.offers)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.lobby.leave(visitor)
		switch {
		case err != nil:
			h.cfg.Log.Debug("handshake failed", "from", raw.RemoteAddr(), "err", err)
		case slices.Contains(linkServices, c.service):
			h.adopt(c)
		default:
			h.serve(c)
		}
	})
}

// adopt makes c the link with its peer, or closes it. The caller holds h.mu.
func (h *Host) adopt(c *conn) {
	old := h.links[c.peer]
	if old != nil && h.keeps(old, c) {
		h.tasks.Go(c.close)
		return
	}
	link := newLink(h.ctx, c, h.decoder, &h.traffic)
	link.wrote = h.cfg.Wrote
	if h.spacings[c.peer] == nil && !h.cfg.Unspaced {
		h.spacings[c.peer] = new(spacing)
	}
	link.spacing, h.links[c.peer] = h.spacings[c.peer], link
	if old != nil {
		old.cancel(errReplaced)
	}
	h.tasks.Go(func() {
		if old != nil {
			<-old.ended
		}
		link.run(h.deliver)
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.links[c.peer] == link {
			delete(h.links, c.peer)
		}
	})
}

// keeps reports whether a link outlives a newer connection with the same peer.
// Of two that crossed, both ends keep the one that the lower ID dialled.
func (h *Host) keeps(old *Link, newer *conn) bool {
	crossed := old.conn.dialled != newer.dialled && time.Since(old.since) < crossingWindow
	lowerDialled := old.conn.dialled == (h.cfg.Self < newer.peer)
	return crossed && lowerDialled && old.ctx.Err() == nil
}

func (h *Host) deliver(e Event) {
	select {
	case h.events <- e:
	case <-h.ctx.Done():
	}
}
