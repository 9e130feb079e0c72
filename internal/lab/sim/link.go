package sim

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
)

const (
	// A connection takes one round trip for TCP and two for TLS and the mux. The
	// dialler sends the odd legs.
	handshakeLegs  = 6
	handshakeBytes = 1750 // the mean: a key share of 1.2 KB each way, and a hello of 3.8

	// These four are as in package p2p.
	connectAgain     = 700 * time.Millisecond
	connectTimeout   = 2 * connectAgain
	handshakeTimeout = 8 * time.Second
	crossingWindow   = 2 * time.Second
)

// A socket is one end of a connection, between any two nodes. Only its own host's events touch it.
type socket struct {
	host    *host
	other   *socket
	process *process // nil until the connection is accepted
	place   int      // among the process's sockets
	dialled bool
	// These are set by the end that dials, and never change.
	from, to genesis.Member
	column   wire.Column

	answered   bool // TCP's part of the handshake is over
	linkedAt   time.Duration
	closed     bool
	saidClosed bool

	outflow
	inflow
	decoded, heard func() // handOver and hear, which would otherwise be allocated for each message
}

func newSocket(h *host, now time.Duration) *socket {
	s := &socket{host: h, outflow: outflow{lastLands: now}}
	s.decoded, s.heard = s.handOver, s.hear
	return s
}

func (s *socket) peer() genesis.Node { return s.other.host.node }

// close discards what is unsent or unread, and tells the other end once, if the host has the power to.
func (s *socket) close() {
	if s.leaving != nil {
		s.leaving.moveTo(nil)
	}
	s.closed, s.queue, s.bulk, s.early, s.inflow = true, fifo[frame]{}, fifo[frame]{}, nil, inflow{}
	if s.process != nil {
		s.process.forget(s)
	}
	if !s.saidClosed && !s.host.unpowered {
		s.saidClosed = true
		s.tell(frameBytes, func(far *socket) { far.fail(false) })
	}
}

// fail closes the socket, and tells the machine if it is still counting on it by then.
func (s *socket) fail(malformed bool) {
	p, peer := s.process, s.peer()
	dialling := p.dials[peer] == s
	s.close()
	p.doFor(peer, func() {
		switch link := p.links[peer]; {
		case link == s:
			delete(p.links, peer)
			p.step(core.Disconnected{Peer: peer, Malformed: malformed})
		case dialling && link == nil:
			p.step(core.DialFailed{Peer: peer})
		}
	})
}

func (p *process) forget(s *socket) {
	if p.conns[s.peer()] == s {
		delete(p.conns, s.peer())
	}
	if p.dials[s.peer()] == s {
		delete(p.dials, s.peer())
	}
	if last := len(p.sockets) - 1; s.place <= last && p.sockets[s.place] == s {
		p.sockets[s.place], p.sockets[last].place = p.sockets[last], s.place
		p.sockets[last], p.sockets = nil, p.sockets[:last]
	}
}

func (p *process) own(s *socket) {
	s.process, s.place, p.sockets = p, len(p.sockets), append(p.sockets, s)
}

func (p *process) dial(e core.Dial) {
	peer := e.Peer
	if p.conns[peer] != nil || p.dials[peer] != nil {
		return
	}
	near, far := newSocket(p.host, p.now), newSocket(p.hosts[peer], p.now)
	near.dialled, near.other, far.other, p.dials[peer] = true, far, near, near
	far.from, far.to, far.column = p.member, p.memberAt(peer), e.Column
	p.own(near)

	p.timer(connectAgain, func() {
		if !near.answered && !near.closed { // it may have come to a host without power
			near.transmit(frameBytes, far.accept)
		}
	})
	p.timer(connectTimeout, func() {
		if !near.answered && !near.closed {
			near.fail(false)
		}
	})
	p.timer(handshakeTimeout, func() {
		if p.dials[peer] == near {
			near.fail(false)
		}
	})
	near.transmit(frameBytes, far.accept)
}

// accept is the kernel's part, which it does for a paused process too.
func (s *socket) accept() {
	switch p := s.host.process; {
	case s.process != nil || s.saidClosed: // the first try was answered
	case p == nil || p.member.Address != s.to.Address:
		s.close()
	default:
		s.closed = false
		p.own(s)
		s.shake(1)
	}
}

// shake handles one leg of the handshake, and sends the next. An end pays for
// the whole of its part before it goes on from the first leg of TLS that it gets.
func (s *socket) shake(leg int) {
	s.answered = true
	next := func() {
		if s.closed {
			return
		}
		if leg == handshakeLegs-1 && !s.process.admits(s) {
			s.close()
			return
		}
		if leg < handshakeLegs {
			s.tell(handshakeBytes, func(far *socket) { far.shake(leg + 1) })
		}
		if leg >= handshakeLegs-1 {
			s.process.adopt(s)
		}
	}
	pay := func() { s.process.network.start(s.host.charge(cost.Handshake, 1), next) }
	switch leg {
	case 3:
		s.process.knock(s, pay)
	case 4:
		pay()
	default:
		next()
	}
}

// adopt makes s the link with its peer. Of two connections that crossed, both
// ends keep the one that the lower node dialled; otherwise the newer wins.
func (p *process) adopt(s *socket) {
	peer := s.peer()
	if old := p.conns[peer]; old != nil {
		crossed := old.dialled != s.dialled && p.now-old.linkedAt < crossingWindow
		if crossed && old.dialled == (p.node < peer) {
			s.close()
			return
		}
		old.fail(false)
	}
	if s.dialled {
		delete(p.dials, peer)
	}
	p.conns[peer], s.linkedAt = s, p.now
	p.doFor(peer, func() {
		p.links[peer] = s
		p.step(core.Connected{Peer: peer, Column: s.column})
	})
}

func (p *process) hangUp(peer genesis.Node) {
	if s := p.links[peer]; s != nil {
		delete(p.links, peer)
		s.close()
	}
}
