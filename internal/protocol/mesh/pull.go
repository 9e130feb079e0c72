package mesh

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A link has about pullWindowBytes asked of it at a time, newest rows first.
	// That is a whole tick at rated load, and all that catching up can put
	// ahead of a fresh offer.
	pullWindowBytes = 3 << 20
	maxPendingPulls = 16
	typicalItemSize = 300

	// The quickest peer's offer comes first every tick, and would be asked for all
	// that the others are about to offer too: a well-placed relay would serve three
	// times the average. So until the next wake, it is asked for a sixth of a row at most,
	// and if it says that it is busy, for a quarter of what is under sharedTicks old until its next offer.
	firstAskShare = 6
	askShare      = 4
	leastAsk      = 96
	sharedTicks   = 6

	// A pull is late after twice the peer's usual time, within these limits, plus
	// the time that its bytes need. Then another peer is asked.
	leastPatience  = 150 * time.Millisecond
	mostPatience   = 600 * time.Millisecond
	leastBytesPerS = 20 << 20

	// What a peer delivers is held for unprovenTicks, and up to maxUnprovenBytes, on its word alone.
	unprovenTicks    = 16
	maxUnprovenBytes = 16 << 20
	segmentOverhead  = 96
)

// pull is a request that has not been answered in full.
type pull struct {
	rows     []wire.RowPull // what is still to come
	asked    []wire.RowPull
	cells    int
	sentAt   time.Duration
	deadline time.Duration
	late     bool
}

// delivery is a version that one peer put in the pool.
type delivery struct {
	segment *set.Segment
	at      uint64
}

func (m *Mesh) pullAll() {
	for _, l := range m.links {
		m.pull(l)
	}
}

// pull asks a peer for the cells that it offers, we lack, and nobody else has
// been asked for. Then it makes use of whatever is no longer missing.
func (m *Mesh) pull(l *link) {
	room := m.pullRoom(l)
	p := pull{sentAt: m.now.Steady}
	for _, pr := range slices.Backward(l.rows) {
		if pr.missing == nil || !m.current(pr.Tick) {
			continue
		}
		ask := m.resolve(l, pr, min(room, m.fairRoom(l, pr.Tick))-p.cells)
		if n := ask.Whole.Len() + ask.Stubs.Len(); n > 0 {
			p.asked, p.cells = append(p.asked, ask), p.cells+n
		}
	}
	if p.cells > 0 {
		m.ask(l, p)
	}
	m.harvest(l)
}

// resolve strikes from a row's missing cells those that the pool can now
// supply, and picks up to room of the rest to ask for.
func (m *Mesh) resolve(l *link, pr *peerRow, room int) wire.RowPull {
	r, ask := m.pool.row(pr.Tick), wire.RowPull{Tick: pr.Tick}
	for origin := range pr.missing.Minus(r.asked).All() {
		s := r.version(origin, l.printer, pr.print(origin))
		if s != nil && (!s.IsStub() || r.known.Has(origin)) {
			pr.missing.Remove(origin)
			continue
		}
		if room <= 0 || pr.waiting.Has(origin) {
			continue
		}
		if !r.known.Has(origin) && m.role.Sheds(set.Name{Tick: pr.Tick, Origin: origin}) {
			r.known.Add(origin)
		}
		if r.known.Has(origin) {
			ask.Stubs.Add(origin)
		} else {
			ask.Whole.Add(origin)
		}
		r.asked.Add(origin)
		room--
	}
	if pr.missing.Empty() {
		pr.missing, pr.waiting = nil, nil
	}
	return ask
}

// cellBytes is the size of a typical segment at the network's rating.
func (m *Mesh) cellBytes() int {
	return typicalItemSize * max(2, int(m.cfg.Genesis.RatedPerTick())/m.pool.origins)
}

// pullRoom is how many more cells a peer may be asked for now.
func (m *Mesh) pullRoom(l *link) int {
	if len(l.pending) >= maxPendingPulls || l.unprovenBytes >= maxUnprovenBytes {
		return 0
	}
	room := max(1, pullWindowBytes/m.cellBytes())
	for _, p := range l.pending {
		if p.late {
			return 0
		}
		room -= p.cells
	}
	return room
}

// fairRoom is how many more cells of a row a peer may be asked for, on its latest
// offer, without serving more than its share. Old rows are catching up, and have no limit.
func (m *Mesh) fairRoom(l *link, t set.Tick) int {
	switch {
	case t < m.Row()-sharedTicks:
	case l.justOffered:
		return max(leastAsk, m.pool.origins/firstAskShare) - l.askedSince
	case l.beat != nil && l.beat.Busy:
		return max(leastAsk, m.pool.origins/askShare) - l.askedSince
	}
	return math.MaxInt
}

func (m *Mesh) ask(l *link, p pull) {
	slices.Reverse(p.asked) // ticks rise on the wire
	for _, r := range p.asked {
		p.rows = append(p.rows, wire.RowPull{Tick: r.Tick, Whole: slices.Clone(r.Whole), Stubs: slices.Clone(r.Stubs)})
	}
	patience := mostPatience
	if l.replyTime > 0 {
		patience = min(leastPatience+2*l.replyTime, mostPatience)
	}
	p.deadline = p.sentAt + patience + time.Duration(p.cells*m.cellBytes())*time.Second/leastBytesPerS
	l.pending, l.askedSince = append(l.pending, &p), l.askedSince+p.cells
	m.send(l, &wire.Pull{Rows: p.asked})
}

// release lets other peers be asked for a pull's cells.
func (m *Mesh) release(p *pull) {
	if p.late {
		return
	}
	p.late = true
	for _, ask := range p.asked {
		if r := m.pool.find(ask.Tick); r != nil {
			r.asked = r.asked.Minus(ask.Whole).Minus(ask.Stubs)
		}
	}
}

// chasePulls asks again for what is late, and for what a first ask left over.
func (m *Mesh) chasePulls() {
	for _, l := range m.links {
		l.justOffered = false
		for _, p := range l.pending {
			if !p.late && m.now.Steady > p.deadline {
				m.release(p)
				m.strike(l)
				m.late++
			}
		}
	}
	m.pullAll()
}

// reviewPulls gives a peer another chance at the cells that were kept from it,
// and goes on counting against one that owes an answer.
func (m *Mesh) reviewPulls(l *link) {
	for _, pr := range l.rows {
		pr.waiting = nil
	}
	if len(l.pending) > 0 && m.now.Steady > l.pending[0].deadline+set.TickLength {
		m.strike(l)
	}
}

func (m *Mesh) onSegments(l *link, answer *wire.Segments) error {
	if len(l.pending) == 0 || answer.More && len(answer.Segments) == 0 {
		return errors.New("it answers nothing")
	}
	p := l.pending[0]
	for _, s := range answer.Segments {
		if !p.strikeOff(s) {
			return fmt.Errorf("segment %v was not asked for", s.Name())
		}
	}
	for _, s := range m.pool.padding.admit(answer.Segments) {
		if err := m.hold(l, s); err != nil {
			return err
		}
	}
	if answer.More {
		return nil
	}
	l.pending = slices.Delete(l.pending, 0, 1)
	took := m.now.Steady - p.sentAt
	l.replyTime = (3*cmp.Or(l.replyTime, took) + took) / 4
	m.release(p)
	m.noteOmissions(l, p)
	m.pullAll()
	return nil
}

// strikeOff reports whether the pull was still waiting for a segment, which it then no longer is.
func (p *pull) strikeOff(s *set.Segment) bool {
	name := s.Name()
	for _, r := range p.rows {
		cells := r.Whole
		if s.IsStub() {
			cells = r.Stubs
		}
		if r.Tick == name.Tick && cells.Has(name.Origin) {
			cells.Remove(name.Origin)
			return true
		}
	}
	return false
}

// noteOmissions deals with cells that a peer left out of its answer but still
// offers. An honest peer does that only in the moment after it has dropped them.
func (m *Mesh) noteOmissions(l *link, p *pull) {
	for _, r := range p.rows {
		pr := l.row(r.Tick)
		if pr == nil {
			continue
		}
		if omitted := r.Whole.Or(r.Stubs).And(pr.origins); len(omitted) > 0 {
			pr.waiting = pr.waiting.Or(omitted)
			m.strike(l)
		}
	}
}

// hold puts a segment from a peer in the pool, unproven, unless it is no longer of use.
func (m *Mesh) hold(l *link, s *set.Segment) error {
	name := s.Name()
	pr := l.row(name.Tick)
	if pr == nil || !pr.origins.Has(name.Origin) || !m.current(name.Tick) {
		return nil // the peer has dropped it since, or we have no use for its row
	}
	if l.printer.Print(s) != pr.print(name.Origin) {
		return fmt.Errorf("segment %v is not the one that was offered", name)
	}
	r := m.pool.row(name.Tick)
	wanted := !r.known.Has(name.Origin) && !s.IsStub()
	if have := r.version(name.Origin, l.printer, pr.print(name.Origin)); have != nil && (!have.IsStub() || !wanted) {
		return nil
	}
	if l.unprovenBytes >= 2*maxUnprovenBytes {
		return nil
	}
	if !wanted && !s.IsStub() {
		s = set.Stub(name, s.Digest())
	}
	m.pool.put(r, s)
	r.asked.Remove(name.Origin) // or every claim that has it would wait for another peer's answer
	l.unproven = append(l.unproven, delivery{s, m.ticks})
	l.unprovenBytes += segmentOverhead + len(s.Bodies())
	return nil
}

// reviewUnproven stops counting against a peer what has been proven, and throws
// out what has waited too long.
func (m *Mesh) reviewUnproven(l *link) {
	l.unproven = slices.DeleteFunc(l.unproven, func(d delivery) bool {
		s := d.segment
		if !m.pool.isLive(s) {
			if m.ticks-d.at < unprovenTicks {
				return false
			}
			if r := m.pool.find(s.Name().Tick); r != nil && !r.known.Has(s.Name().Origin) {
				m.strike(l)
			}
			m.pool.forget(s)
		}
		l.unprovenBytes -= segmentOverhead + len(s.Bodies())
		return true
	})
}

// abandon frees all that a closed link held. Covers that came from it stay.
func (m *Mesh) abandon(l *link) {
	for _, p := range l.pending {
		m.release(p)
	}
	segments := make([]*set.Segment, len(l.unproven))
	for i, d := range l.unproven {
		segments[i] = d.segment
	}
	m.pool.linger(segments, m.ticks)
	*l = link{peer: l.peer, closed: true}
}
