package api

import (
	"context"
	"net"
	"net/http"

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

// provenRatio is how many new items a connection needs for each check that it has
// wasted, to count as proven. Buying one such check then costs 1.3 MB of upload.
const provenRatio = 10

// A caller is the connection that a request came on. HTTP/1 serves one request
// at a time on it, so it needs no lock.
type caller struct {
	conn    net.Conn // the socket
	stream  *clientConn
	address fair.Source
	slot    *edge.Slot
	cancel  context.CancelFunc // of its requests
	// How its proofs' checks have turned out: a new item; or a bad proof, a repeat or an item that was declined.
	accepted, wasted int
	// crowdedOut is set when it got no check. Most of a flood is never checked, and would otherwise pass for newcomers.
	crowdedOut bool
}

// source returns where the caller's present request counts.
func (c *caller) source() fair.Source {
	switch {
	case c.accepted < provenRatio*c.wasted:
		return c.address.In(core.Wasteful)
	case c.accepted > 0:
		return c.address.In(core.Proven)
	case c.crowdedOut:
		return c.address.In(core.Wasteful)
	}
	return c.address.In(core.Newcomer)
}

func (c *caller) note(a core.Answer) {
	switch {
	case a.Repeat, a.Refusal != nil && (a.Refusal.Code == core.CodeBadProof || a.Refusal.Code == core.CodeDeclined):
		c.wasted++
	case a.Refusal == nil, a.Refusal.Code == core.CodeUnconfirmed:
		c.accepted++
	case a.Refusal.Code == core.CodeProverBusy, a.Refusal.Code == core.CodeChecker:
		c.crowdedOut = true
	}
}

type callerKey struct{}

func callerOf(r *http.Request) *caller { return r.Context().Value(callerKey{}).(*caller) }

func (s *Server) connected(ctx context.Context, conn net.Conn) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	stream := conn.(*clientConn)
	c := &caller{conn: stream.socket, stream: stream, address: edge.SourceOf(conn.RemoteAddr()), cancel: cancel}
	c.slot = s.connections.Enter(c.address.In(classSilent), 1, s.hangUp(c, "connection"))
	s.callers.Store(conn, c)
	return context.WithValue(ctx, callerKey{}, c)
}

func (s *Server) connectionChanged(conn net.Conn, state http.ConnState) {
	known, _ := s.callers.Load(conn)
	switch c := known.(*caller); state {
	case http.StateActive:
		c.stream.serving = true
		c.slot.Move(c.source())
	case http.StateIdle:
		c.stream.serving, c.stream.lines = false, 0
		c.slot.Move(c.address.In(classIdle))
	case http.StateClosed:
		c.cancel()
		c.slot.Leave()
		s.callers.Delete(conn)
	}
}

// hangUp returns the eviction for a slot whose holder can't be told why.
func (s *Server) hangUp(c *caller, what string) func() {
	return func() {
		s.metrics.evictions.WithLabelValues(what).Inc()
		_ = c.conn.Close()
		c.cancel() // net/http stops watching a connection that has sent ahead, and its request would wait on with all that it holds
	}
}
