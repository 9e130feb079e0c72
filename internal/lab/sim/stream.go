package sim

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

// A message goes the way that it does in package p2p:
//
//	send queue → encrypt → window → uplink → distance → downlink → decode → the loop
//
// Each stage works on one thing at a time for each link, so a link keeps its order after the queue,
// and links share a stage fairly. A slow stage fills the window, then the queue,
// and then the link goes down.

const (
	// portSpeed is 1 Gbit/s, in bytes a second: each node's, each way, unless it is on a line.
	portSpeed = 125e6
	// frameBytes is the length prefix and the overhead of TLS, which for a short message is a little less.
	frameBytes = 40
)

// A port is one direction of a node's line.
type port struct {
	pool
	speed     float64 // with no line, in bytes a second
	idleSince time.Duration
}

func newPort(clock *actor, speed float64) *port {
	return &port{pool: pool{tenant: &tenant{on: newResource(clock, 1, speed/1e9)}, free: math.MaxInt}, speed: speed, idleSince: clock.now}
}

func (p *port) limit(bytesPerS float64) {
	p.tenant.on.setSpeed(min(p.speed, cmp.Or(bytesPerS, p.speed)) / 1e9)
}

// carry begins to send some bytes. Freezing the tenant drops the rest, as the reset of their connection does.
func (p *port) carry(bytes int, done func()) *tenant {
	sending := &pool{tenant: &tenant{on: p.tenant.on}, free: 1}
	sending.run(float64(bytes), done)
	return sending.tenant
}

// catchUp returns how many of some bytes have still to pass a downlink. They were
// arriving for as long as the sender took over them, and what the port could have
// carried meanwhile, if it was idle, is through.
func (p *port) catchUp(bytes int, took time.Duration) float64 {
	line := p.tenant.on
	if len(line.jobs) > 0 {
		return float64(bytes)
	}
	began := max(p.idleSince, line.clock.now-took)
	spare := float64(line.clock.now-began+1) * line.speed
	p.idleSince = min(line.clock.now, began+time.Duration(float64(bytes)/line.speed))
	return float64(bytes) - spare
}

// A frame is a message, or a signal of the connection itself.
type frame struct {
	message   wire.Message
	parts     wire.Bytes
	malformed bool

	signal func(*socket) // run at the far end
}

func (f *frame) size() int {
	return frameBytes + f.parts.Proof + f.parts.Set + f.parts.Bodies + f.parts.Other
}

// A burst is the frames of one write.
type burst struct {
	frames []frame
	bytes  int
	took   time.Duration // on the sender's uplink
}

// outflow is the sending half of a socket.
type outflow struct {
	queue, bulk fifo[frame] // bulk goes only when the other is empty
	unsent      int         // bytes of the queue, and of the write in progress
	writing     bool
	leaving     *tenant       // the write that is on the uplink, or nil
	unread      int           // bytes that were written, and that the far end has not said it has read
	opened      int           // times that the far end has said so
	early       *frame        // a proof that came too soon after others
	lastLands   time.Duration // when the last bytes sent reach the other end
	congestion  congestion
}

// inflow is the receiving half of a socket.
type inflow struct {
	arriving    fifo[burst]
	downloading bool
	inbox       fifo[frame]
	reading     bool
	consumed    int // bytes that were read since the far end was last told
}

func (s *socket) send(f frame) {
	if f.message != nil {
		s.quota().Sent(f.message.Kind())
	}
	switch {
	case s.closed:
	case s.unsent+f.size() > p2p.QueueBytes || s.queue.len()+s.bulk.len() == p2p.QueueMessages:
		s.host.overflows++
		s.host.note("the send queue to %d is full", s.peer())
		s.fail(false)
	case f.message != nil && p2p.Bulk(f.message.Kind()):
		s.bulk.push(f)
		s.unsent += f.size()
	default:
		s.queue.push(f)
		s.unsent += f.size()
	}
}

// write sends what is queued, a burst at a time.
func (s *socket) write() {
	if s.writing || s.closed || s.unread >= p2p.WindowBytes {
		return
	}
	b, h := s.take(), s.host
	if b.bytes == 0 {
		return
	}
	if s.writing, s.unread = true, s.unread+b.bytes; s.unread >= p2p.WindowBytes {
		s.awaitWindow()
	}
	s.process.network.start(h.charge(cost.Message, len(b.frames))+h.charge(cost.Byte, b.bytes), func() {
		for _, f := range b.frames {
			if _, proven := f.message.(*wire.Proof); proven {
				s.process.linking[s.peer()]--
			}
		}
		if s.closed {
			return
		}
		began := h.now
		s.wrote(b)
		s.leaving = h.uplink.carry(b.bytes, func() {
			if s.leaving, s.writing, s.unsent = nil, false, s.unsent-b.bytes; !s.closed {
				b.took = h.now - began
				s.transmit(b.bytes, func() { s.other.arrive(b) })
				s.write()
			}
		})
	})
}

// awaitWindow ends the link if its full window does not open in time.
func (s *socket) awaitWindow() {
	opened := s.opened
	s.process.timer(p2p.WriteTimeout, func() {
		if s.opened == opened && !s.closed {
			s.fail(false)
		}
	})
}

func (s *socket) wrote(b burst) {
	p := s.process
	for _, f := range b.frames {
		p.tap.Left(s.peer(), f.message)
		if f.parts.Proof > 0 && p.spaced() {
			p.soonestProof[s.peer()] = max(p.soonestProof[s.peer()], p.now-p.started+p2p.SpacingMargin)
		}
	}
}

// take removes from the queue all the frames that fit one write and at least one, or else one of bulk.
func (s *socket) take() (b burst) {
	for s.queue.len() > 0 && (b.bytes == 0 || b.bytes+s.queue.peek().size() <= p2p.WriteBytes) {
		if f := s.queue.pop(); s.passes(f) {
			b.frames, b.bytes = append(b.frames, f), b.bytes+f.size()
		} else {
			s.unsent -= f.size()
		}
	}
	if b.bytes == 0 && s.bulk.len() > 0 {
		f := s.bulk.pop()
		b.frames, b.bytes = []frame{f}, f.size()
	}
	return b
}

// passes spaces an honest node's proofs as package p2p does. One that is too early
// waits a whole tick, and is dropped if an offer overtakes it.
func (s *socket) passes(f frame) bool {
	switch f.message.(type) {
	case *wire.Offer, *wire.Export, *wire.Striped:
		s.early = nil
	case *wire.Proof:
		if !s.process.admitsProof(s.peer()) {
			s.holdBack(f)
			return false
		}
		s.process.linking[s.peer()]++
	}
	return true
}

// admitsProof reports whether a proof may leave for a node now, and if so counts it.
func (p *process) admitsProof(to genesis.Node) bool {
	steady, soonest := p.now-p.started, p.soonestProof[to]
	if steady >= soonest && p.spaced() {
		p.soonestProof[to] = max(soonest+p.genesis.Tick().Length(), steady+p2p.SpacingMargin)
	}
	return steady >= soonest
}

func (s *socket) holdBack(f frame) {
	s.host.note("the link holds back a proof to %d for a tick", s.peer())
	s.early = &f
	s.process.timer(s.process.genesis.Tick().Length(), func() {
		if s.early == &f {
			s.early, s.unsent = nil, s.unsent+f.size()
			s.queue = fifo[frame]{items: append([]frame{f}, s.queue.items[s.queue.head:]...)}
			s.write()
		}
	})
}

// transmit has the other end's host run arrive when the bytes have reached it,
// in order. A cut stalls them, as it does on a stream; it loses nothing.
func (s *socket) transmit(bytes int, arrive func()) {
	from, to := s.host, s.other.host
	leaves := from.now
	if c := &s.congestion; from.plan.Network.SlowStart {
		c.roundTrip = from.plan.RoundTrip(from.node, to.node)
		c.fillerEvery = p2p.FillerEvery(c.roundTrip)
		leaves = c.leaves(leaves, bytes)
	}
	lands := from.plan.Arrival(from.node, to.node, leaves+from.plan.Resending(from.node, to.node, leaves, bytes))
	if s.lastLands = max(s.lastLands, lands, from.now+from.actor.engine.lookahead); s.lastLands != scenario.Never {
		from.countOut(to, bytes)
		from.post(to.actor, s.lastLands-from.now, arrive)
	}
}

// tell has the other end's process handle a signal, after all that was sent before it.
func (s *socket) tell(bytes int, signal func(*socket)) {
	s.transmit(bytes, func() { s.other.arrive(burst{frames: []frame{{signal: signal}}, bytes: bytes, took: time.Second}) })
}

// arrive is the kernel's part. If this end is closed, it says so.
func (s *socket) arrive(b burst) {
	if s.closed || s.process == nil {
		s.close()
		return
	}
	s.arriving.push(b)
	s.download()
}

func (s *socket) download() {
	for port := s.host.downlink; !s.downloading && s.arriving.len() > 0; {
		b := s.arriving.pop()
		left := port.catchUp(b.bytes, b.took)
		if left <= 0 {
			s.receive(b)
			continue
		}
		s.downloading = true
		port.run(left, func() {
			s.downloading, port.idleSince = false, s.host.now
			s.receive(b)
			s.download()
		})
	}
}

func (s *socket) receive(b burst) {
	if s.host.countIn(s.other.host, b.bytes); s.closed {
		return
	}
	for _, f := range b.frames {
		s.inbox.push(f)
	}
	s.read()
}

// read decodes the next frame, once the loop has taken the one before.
func (s *socket) read() {
	if s.reading || s.inbox.len() == 0 {
		return
	}
	f, h := s.inbox.peek(), s.host
	var spent, early time.Duration
	if f.message != nil {
		early = s.quota().Take(epoch.Add(h.now), f.message.Kind(), min(f.size(), s.host.decoder.MaxSize()))
		spent = h.charge(cost.Message, 1) + h.charge(cost.Byte, f.size()) + h.charge(cost.BodyByteIn, f.parts.Bodies)
		s.openWindow(f.size())
	}
	if s.reading = true; early == 0 {
		s.process.network.start(spent, s.decoded)
		return
	}
	if !h.plan.HostileAt(s.peer(), h.now) && !h.options.Unspaced {
		h.recorder.Problem(fmt.Sprintf("node %d read honest node %d slowly, at a %v", h.node, s.peer(), f.message.Kind()))
	}
	s.process.timer(early, func() { s.process.network.start(spent, s.decoded) })
}

func (s *socket) quota() *p2p.ReadQuota {
	quotas := s.process.readQuotas
	if quotas[s.peer()] == nil {
		quotas[s.peer()] = p2p.NewReadQuota(s.host.genesis, s.host.node, s.peer())
	}
	return quotas[s.peer()]
}

func (s *socket) handOver() {
	if !s.closed {
		s.process.doFor(s.peer(), s.heard)
	}
}

// hear gives the machine the frame that was decoded, unless it has hung up.
func (s *socket) hear() {
	if s.closed {
		return
	}
	p, f := s.process, s.inbox.pop()
	switch s.reading = false; {
	case f.signal != nil:
		f.signal(s)
	case f.malformed:
		s.fail(true)
	case p.links[s.peer()] == s:
		p.stepAfter(p.estimate(cost.SetByteIn, f.parts.Set)+p.estimate(cost.NameByteIn, f.parts.Other), core.Received{Peer: s.peer(), Message: f.message})
	}
	s.read()
}

// openWindow lets the sender go on, each time that half of the window has been read.
func (s *socket) openWindow(bytes int) {
	if s.consumed += bytes; s.consumed < p2p.WindowBytes/2 {
		return
	}
	read, sender := s.consumed, s.other
	s.consumed = 0
	s.transmit(frameBytes, func() {
		sender.unread, sender.opened = sender.unread-read, sender.opened+1
		sender.write()
	})
}
