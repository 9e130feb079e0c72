package p2p

import (
	"context"
	"maps"
	"net"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

// linkService names the protocol of a link, the only one in which relays send messages.
const linkService = "link"

// maxCalls bounds one builder's connections to another's services. A few are
// in use at a time; the rest would be left over from its earlier lives.
const maxCalls = 64

// Handle offers builders a service: a byte stream beside the links, with
// no events. The handler runs on a goroutine of its own, and owns the connection.
func (h *Host) Handle(service string, handler func(peer genesis.Node, c net.Conn)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.services[service] = handler
}

// HandleRelays is Handle for a service that is offered to relays. Their quotas of handshakes bound its calls.
func (h *Host) HandleRelays(service string, handler func(peer genesis.Node, c net.Conn)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.services[service], h.forRelays = handler, append(h.forRelays, service)
}

// Open makes a new connection to another node's service. It dials a relay even if that stands by, so that the relay learns whether it can be dialled.
func (h *Host) Open(ctx context.Context, peer genesis.Node, service string) (net.Conn, error) {
	if !h.cfg.Genesis.IsRelay(peer) {
		if c := h.callStandby(ctx, peer, service, false); c != nil {
			return c, nil
		}
	}
	c, err := h.connect(ctx, peer, service, wire.Column{})
	if err != nil {
		if c := h.callStandby(ctx, peer, service, true); c != nil {
			return c, nil
		}
		return nil, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.newCall(c, func() {}), nil
}

func (h *Host) offers(peer genesis.Node) []string {
	offered := []string{linkService, pingService}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.cfg.Genesis.IsRelay(peer) {
		if h.cfg.Heir != nil && !h.cfg.Genesis.IsRelay(h.cfg.Self) {
			offered = append(offered, appealService)
		}
		return append(append(offered, callBackService), h.forRelays...)
	}
	return slices.AppendSeq(offered, maps.Keys(h.services))
}

// serve hands a connection to its service. The caller holds h.mu.
func (h *Host) serve(c *conn) {
	if h.callers[c.peer] == nil {
		h.callers[c.peer] = edge.NewPool(maxCalls)
	}
	slot := h.callers[c.peer].Enter(fair.Source{}, 1, c.close)
	handler, call := h.services[c.service], h.newCall(c, func() { slot.Leave() })
	h.tasks.Go(func() { handler(c.peer, call) })
}

// isCalling reports whether a peer has a connection to one of this node's services.
func (h *Host) isCalling(peer genesis.Node) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for c := range h.calls {
		if c.peer == peer && h.services[c.service] != nil {
			return true
		}
	}
	return false
}

// call is a connection to a service. It ends when the host closes, at the latest.
type call struct {
	net.Conn
	conn   *conn
	closed func()
}

// newCall is for a caller that holds h.mu.
func (h *Host) newCall(c *conn, closed func()) *call {
	if h.calls[c] = true; !h.seated(c) {
		h.tasks.Go(c.close)
	}
	c.socket.meter.Store(&h.traffic.Services)
	h.watchSilence(c, !h.cfg.Genesis.IsRelay(h.cfg.Self) && !h.cfg.Genesis.IsRelay(c.peer))
	release := context.AfterFunc(h.ctx, c.close)
	return &call{Conn: c.stream, conn: c, closed: func() {
		release()
		closed()
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.calls, c)
	}}
}

// CountIn has a meter count all the bytes of a service's connection, those of its handshake too.
func CountIn(m *Meter, c net.Conn) {
	before := c.(*call).conn.socket.own.Swap(m)
	m.In.Add(before.In.Load())
	m.Out.Add(before.Out.Load())
}

// Close may reset the connection, and so cut short what was written. A service
// should leave closing to the end that reads last.
func (c *call) Close() error {
	c.conn.close()
	c.closed()
	return nil
}
