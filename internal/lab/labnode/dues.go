package labnode

import (
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// proofsKept is how many proofs dues remembers at least: ten seconds' worth at a builder.
const proofsKept = 4096

// dues prices what a node is seen to do with proofs, whichever prover it does that with: each
// operation of its tasks, a fold for each other proof that it sends, and a check for each
// other that it received and then used. Hashes are left to the prover's own count.
type dues struct {
	profile proof.Profile

	mu            sync.Mutex
	owed, settled time.Duration
	recent, older map[mark]standing
}

// A mark is the start of a proof. Proofs look random, so it identifies one.
type mark [8]byte

// standing is what a node has had to do with a proof.
type standing uint8

const (
	unseen standing = iota
	received
	priced
)

// raise gives a proof at least some standing, and returns the one that it had.
func (d *dues) raise(p proof.Proof, to standing) standing {
	var m mark
	copy(m[:], p)
	d.mu.Lock()
	defer d.mu.Unlock()
	was := max(d.recent[m], d.older[m])
	if d.recent == nil || len(d.recent) == proofsKept {
		d.recent, d.older = map[mark]standing{}, d.recent
	}
	d.recent[m] = max(was, to)
	return was
}

func (d *dues) owe(price time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.owed += price
}

// used notes a proof that the node folded, or showed for an item's coverage.
func (d *dues) used(p proof.Proof) {
	if d.raise(p, priced) == received {
		d.owe(d.profile.Check)
	}
}

// sent notes a message that left on a link.
func (d *dues) sent(message wire.Message) {
	m, isProof := message.(*wire.Proof)
	if !isProof {
		return
	}
	switch d.raise(m.Proof, priced) {
	case unseen:
		d.owe(d.profile.FoldCost(1, 0))
	case received:
		d.owe(d.profile.Check)
	}
}

// step notes the proof that an event brings, and puts the tasks among its effects on account.
func (d *dues) step(event core.Event, effects []core.Effect) {
	switch e := event.(type) {
	case core.Received:
		if m, isProof := e.Message.(*wire.Proof); isProof {
			d.raise(m.Proof, received)
		}
	case bequest.Received:
		d.raise(e.Proof, received)
	}
	for i, effect := range effects {
		if task, ok := effect.(core.Task); ok {
			run := task.Run
			task.Run = func(p proof.System) core.Event { return run(onAccount{p, d}) }
			effects[i] = task
		}
	}
}

// take returns the whole milliseconds that were owed when it was last called. A
// prover in another process may not yet have reported the time that the rest took.
func (d *dues) take() (ms int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ms = d.settled.Milliseconds()
	d.settled, d.owed = d.settled%time.Millisecond+d.owed, 0
	return ms
}

// onAccount is a prover whose successes are owed for.
type onAccount struct {
	proof.System
	*dues
}

func (a onAccount) VerifyItem(id item.ID, p proof.Proof) error {
	return a.VerifyBundle([]item.ID{id}, p)
}

func (a onAccount) VerifyBundle(ids []item.ID, p proof.Proof) error {
	err := proof.VerifyItems(a.System, ids, p)
	if err == nil {
		a.owe(a.profile.Check)
	}
	return err
}

func (a onAccount) Verify(s set.Statement, p proof.Proof) error {
	err := a.System.Verify(s, p)
	if err == nil {
		a.raise(p, priced)
		a.owe(a.profile.Check)
	}
	return err
}

func (a onAccount) Bundle(parts []proof.Part) (proof.Part, error) {
	bundle, err := a.System.Bundle(parts)
	if err == nil {
		a.owe(a.profile.FoldCost(len(parts), 0))
	}
	return bundle, err
}

func (a onAccount) Fold(f proof.Fold) (proof.Proof, error) {
	p, err := a.System.Fold(f)
	if err != nil {
		return p, err
	}
	inputs := len(f.Inputs)
	if f.Own != nil {
		inputs += len(f.Own.Parts)
	}
	for _, in := range f.Inputs {
		a.used(in.Proof)
	}
	a.raise(p, priced)
	a.owe(a.profile.FoldCost(inputs, 0))
	return p, nil
}
