package api

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

// A connection with no request in progress is in a class of its own, beside the
// standings of package core. So no number of idle ones cuts off a request.
const (
	classSilent = core.Standings + iota // it has yet to send its first
	classIdle
	classWaiting // for its request's turn
)

// provenRatio is how many new items a client needs for each check that it has
// wasted, to count as proven. Buying one such check then costs 1.3 MB of upload.
const provenRatio = 10

// A standing is how a client's proofs' checks have turned out. It belongs to the
// connection, but behind a proxy, whose connections carry anybody's requests, to the account.
type standing struct {
	mu sync.Mutex
	// A check is wasted on a bad proof, a repeat or an item that was declined.
	accepted, wasted int
	// crowdedOut is set when it got no check. Most of a flood is never checked, and would otherwise pass for newcomers.
	crowdedOut bool
}

func (s *standing) class() fair.Class {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.accepted < provenRatio*s.wasted:
		return core.Wasteful
	case s.accepted > 0:
		return core.Proven
	case s.crowdedOut:
		return core.Wasteful
	}
	return core.Newcomer
}

func (s *standing) note(a core.Answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case a.Repeat, a.Refusal != nil && (a.Refusal.Code == core.CodeBadProof || a.Refusal.Code == core.CodeDeclined):
		s.wasted++
	case a.Refusal == nil, a.Refusal.Code == core.CodeUnconfirmed:
		s.accepted++
	case a.Refusal.Code == core.CodeProverBusy, a.Refusal.Code == core.CodeChecker:
		s.crowdedOut = true
	}
}

// A connection is one socket of a client, or of a proxy.
type connection struct {
	stream   *clientConn
	peer     fair.Source
	proxy    bool // the peer is trusted to say who its clients are
	slot     *edge.Slot
	cancel   context.CancelFunc // of its requests
	standing standing
}

func (c *connection) cut() {
	_ = c.stream.socket.Close()
	c.cancel() // net/http stops watching a connection that has sent ahead, and its request would wait on with all that it holds
}

// A caller is one request, and whoever made it.
type caller struct {
	*standing
	conn     *connection
	address  fair.Source
	customer string // as a trusted proxy names it, or ""
	// slot is among the Server's connections. Over HTTP/1 it is the connection's own.
	slot    *edge.Slot
	control *http.ResponseController
	cut     func() // ends the request, and does not block

	progressed time.Time // when that was last noted of its answer
}

// source returns where the request counts.
func (c *caller) source() fair.Source { return c.address.In(c.class()) }

type (
	connectionKey struct{}
	callerKey     struct{}
)

func callerOf(r *http.Request) *caller { return r.Context().Value(callerKey{}).(*caller) }

// identified gives each request its caller.
func (s *Server) identified(h http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		conn := r.Context().Value(connectionKey{}).(*connection)
		c := &caller{standing: &conn.standing, conn: conn, address: conn.peer, slot: conn.slot, control: http.NewResponseController(w), cut: conn.cut}
		if conn.proxy {
			c.address, c.customer = s.Gateway.clientOf(r.Header, conn.peer)
			c.standing = &s.accounts.of(c.address).standing
		}
		ctx := context.WithValue(r.Context(), callerKey{}, c)
		if conn.stream.multiplexed() {
			var leave func()
			ctx, leave = s.setApart(ctx, c)
			defer leave()
		} else if conn.proxy {
			c.slot.Move(c.source())
		}
		h.ServeHTTP(w, r.WithContext(ctx))
	}
}

// longAgo is a deadline that ends a read or a write at once.
var longAgo = time.Unix(1, 0)

// setApart makes a request that shares its connection count as one more connection, which can be cut off alone.
func (s *Server) setApart(ctx context.Context, c *caller) (_ context.Context, leave func()) {
	ctx, cancel := context.WithCancel(ctx)
	reset := make(chan struct{})
	spare := context.AfterFunc(ctx, func() {
		defer close(reset)
		_, _ = c.control.SetReadDeadline(longAgo), c.control.SetWriteDeadline(longAgo) // neither fails over HTTP/2
	})
	c.cut = cancel
	c.slot = s.connections.Enter(c.source(), 1, s.hangUp(c, "connection"))
	return ctx, func() {
		if c.slot.Leave(); !spare() {
			<-reset // nothing may touch an answer after its handler has returned
		}
		cancel()
	}
}

func (s *Server) connected(ctx context.Context, conn net.Conn) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	c := &connection{stream: conn.(*clientConn), peer: edge.SourceOf(conn.RemoteAddr()), proxy: s.Gateway.trusts(addressIn(conn.RemoteAddr().String())), cancel: cancel}
	c.slot = s.connections.Enter(c.peer.In(classSilent), 1, s.counted("connection", c.cut))
	if s.Certificate != nil {
		s.secure(ctx, c)
	}
	s.open.Store(conn, c)
	return context.WithValue(ctx, connectionKey{}, c)
}

func (s *Server) connectionChanged(conn net.Conn, state http.ConnState) {
	known, _ := s.open.Load(conn)
	switch c := known.(*connection); state {
	case http.StateActive:
		c.stream.serving = true
		c.slot.Move(c.peer.In(c.standing.class()))
	case http.StateIdle:
		c.stream.serving, c.stream.lines = false, 0
		c.slot.Move(c.peer.In(classIdle))
	case http.StateClosed:
		c.cancel()
		c.slot.Leave()
		s.open.Delete(conn)
	}
}

// hangUp returns the eviction for a slot whose holder can't be told why.
func (s *Server) hangUp(c *caller, what string) func() { return s.counted(what, c.cut) }

func (s *Server) counted(held string, evict func()) func() {
	return func() {
		s.metrics.evictions.WithLabelValues(held).Inc()
		evict()
	}
}
