// Package verify checks what builders serve, offline.
//
// The genesis file is enough to check a proof. It is not enough to show that a batch is final, with or without the
// roster's history: builders who have left can sign anything, and leave their own leaving out of the history.
// That takes a [Checkpoint] from a node that the user trusts.
//
// It is apart from package client because checking a commit links CometBFT,
// which a wallet that trusts its relay can do without.
package verify

import (
	"errors"
	"fmt"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

var (
	// ErrNoCommit means that a batch claims a height on the chain, and has nothing to show for it.
	ErrNoCommit = errors.New("the batch claims a height, but has no commit")
	// ErrNoChain means that a file claims to be final on a network where nothing is.
	ErrNoChain = errors.New("this network has no chain, so nothing on it is final")
	// ErrUnknown means that a file may be true or false, for all that the verifier knows. One of the errors below says why.
	ErrUnknown = errors.New("not shown to be final")
	// ErrOldRoster means that the builders may have changed after the history that the verifier was given.
	ErrOldRoster = chain.ErrOldRoster
	// ErrExpired means that the verifier needs a newer checkpoint.
	ErrExpired = chain.ErrExpired
	// ErrFormerBuilders means that too few of those who signed are builders any more.
	ErrFormerBuilders = chain.ErrFormerBuilders
)

// A Checkpoint is one node's word on the chain. Its text is in that node's status, and UnmarshalText reads it.
type Checkpoint = chain.Checkpoint

// A Verifier checks the files of one network. It is safe for concurrent use.
type Verifier struct {
	network item.Network
	prover  proof.System
	commits *comet.Verifier // nil if there is no chain
	trust   chain.Trust
	// anchored says that the trust began at a checkpoint, and not at genesis.
	anchored bool
}

// New returns a network's verifier, which knows only of genesis.
func New(g *genesis.Genesis) (*Verifier, error) {
	prover, err := proof.NewStandIn(g)
	if err != nil {
		return nil, err
	}
	v := &Verifier{network: g.Network(), prover: prover.Unmetered(), trust: chain.TrustIn(roster.New(g))}
	if g.BlockInterval() > 0 {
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
	if v.commits == nil {
		return nil, ErrNoChain
	}
	next := *v
	next.anchored = v.anchored || c != Checkpoint{}
	if next.trust, err = v.trust.CatchUp(c, v.commits, now(), history); err != nil {
		return nil, markUnknown(err)
	}
	return &next, nil
}

// A Batch has been checked: one proof covers its items, and none is repeated, or expired at its time.
type Batch struct {
	*batch.Batch
	// Finality is that of its height, its builder, its list of items and their order. With no commit it is zero, and anybody could have changed those.
	Finality
}

// Batch checks a batch's file, and keeps it. On a network with a chain, only a batch that a
// builder sealed for its owner, which has height 0, may come without a commit.
// With ErrUnknown it still returns the batch, whose proof has been checked.
func (v *Verifier) Batch(file []byte) (Batch, error) {
	certificate, bare, err := batch.CutCertificate(file)
	if err != nil {
		return Batch{}, err
	}
	if certificate == nil {
		return v.uncertified(bare)
	}
	if v.commits == nil {
		return Batch{}, ErrNoChain
	}
	j := v.newJudge()
	head, doubt := chain.OpenCertificate(certificate, j)
	if doubt != nil && !errors.Is(doubt, ErrUnknown) {
		return Batch{}, doubt
	}
	b, err := head.Open(bare, v.network, v.prover, nil)
	if err != nil {
		return Batch{}, err
	}
	return Batch{b, j.Finality}, doubt
}

func (v *Verifier) uncertified(file []byte) (Batch, error) {
	b, _, err := batch.Open(file, v.network, v.prover, nil)
	if err == nil && v.commits != nil && b.Height != 0 {
		return Batch{}, ErrNoCommit
	}
	return Batch{Batch: b}, err
}

// An Inclusion has been checked: a quorum of the builders signed a batch with this item.
type Inclusion struct {
	ID     item.ID
	Height uint64
	Time   item.Time // the batch's
	Finality
}

// Inclusion checks evidence that an item was included. The caller must see that ID is the item that it asked about.
func (v *Verifier) Inclusion(file []byte) (Inclusion, error) {
	if v.commits == nil {
		return Inclusion{}, ErrNoChain
	}
	j := v.newJudge()
	id, head, err := chain.OpenEvidence(file, j)
	if err != nil {
		return Inclusion{}, err
	}
	return Inclusion{id, head.Height, head.Time, j.Finality}, nil
}

// Coverage checks a builder's evidence of coverage, and returns the one or more items that its proof covers.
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
