// Package tap watches what a node does on its links, from outside it, so that a
// run need not take the node's word for promise 4, for the size of its set encoding
// or for what it injects. Real processes and the simulator use the same tap.
package tap

import (
	"encoding/binary"
	"sync"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// itemProofsKept is how many submitted proofs the tap recognizes at least:
// several seconds' worth at the busiest relay.
const itemProofsKept = 1024

// An Observer is told what the tap sees. Every field must be set.
type Observer struct {
	// These four are called from within Step.
	LinkUp   func(peer genesis.Node)
	LinkDown func(peer genesis.Node)
	// SetSent gives the set encoding of a tick that has just ended on a link, if
	// that is one of the link's two largest so far.
	SetSent func(peer genesis.Node, bytes int)
	// Amended gives each amendment that is new to the node's roster.
	Amended func(record.Amendment)

	// These two are called from within Left.
	ProofSent func(peer genesis.Node, isItemProof bool)
	// Injected counts valid items of an attacker's own making, as they first leave it.
	Injected func(items int)
}

// A Tap watches one life of a node.
type Tap struct {
	observer   Observer
	links      map[genesis.Node]*link // the open ones; Step's alone
	amendments []*roster.Amendment    // likewise

	mu                          sync.Mutex
	itemProofs, olderItemProofs map[mark]bool
	unsent                      map[item.Hash]bool // segments that an attacker has proven: one a fold at most
}

// link is the set encoding sent on one link.
type link struct {
	sinceBeat       int
	largest, second int // of the ticks before
}

// A mark is the start of a proof. Proofs look random, so it identifies one.
type mark [8]byte

func markOf(p proof.Proof) (m mark) {
	copy(m[:], p)
	return m
}

// New returns a tap that sees nothing until it is given something to watch.
func New(o Observer) *Tap {
	return &Tap{observer: o, links: map[genesis.Node]*link{}, itemProofs: map[mark]bool{}, unsent: map[item.Hash]bool{}}
}

// Machine returns a machine that acts as m does.
func (t *Tap) Machine(m core.Machine) core.Machine { return machine{m, t} }

type machine struct {
	core.Machine
	tap *Tap
}

func (m machine) Step(now core.Now, event core.Event) []core.Effect {
	switch e := event.(type) {
	case core.Connected:
		m.tap.closed(e.Peer)
		m.tap.links[e.Peer] = &link{}
		m.tap.observer.LinkUp(e.Peer)
	case core.Disconnected:
		m.tap.closed(e.Peer)
	case core.Submitted:
		m.tap.submitted(e.Proof)
	}
	effects := m.Machine.Step(now, event)
	for _, effect := range effects {
		switch e := effect.(type) {
		case core.Hangup:
			m.tap.closed(e.Peer)
		case core.Send:
			m.tap.queued(e.Peer, e.Message)
		case core.Reseated:
			m.tap.reseated(e.Roster.Amendments())
		}
	}
	return effects
}

func (t *Tap) reseated(amendments []*roster.Amendment) {
	for i, a := range amendments {
		if i < len(t.amendments) && t.amendments[i] == a {
			continue
		}
		taken := record.Amendment{Number: a.Number, Digest: binary.BigEndian.Uint64(a.Head[:])}
		for _, grant := range a.Grants {
			if grant.Raise == (roster.Raise{}) {
				taken.Seats = append(taken.Seats, grant.Node)
			} else {
				taken.Raises = append(taken.Raises, grant.Raise.ItemsPerS)
			}
		}
		t.observer.Amended(taken)
	}
	t.amendments = amendments
}

func (t *Tap) submitted(p proof.Proof) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.itemProofs) == itemProofsKept {
		t.itemProofs, t.olderItemProofs = map[mark]bool{}, t.itemProofs
	}
	t.itemProofs[markOf(p)] = true
}

func (t *Tap) closed(peer genesis.Node) {
	if l := t.links[peer]; l != nil {
		t.endTick(peer, l)
		delete(t.links, peer)
		t.observer.LinkDown(peer)
	}
}

// queued goes by the sender's own ticks, which its beats mark. By the clock, jitter
// would put two ticks' offers into one.
func (t *Tap) queued(peer genesis.Node, message wire.Message) {
	switch l := t.links[peer]; {
	case l == nil:
	case message.Kind() == wire.KindBeat:
		t.endTick(peer, l)
	default:
		l.sinceBeat += wire.Split(message).Set
	}
}

func (t *Tap) endTick(peer genesis.Node, l *link) {
	if l.sinceBeat > l.second {
		l.largest, l.second = max(l.largest, l.sinceBeat), min(l.largest, l.sinceBeat)
		t.observer.SetSent(peer, l.sinceBeat)
	}
	l.sinceBeat = 0
}

// Left is to be called, from any goroutine, once a link has written a message, or a call a proof. A link
// may hold a proof back, or drop it, so what the machine asked for is not what counts.
func (t *Tap) Left(peer genesis.Node, message wire.Message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch m := message.(type) {
	case *wire.Proof:
		t.observer.ProofSent(peer, t.itemProofs[markOf(m.Proof)] || t.olderItemProofs[markOf(m.Proof)])
	case *wire.Offer:
		t.countInjected(m.Pushed)
	case *wire.Segments:
		t.countInjected(m.Segments)
	}
}

func (t *Tap) countInjected(segments []*set.Segment) {
	if len(t.unsent) == 0 {
		return
	}
	for _, s := range segments {
		if !s.IsStub() && t.unsent[s.Digest()] {
			delete(t.unsent, s.Digest())
			t.observer.Injected(s.Len())
		}
	}
}

// AttackersProver returns a prover that acts as p does. A segment that a fold takes
// from nobody else is valid and new, so what p proves in that way, and then sends, is injected.
func (t *Tap) AttackersProver(p proof.System) proof.System { return attackersProver{p, t} }

type attackersProver struct {
	proof.System
	tap *Tap
}

func (a attackersProver) Fold(f proof.Fold) (proof.Proof, error) {
	p, err := a.System.Fold(f)
	if err == nil && f.Own != nil {
		a.tap.mu.Lock()
		defer a.tap.mu.Unlock()
		a.tap.unsent[f.Own.Segment.Digest()] = true
	}
	return p, err
}
