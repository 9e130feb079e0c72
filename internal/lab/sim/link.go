package sim

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
)

const (
	// byteTime makes each host's network port 1 Gbit/s each way.
	byteTime = 8 * time.Nanosecond
	// frameBytes is the length prefix, the mux header and a TLS record's overhead.
	frameBytes = 40

	// A connection takes one round trip for TCP and two for TLS and the mux. The
	// dialler sends the odd legs.
	handshakeLegs  = 6
	handshakeBytes = 600

	// These four are as in package p2p.
	connectAgain     = 700 * time.Millisecond
	connectTimeout   = 2 * connectAgain
	handshakeTimeout = 8 * time.Second
	crossingWindow   = 2 * time.Second
)

// A socket is one end of a connection. Only its own host's events touch it.
type socket struct {
	host    *host
	other   *socket
	process *process // nil until the connection is accepted
	dialled bool
	need    wire.Need // of the end that dialled

	answered   bool // TCP's part of the handshake is over
	linkedAt   time.Duration
	closed     bool
	saidClosed bool
	lastLands  time.Duration // when the last bytes sent reach the other end
}

func (s *socket) peer() genesis.Node { return s.other.host.node }

// transmit has the other end's host run arrive when the bytes have reached it,
// in order. A cut stalls them, as it does on a stream; it loses nothing.
func (s *socket) transmit(bytes int, arrive func()) {
	from, to := s.host, s.other.host
	duration := time.Duration(bytes) * byteTime
	lands := from.plan.Arrival(from.node, to.node, from.now)
	if lands == scenario.Never || s.lastLands == scenario.Never {
		s.lastLands = scenario.Never
		return
	}
	from.countOut(to, bytes)
	from.sendingUntil = max(from.sendingUntil, from.now) + duration
	s.lastLands = max(s.lastLands, max(lands-from.now, from.engine.lookahead)+from.sendingUntil)
	from.post(to.actor, s.lastLands-from.now, func() {
		to.countIn(from, bytes)
		to.receivingUntil = max(to.receivingUntil+duration, to.now)
		if wait := to.receivingUntil - to.now; wait > 0 {
			to.after(wait, arrive)
		} else {
			arrive()
		}
	})
}

// deliver transmits something for the other end's process to read. If that end
// is closed, its kernel says so.
func (s *socket) deliver(bytes int, read func(*socket)) {
	far := s.other
	s.transmit(bytes, func() {
		if far.closed || far.process == nil {
			far.close()
			return
		}
		far.process.do(func() {
			if !far.closed {
				read(far)
			}
		})
	})
}

// close tells the other end once, if the host has the power to.
func (s *socket) close() {
	s.closed = true
	if s.process != nil {
		s.process.forget(s)
	}
	if !s.saidClosed && !s.host.unpowered {
		s.saidClosed = true
		s.deliver(frameBytes, func(far *socket) { far.fail(false) })
	}
}

// fail closes the socket, and tells the machine if it was counting on it.
func (s *socket) fail(malformed bool) {
	p, peer := s.process, s.peer()
	linked, dialling := p.links[peer] == s, p.dials[peer] == s
	s.close()
	switch {
	case linked:
		p.step(core.Disconnected{Peer: peer, Malformed: malformed})
	case dialling:
		p.step(core.DialFailed{Peer: peer})
	}
}

func (p *process) forget(s *socket) {
	if p.links[s.peer()] == s {
		delete(p.links, s.peer())
	}
	if p.dials[s.peer()] == s {
		delete(p.dials, s.peer())
	}
	for i, open := range p.sockets {
		if open == s {
			p.sockets = append(p.sockets[:i], p.sockets[i+1:]...)
			break
		}
	}
}

func (p *process) dial(peer genesis.Node, need wire.Need) {
	if p.links[peer] != nil || p.dials[peer] != nil {
		return
	}
	near := &socket{host: p.host, process: p, dialled: true, need: need, lastLands: p.now}
	far := &socket{host: p.hosts[peer], other: near, need: need, lastLands: p.now}
	near.other = far
	p.dials[peer], p.sockets = near, append(p.sockets, near)

	p.later(connectAgain, func() {
		if far.closed && !far.saidClosed && !near.closed && !near.answered { // it came to a host without power
			far.closed = false
			near.transmit(frameBytes, far.accept)
		}
	})
	p.later(connectTimeout, func() {
		if !near.answered && !near.closed {
			near.fail(false)
		}
	})
	p.later(handshakeTimeout, func() {
		if p.dials[peer] == near {
			near.fail(false)
		}
	})
	near.transmit(frameBytes, far.accept)
}

// accept is the kernel's part, which it does for a paused process too.
func (s *socket) accept() {
	p := s.host.process
	if p == nil {
		s.close()
		return
	}
	s.process, p.sockets = p, append(p.sockets, s)
	s.shake(1)
}

// shake handles one leg of the handshake, and sends the next.
func (s *socket) shake(leg int) {
	s.answered = true
	if leg < handshakeLegs {
		s.deliver(handshakeBytes, func(far *socket) { far.shake(leg + 1) })
	}
	if leg >= handshakeLegs-1 {
		s.process.adopt(s)
	}
}

// adopt makes s the link with its peer. Of two connections that crossed, both
// ends keep the one that the lower node dialled; otherwise the newer wins.
func (p *process) adopt(s *socket) {
	peer := s.peer()
	if old := p.links[peer]; old != nil {
		crossed := old.dialled != s.dialled && p.now-old.linkedAt < crossingWindow
		if crossed && old.dialled == (p.node < peer) {
			s.close()
			return
		}
		if old.fail(false); s.closed {
			return
		}
	}
	if s.dialled {
		delete(p.dials, peer)
	}
	p.links[peer], s.linkedAt = s, p.now
	p.step(core.Connected{Peer: peer, Need: s.need})
}

func (p *process) hangUp(peer genesis.Node) {
	for _, s := range []*socket{p.links[peer], p.dials[peer]} {
		if s != nil {
			s.close()
		}
	}
}

func (p *process) send(peer genesis.Node, m wire.Message) {
	s := p.links[peer]
	if s == nil {
		return
	}
	p.tap.Left(peer, m)
	wellFormed := !p.decodes || p.wellFormed(m)
	s.deliver(frameBytes+wire.Size(m), func(far *socket) {
		if wellFormed {
			far.process.step(core.Received{Peer: p.node, Message: m})
		} else {
			far.fail(true)
		}
	})
}
