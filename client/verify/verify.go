// Package verify checks what builders serve, offline.
//
// The genesis file is enough to check a proof. It is not enough to show that a batch is final, with or without the
// roster's history: builders who have left can sign anything, and leave their own leaving out of the history.
// That takes a [Checkpoint] from a node that the user trusts, and the attestation that client.Node.FinalBatch and
// client.Node.Inclusion ask for, or else [Verifier.Tracing]. Without those a file fails with [ErrUnknown], unless the verifier is [Verifier.SignedOnly].
//
// Whoever serves a file chooses its kind. So each method answers one question, and fails for a file that answers a lesser one.
//
// It is apart from package client because checking a commit links CometBFT,
// which a wallet that trusts its relay can do without.
package verify

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var (
	// ErrNoCommit means that a batch claims a height on the chain, and has nothing to show for it.
	ErrNoCommit = errors.New("the batch claims a height, but has no commit")
	// ErrUncommitted comes with ErrUnknown for a file that is only proven, where inclusion was asked about.
	ErrUncommitted = errors.New("it has no commit")
	// ErrNoChain means that a file claims to be final, or was expected to be, on a network where nothing is.
	ErrNoChain = errors.New("this network has no chain, so nothing on it is final")
	// ErrUnknown means that a file may be true or false, for all that the verifier knows. One of the errors below says why.
	ErrUnknown = errors.New("not shown to be final")
	// ErrOnlySigned means that a quorum signed a batch, and that nothing shows that it was not replaced. [Finality.Caveat] says what is missing.
	ErrOnlySigned = errors.New("a quorum signed it")
	// ErrOldRoster means that the builders may have changed after the history that the verifier was given.
	ErrOldRoster = chain.ErrOldRoster
	// ErrExpired means that the verifier needs a newer checkpoint.
	ErrExpired = chain.ErrExpired
	// ErrFormerBuilders means that too few of those who signed are builders any more. See [Verifier.Tracing].
	ErrFormerBuilders = chain.ErrFormerBuilders
)

// ErrProver means that the prover gave no verdict, so the file may be true or false.
var ErrProver = errors.New("the prover failed")

// fallible tells a prover's failures from its verdicts.
type fallible struct{ proof.System }

func (f fallible) Verify(s set.Statement, p proof.Proof) error {
	err := f.System.Verify(s, p)
	if proof.Failed(err) {
		return fmt.Errorf("%w: %w", ErrProver, err)
	}
	return err
}

// A Checkpoint is one node's word on the chain. Its text is in that node's status, and UnmarshalText reads it.
type Checkpoint = chain.Checkpoint

// A Verifier checks the files of one network. It is safe for concurrent use.
type Verifier struct {
	network item.Network
	prover  proof.System
	chain   bool
	commits *comet.Verifier // nil if there is no chain, or it has another engine
	trust   chain.Trust
	// anchored says that the trust began at a checkpoint, and not at genesis.
	anchored bool
	anchor   chain.Trust       // in the highest checkpoint, and in no head above it
	heads    chain.TrailSource // or nil

	signedOnly bool
}

// New returns the verifier of a network that has the stand-in prover. It knows only of genesis.
func New(g *genesis.Genesis) (*Verifier, error) {
	prover, err := proof.NewStandIn(g)
	if err != nil {
		return nil, err
	}
	return NewWith(prover.Unmetered(), g)
}

// NewWith is [New] with the network's own prover, of which it calls only Verify. Package client/socket has one in another process.
//
// If genesis names an engine, the verifier can't read its commits, and goes by the builders' attestation alone. That
// needs no checkpoint, since such a network's builders never change.
func NewWith(prover proof.System, g *genesis.Genesis) (_ *Verifier, err error) {
	v := &Verifier{network: g.Network(), prover: fallible{prover}, chain: g.BlockInterval() > 0, trust: chain.TrustIn(roster.New(g))}
	if v.chain && g.Engine == "" {
		if v.commits, err = comet.NewVerifier(g); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// Trusting returns a verifier that takes a checkpoint's word, and has checked the roster's history up to it and beyond.
// The checkpoint may be the zero value. The history is any node's, as client.Node.History returns it page by page.
//
// The best checkpoint is one that was taken after the files were: no builder that has left can have had a hand in them then.
func (v *Verifier) Trusting(c Checkpoint, history func(after uint32) ([][]byte, error)) (_ *Verifier, err error) {
	if !v.chain {
		return nil, ErrNoChain
	}
	if v.commits == nil {
		return nil, errors.New("this network has an engine of its own, so its builders never change, and it needs no checkpoint or history")
	}
	next := *v
	next.anchored = v.anchored || c != Checkpoint{}
	if next.trust, err = v.trust.CatchUp(c, v.commits, now(), history); err != nil {
		return nil, markUnknown(err)
	}
	if c.Height > v.anchor.Height {
		next.anchor = chain.Trust{Checkpoint: c, Roster: next.trust.Roster}
	}
	return &next, nil
}

// Tracing returns a verifier that judges an older file by the heads from it up to the checkpoint, or to the next change to the roster.
// Those tell the chain's batch from one that was replaced, or that former builders forged, with no attestation. They may be any builder's, as client.Node.Heads returns them.
func (v *Verifier) Tracing(heads func(from uint64, most int) ([]byte, error)) *Verifier {
	next := *v
	next.heads = heads
	return &next
}

// SignedOnly returns a verifier that asks only whether a quorum signed a batch, which may have been replaced since. Use it where the files' source is trusted.
func (v *Verifier) SignedOnly() *Verifier {
	next := *v
	next.signedOnly = true
	return &next
}

// A Batch has been checked: one proof covers its items, none is repeated or expired at its time, and a quorum signed it.
type Batch struct {
	*batch.Batch
	// Finality is that of its height, its builder, its list of items and their order.
	Finality
}

// Batch checks the file of a batch on the chain, and keeps it. It succeeds only if the batch is shown to be final.
// The caller must see that Height is the one that it asked for.
// With ErrUnknown it still returns the batch, whose proof has been checked.
func (v *Verifier) Batch(file []byte) (Batch, error) {
	if !v.chain {
		return Batch{}, ErrNoChain
	}
	j, file, err := v.newJudge(file)
	if err != nil {
		return Batch{}, err
	}
	certificate, bare, err := batch.CutCertificate(file)
	if err != nil {
		return Batch{}, err
	}
	if certificate == nil {
		b, err := v.Sealed(bare)
		if err != nil {
			return Batch{}, err
		}
		return Batch{Batch: b}, fmt.Errorf("%w: %w", ErrUnknown, ErrUncommitted)
	}
	head, doubt := chain.OpenCertificate(certificate, j)
	if doubt != nil && !errors.Is(doubt, ErrUnknown) {
		return Batch{}, doubt
	}
	b, err := head.Open(bare, v.network, v.prover, nil)
	if err != nil {
		return Batch{}, err
	}
	return Batch{b, j.Finality}, cmp.Or(doubt, j.shortfall())
}

// Sealed checks only the proof of a batch that is on no chain: one that a builder sealed for its owner, or any on a network
// that has none. Whoever served the file could have changed its height, its builder and its order, and taken items out.
func (v *Verifier) Sealed(file []byte) (*batch.Batch, error) {
	certificate, bare, err := batch.CutCertificate(file)
	if err != nil {
		return nil, err
	}
	if certificate != nil {
		return nil, errors.New("it has a commit, so check it as a batch on the chain")
	}
	b, _, err := batch.Open(bare, v.network, v.prover, nil)
	if err == nil && v.chain && b.Height != 0 {
		return nil, ErrNoCommit
	}
	return b, err
}

// An Inclusion has been checked: a quorum of the builders signed a batch with this item.
type Inclusion struct {
	ID     item.ID
	Height uint64
	Time   item.Time // the batch's
	Finality
}

// Inclusion checks evidence that an item is in a final batch. With ErrOnlySigned it still returns what was signed.
func (v *Verifier) Inclusion(file []byte, of item.ID) (Inclusion, error) {
	if !v.chain {
		return Inclusion{}, ErrNoChain
	}
	j, file, err := v.newJudge(file)
	if err != nil {
		return Inclusion{}, err
	}
	id, head, err := chain.OpenEvidence(file, j)
	if err != nil {
		return Inclusion{}, err
	}
	if id != of {
		return Inclusion{}, fmt.Errorf("it is evidence for item %v, and not %v", id, of)
	}
	return Inclusion{id, head.Height, head.Date(), j.Finality}, j.shortfall()
}

// Coverage checks a builder's evidence of coverage, and returns the one or more items that its proof covers. They may never be included.
func (v *Verifier) Coverage(file []byte) ([]item.ID, error) {
	var c batch.Coverage
	if err := c.UnmarshalBinary(file); err != nil {
		return nil, err
	}
	var covered []item.ID
	for _, body := range c.Segment.Items() {
		if body.Expiry() > c.Cutoff {
			covered = append(covered, body.ID())
		}
	}
	if len(covered) == 0 {
		return nil, fmt.Errorf("every item of segment %v had expired by the proof's cutoff", c.Segment.Name())
	}
	// They are in one segment, so the opening for one is the opening for all.
	if err := c.Verify(covered[0], v.prover); err != nil {
		return nil, err
	}
	return covered, nil
}
