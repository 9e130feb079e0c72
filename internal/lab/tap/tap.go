// Package tap watches what a machine does on its links, from outside it, so
// that a run need not take a node's word for promise 4 or for the size of its
// set encoding. Real processes and the simulator use the same tap.
package tap

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
)

// itemProofsKept is how many submitted proofs the tap recognizes at least:
// several seconds' worth at the busiest relay.
const itemProofsKept = 1024

// An Observer is told what the tap sees, from within Step. Every field must be set.
type Observer struct {
	LinkUp    func(peer genesis.Node)
	LinkDown  func(peer genesis.Node)
	ProofSent func(peer genesis.Node, isItemProof bool)
	// SetSent gives the bytes of set encoding sent on one link so far in this tick.
	SetSent func(bytes int)
}

type tap struct {
	core.Machine
	Observer
	setBytes map[genesis.Node]int // by open link: sent since the last Beat

	itemProofs, olderItemProofs map[mark]bool
}

// A mark is the start of a proof. Proofs look random, so it identifies one.
type mark [8]byte

func markOf(p proof.Proof) (m mark) {
	copy(m[:], p)
	return m
}

// New returns a machine that acts as m does.
func New(m core.Machine, o Observer) core.Machine {
	return &tap{Machine: m, Observer: o, setBytes: map[genesis.Node]int{}, itemProofs: map[mark]bool{}}
}

func (t *tap) Step(now core.Now, event core.Event) []core.Effect {
	switch e := event.(type) {
	case core.Connected:
		t.setBytes[e.Peer] = 0
		t.LinkUp(e.Peer)
	case core.Disconnected:
		t.closed(e.Peer)
	case core.Submitted:
		if len(t.itemProofs) == itemProofsKept {
			t.itemProofs, t.olderItemProofs = map[mark]bool{}, t.itemProofs
		}
		t.itemProofs[markOf(e.Proof)] = true
	}
	effects := t.Machine.Step(now, event)
	for _, effect := range effects {
		switch e := effect.(type) {
		case core.Hangup:
			t.closed(e.Peer)
		case core.Send:
			t.sent(e.Peer, e.Message)
		}
	}
	return effects
}

func (t *tap) closed(peer genesis.Node) {
	if _, open := t.setBytes[peer]; open {
		delete(t.setBytes, peer)
		t.LinkDown(peer)
	}
}

func (t *tap) sent(peer genesis.Node, message wire.Message) {
	if _, open := t.setBytes[peer]; !open {
		return
	}
	switch m := message.(type) {
	case *wire.Beat:
		t.setBytes[peer] = 0
	case *wire.Proof:
		t.ProofSent(peer, t.itemProofs[markOf(m.Proof)] || t.olderItemProofs[markOf(m.Proof)])
	default:
		t.setBytes[peer] += wire.Split(m).Set
		t.SetSent(t.setBytes[peer])
	}
}
