package mesh

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// maxUnheardOffers is how far a peer may lag before it is skipped. Its next
	// offer then takes in all that it missed, so nothing queues.
	maxUnheardOffers = 10

	// An offer carries the bodies of its youngest rows, up to a budget. Few nodes
	// have those yet, so they are seldom sent in vain, and it is their first hops
	// that decide the wait. A builder has fourteen times the links to spread its spare bytes over.
	pushToRelayBytes   = 48 << 10
	pushToBuilderBytes = 12 << 10

	// A link that comes up within lastWelcome of the next tick waits for it. Were this
	// process held up for a moment, this tick's proof would leave in that one.
	lastWelcome = set.TickLength / 4

	// A peer has cause to pull a cell again only after an eviction or a lost answer.
	repeatsPerTick = 256
	repeatsBurst   = 16384

	// A relay is busy when it has been serving busyAt times the rated traffic, on
	// average over servedMemory ticks. At rated load that keeps it under 20 MB/s in all.
	busyAt       = 2.2
	servedMemory = 4
)

// publisher is what a relay is telling its peers in this tick.
type publisher struct {
	published *proof.Aggregate // its proof is nil while the fold runs
	told      []genesis.Node
	sentAt    time.Duration // when a fold's proof last went out

	servedBytes int // of bodies pulled, fading with each tick
}

// outbound is what we have told one peer.
type outbound struct {
	sender    *Sender
	offersOut uint64
	owedProof bool
	served    map[set.Tick]set.Bitmap
}

func (m *Mesh) publish(a proof.Aggregate, own *set.Segment) {
	if !m.isRelay(m.cfg.Self) {
		return
	}
	m.published, m.told = &a, m.told[:0]
	for _, l := range m.links {
		m.offer(l, own)
	}
}

// welcome gives a new link this tick's offer and proof, unless the peer had them on an earlier link.
func (m *Mesh) welcome(l *link) {
	if m.published != nil && m.UntilTick() > lastWelcome && !slices.Contains(m.told, l.peer) {
		m.offer(l, nil)
	}
}

func (m *Mesh) offer(l *link, own *set.Segment) {
	// Before its first beat the peer may yet turn the link away, and a first offer is large.
	if l.beat == nil || m.shape.Share(m.cfg.Self, l.peer) == 0 {
		return
	}
	a, heard := m.published, min(l.beat.Offers, l.offersOut)
	if l.offersOut-heard >= maxUnheardOffers || l.offersOut > 0 && l.sender.Current(a.Set) {
		return
	}
	offer := l.sender.Offer(a.Set, a.Cutoff)
	offer.Pushed = Pushed(offer, a.Set, own, m.isRelay(l.peer), l.offered)
	l.offersOut, l.owedProof = l.offersOut+1, true
	m.told = append(m.told, l.peer)
	m.send(l, offer)
	if a.Proof != nil {
		m.prove(l, &wire.Proof{Proof: a.Proof})
	}
	for t := range l.served {
		if a.Set.Row(set.RowID{Tick: t}) == nil {
			delete(l.served, t)
		}
	}
}

// Pushed chooses the bodies that go with an offer of a set: the sender's own new
// segment, if any, and whole rows from the youngest, since part of a row can't be
// opened any sooner. It leaves out what the peer has offered itself.
func Pushed(offer *wire.Offer, of set.Set, own *set.Segment, toRelay bool, theirs func(set.Tick) set.Bitmap) (pushed []*set.Segment) {
	budget := pushToBuilderBytes
	if toRelay {
		budget = pushToRelayBytes
	}
	for _, change := range slices.Backward(offer.Rows) {
		news := change.Added.Minus(theirs(change.Tick))
		if budget < news.Len()*item.HeaderSize {
			break
		}
		segments := of.Row(set.RowID{Tick: change.Tick}).Pick(news)
		for _, s := range segments {
			budget -= len(s.Bodies())
		}
		if budget < 0 {
			break
		}
		pushed = append(pushed, segments...)
	}
	if own != nil && !slices.Contains(pushed, own) {
		pushed = append(pushed, own)
	}
	slices.SortFunc(pushed, func(a, b *set.Segment) int { return a.Name().Compare(b.Name()) })
	return pushed
}

func (m *Mesh) publishProof(p proof.Proof) {
	m.sentAt = m.now.Steady
	if m.published == nil {
		return
	}
	m.published.Proof = p
	message := &wire.Proof{Proof: p}
	for _, l := range m.links {
		if l.owedProof {
			m.prove(l, message)
		}
	}
}

func (m *Mesh) prove(l *link, message *wire.Proof) {
	l.owedProof = false
	l.proofsOut++
	m.send(l, message)
}

func (m *Mesh) busy() bool {
	return float64(m.servedBytes) > busyAt*(servedMemory-1)*typicalItemSize*m.cfg.Genesis.RatedPerTick() && m.servedBytes > pullWindowBytes
}

func (m *Mesh) onPull(l *link, request *wire.Pull) error {
	if !m.isRelay(m.cfg.Self) {
		return errors.New("builders offer nothing")
	}
	if !l.pulls.spend(m.now.Steady, 1, 256, 1024) {
		return errTooOften
	}
	var segments []*set.Segment
	repeats := 0
	for _, ask := range request.Rows {
		r := m.pool.find(ask.Tick)
		if r == nil {
			continue
		}
		if l.served == nil {
			l.served = make(map[set.Tick]set.Bitmap)
		}
		cells := ask.Whole.Or(ask.Stubs).And(r.known)
		repeats += cells.Common(l.served[r.tick])
		l.served[r.tick] = l.served[r.tick].Or(cells)
		for origin := range cells.All() {
			switch s := r.cell(origin); {
			case s == nil || s.IsStub():
			case ask.Whole.Has(origin):
				m.servedBytes += len(s.Bodies())
				segments = append(segments, s)
			default:
				segments = append(segments, set.Stub(s.Name(), s.Digest()))
			}
		}
	}
	if !l.repeats.spend(m.now.Steady, repeats, repeatsPerTick, repeatsBurst) {
		return errors.New("asks for the same segments again and again")
	}
	for _, part := range Answer(segments) {
		m.send(l, part)
	}
	return nil
}

// Answer splits the answer to a pull into messages that are small enough.
func Answer(segments []*set.Segment) (parts []*wire.Segments) {
	for more := true; more; {
		n, bytes := 0, 0
		for ; n < len(segments); n++ {
			if bytes += segmentOverhead + len(segments[n].Bodies()); bytes > wire.MaxSegmentsBytes {
				break
			}
		}
		more = n < len(segments)
		parts = append(parts, &wire.Segments{Segments: segments[:n], More: more})
		segments = segments[n:]
	}
	return parts
}

// Sender encodes a changing set for one link.
type Sender struct {
	salt    set.Salt
	printer *set.Printer
	last    set.Set
}

// NewSender returns the sender of a link on which nothing has been offered.
func NewSender(salt set.Salt) *Sender { return &Sender{salt: salt, printer: set.NewPrinter(salt)} }

// Current reports whether next is the set that was last offered.
func (s *Sender) Current(next set.Set) bool { return slices.Equal(s.last.Rows(), next.Rows()) }

// Offer returns the changes from the last set to next. A cell that is in both must be the same in both.
func (s *Sender) Offer(next set.Set, cutoff item.Time) *wire.Offer {
	offer := &wire.Offer{Salt: s.salt, Cutoff: cutoff}
	for _, old := range s.last.Rows() {
		if next.Row(old.ID()) == nil {
			offer.Rows = append(offer.Rows, wire.RowChange{Tick: old.Tick()})
		}
	}
	for _, r := range next.Rows() {
		old := s.last.Row(r.ID())
		if old != nil && old.Head() == r.Head() {
			continue
		}
		change := wire.RowChange{
			Tick: r.Tick(), Root: r.Head().Root,
			Added: r.Origins().Minus(old.Origins()), Dropped: old.Origins().Minus(r.Origins()),
		}
		added := r.Pick(change.Added)
		change.Prints = make([]set.Print, len(added))
		for i, segment := range added {
			change.Prints[i] = s.printer.Print(segment)
		}
		offer.Rows = append(offer.Rows, change)
	}
	slices.SortFunc(offer.Rows, func(a, b wire.RowChange) int { return cmp.Compare(a.Tick, b.Tick) })
	s.last = next
	return offer
}
