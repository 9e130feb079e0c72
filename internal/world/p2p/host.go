// Package p2p carries messages between the nodes of a roster.
//
// A link is one TCP connection under TLS 1.3, whose ends have proven their member
// keys. The roster says who exists and where, so there is nothing to discover
// or remember, and the caller decides when to dial again. Any member may dial any other.
//
// For each peer, the caller sees a strict sequence of [Up], any number of
// [Received] and one [Down], and then perhaps the same for a newer link.
package p2p

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/dial"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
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
)

// Config describes a host.
type Config struct {
	Genesis *genesis.Genesis
	// Members has each seat's holder, by node, until Reseat; by default, those of genesis.
	Members []genesis.Member
	// Roster, if set, returns the newest that the node has. Any goroutine may call it.
	Roster func() *roster.Roster
	// Heir, if set, takes bequests.
	Heir *Heir
	// Introduced, if set, is called for a key that says it has a seat, with a way to ask it for the amendment after so many. It may wait.
	Introduced func(_ context.Context, key item.Hash, ask func(after uint32) (certificate []byte, _ error))
	Self       genesis.Node
	Key        genesis.Key
	// Versions are those of the protocol that the node speaks; by default, this build's.
	Versions Versions
	// Listener takes peers' connections. The host closes it.
	Listener net.Listener
	// Former does likewise, at any address that the node is leaving.
	Former []net.Listener
	// Handshakes, if set, is how many may be unfinished, in place of MaxHandshakes.
	Handshakes int
	// Dial opens a raw connection to a roster address.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Unspaced, if set, lets proofs go as fast as they are sent, and lifts each [ReadQuota], while it is true. It is for the lab's hostile and scripted peers.
	Unspaced func() bool
	// BuildersFirst is for a builder, which gets nearly all its items from the others. See Urgent.
	BuildersFirst bool
	// Wrote, if set, is told of each message that has gone to a socket, by its link's writer.
	Wrote func(genesis.Node, wire.Message)
	// Passed, if set, is told how each message went to a socket or came from one, by its link's writer or reader.
	Passed func(Passage)
	// Banned, if set, says what a peer that dials is to be told. Any goroutine may call it.
	Banned func(genesis.Node) Ban
	Log    *slog.Logger
}

// DialTCP is the ordinary Config.Dial.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return dial.Context(ctx, "tcp", address)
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
	cfg                        Config
	handshaker                 *handshaker
	door                       door
	unreached                  unreached
	called, closed             atomic.Bool // see [Host.Unreachable]
	untuned                    sync.Once   // its warning
	challenges                 *edge.Pool
	introductions              *edge.Pool
	bequests, buildersBequests *edge.Pool
	appeals                    *edge.Pool
	decoder                    *wire.Decoder
	traffic                    Traffic
	// events is unbuffered: a link has one message in memory at most, and
	// links take turns, however fast one of them sends.
	events chan Event
	// urgent has the builders' events, with Config.BuildersFirst. Their readers may run ahead, since each may wait long for a core.
	urgent chan Event

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mu        sync.Mutex
	links     map[genesis.Node]*Link
	dials     map[genesis.Node]bool
	spacings  map[genesis.Node]*spacing   // they outlast links; at most the roster
	quotas    map[genesis.Node]*ReadQuota // likewise
	refusals  map[genesis.Node]Refusal    // the last that was logged
	services  map[string]func(genesis.Node, net.Conn)
	forRelays []string                    // those of the services that relays may call too
	callers   map[genesis.Node]*edge.Pool // each peer's connections to the services
	calls     map[*conn]bool              // those, and this builder's to theirs
	standbys  map[genesis.Node]standby
	heirs     map[genesis.Node]parked
}

// Start begins to accept peers.
func Start(cfg Config) (*Host, error) {
	h := &Host{
		cfg:      cfg,
		decoder:  wire.NewDecoder(cfg.Genesis),
		events:   make(chan Event),
		urgent:   make(chan Event, urgentEvents),
		links:    make(map[genesis.Node]*Link),
		spacings: make(map[genesis.Node]*spacing),
		quotas:   make(map[genesis.Node]*ReadQuota),
		dials:    make(map[genesis.Node]bool),
		calls:    make(map[*conn]bool),
		refusals: make(map[genesis.Node]Refusal),
		services: make(map[string]func(genesis.Node, net.Conn)),
		callers:  make(map[genesis.Node]*edge.Pool),
		standbys: make(map[genesis.Node]standby),
	}
	h.challenges, h.introductions = edge.NewPool(maxChallenges), edge.NewPool(maxIntroductions)
	h.heirs, h.appeals = map[genesis.Node]parked{}, edge.NewPool(appealBytes)
	h.bequests, h.buildersBequests = edge.NewPool(maxBequests), edge.NewPool(maxBequests+len(cfg.Genesis.Builders))
	h.decoder.Listed = !cfg.Genesis.IsRelay(cfg.Self)
	h.door = newDoor(cmp.Or(cfg.Handshakes, maxHandshakes), NewDialQuota(cfg.Genesis, cfg.Self, func(peer genesis.Node) bool { return h.links[peer] != nil }))
	var err error
	if h.handshaker, err = newHandshaker(cfg, &h.traffic); err != nil {
		return nil, errors.Join(err, cfg.closeListeners())
	}
	h.handshaker.turnLeft = h.turnLeft
	h.ctx, h.cancel = context.WithCancel(context.Background())
	for _, listener := range cfg.listeners() {
		h.tasks.Go(func() { h.accept(listener) })
	}
	return h, nil
}

func (c Config) listeners() []net.Listener { return append([]net.Listener{c.Listener}, c.Former...) }

func (c Config) closeListeners() (err error) {
	for _, listener := range c.listeners() {
		err = errors.Join(err, listener.Close())
	}
	return err
}

// Events delivers what happens on the links. A link is not read while its
// last event waits here.
func (h *Host) Events() <-chan Event { return h.events }

// Urgent is the same for the builders' links, if Config.BuildersFirst is set. Events then has none of theirs.
func (h *Host) Urgent() <-chan Event { return h.urgent }

// urgentEvents is about a sixth of a tick's messages from 40 builders, and at worst 256 MiB.
const urgentEvents = 64

// UrgentTurns is how many of those a node serves for each other event, when both wait.
const UrgentTurns = 8

// Traffic returns the host's running totals.
func (h *Host) Traffic() *Traffic { return &h.traffic }

// Close ends every link and waits for the host's goroutines. No [Down] follows.
func (h *Host) Close() error {
	h.cancel()
	err := h.cfg.closeListeners()
	h.tasks.Wait()
	return err
}

// Dial makes one attempt to link with a peer, unless there is a link or an
// attempt already. It ends in [Up] or [DialFailed].
func (h *Host) Dial(peer genesis.Node) { h.DialShowing(peer, wire.Column{}) }

// DialShowing is Dial, with a relay's column in the hello.
func (h *Host) DialShowing(peer genesis.Node, column wire.Column) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if link := h.links[peer]; h.dials[peer] || link != nil && link.ctx.Err() == nil {
		return
	}
	h.dials[peer] = true
	h.tasks.Go(func() {
		h.yield(column)
		c, err := h.connectToEither(h.ctx, peer, linkService, column)
		h.mu.Lock()
		delete(h.dials, peer)
		if err == nil && !h.adopt(c) {
			err = errUnseated
		}
		h.mu.Unlock()
		if err != nil {
			h.deliver(Event{Kind: DialFailed, Peer: peer, Err: err})
		}
	})
}

// connectToEither has a relay also try a builder's entry that is not yet in force for it. That builder may be the only node that can tell it of the next block, and must deal that block first.
func (h *Host) connectToEither(ctx context.Context, peer genesis.Node, service string, column wire.Column) (*conn, error) {
	g, holder := h.cfg.Genesis, &h.handshaker.members.Load().seats[peer]
	c, err := h.connectTo(ctx, peer, holder, service, column)
	if err == nil || h.cfg.Roster == nil || !g.IsRelay(h.cfg.Self) || g.IsRelay(peer) {
		return c, err
	}
	next := h.cfg.Roster().Latest(peer).Member
	if next.MemberKey == holder.MemberKey && next.Address == holder.Address {
		return nil, err
	}
	c, again := h.connectTo(ctx, peer, &next, service, column)
	if again != nil {
		return nil, errors.Join(err, again)
	}
	return c, nil
}

func (h *Host) connect(ctx context.Context, peer genesis.Node, service string, column wire.Column) (*conn, error) {
	return h.connectTo(ctx, peer, &h.handshaker.members.Load().seats[peer], service, column)
}

func (h *Host) connectTo(ctx context.Context, peer genesis.Node, member *genesis.Member, service string, column wire.Column) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if member.Vacant() {
		return nil, errVacant
	}
	raw, err := h.reach(ctx, member.Address)
	note := func(err error) {
		if service == linkService && h.unreached.note(time.Now(), peer, err) {
			h.cfg.Log.Warn("cannot connect", "peer", h.cfg.Genesis.Describe(peer), "address", member.Address, "err", err)
		}
	}
	if err != nil {
		note(err)
		return nil, fmt.Errorf("connect: %w", err)
	}
	c, err := h.handshaker.outbound(ctx, raw, peer, member.MemberKey, service, column)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		note(errEndless)
	} else {
		note(nil)
	}
	// A builder that is starting refuses its services for a moment. What lasts shows on the link too.
	if refusal, refused := errors.AsType[Refusal](err); refused && service == linkService {
		h.logRefusal(peer, refusal)
	}
	return c, err
}

// logRefusal tells the operator once, however often the peer is dialled.
func (h *Host) logRefusal(peer genesis.Node, refusal Refusal) {
	h.mu.Lock()
	known := h.refusals[peer] == refusal
	h.refusals[peer] = refusal
	h.mu.Unlock()
	if !known {
		h.cfg.Log.Warn("cannot link", "peer", h.cfg.Genesis.Describe(peer), "reason", refusal)
	}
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

// adopt makes c the link with its peer, or closes it. It reports whether there is one. The caller holds h.mu.
func (h *Host) adopt(c *conn) bool {
	old := h.links[c.peer]
	if !h.seated(c) || old != nil && h.keeps(old, c) {
		h.tasks.Go(c.close)
		return h.seated(c)
	}
	h.unreached.note(time.Now(), c.peer, nil)
	if err := c.socket.untuned; err != nil {
		h.warnUntuned(err)
	}
	link := newLink(h.ctx, c, h.decoder, &h.traffic)
	link.wrote, link.passed, link.untuned = h.cfg.Wrote, h.cfg.Passed, h.warnUntuned
	link.spacing = h.spacingOf(c.peer)
	link.quota, h.links[c.peer] = h.quotas[c.peer], link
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
	return true
}

// keeps reports whether a link outlives a newer connection with the same peer.
// Of two that crossed, both ends keep the one that the lower ID dialled.
func (h *Host) keeps(old *Link, newer *conn) bool {
	crossed := old.conn.dialled != newer.dialled && time.Since(old.since) < crossingWindow
	lowerDialled := old.conn.dialled == (h.cfg.Self < newer.peer)
	return crossed && lowerDialled && old.ctx.Err() == nil
}

func (h *Host) deliver(e Event) {
	to := h.events
	if h.cfg.BuildersFirst && !h.cfg.Genesis.IsRelay(e.Peer) {
		to = h.urgent
	}
	select {
	case to <- e:
	case <-h.ctx.Done():
	}
}
