// Package verify checks what builders serve, offline, with nothing but the genesis file
// and, once the builders have changed, the amendments to the roster.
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
	// ErrOldRoster means that a commit may be that of builders who came later than the verifier knows: see [Verifier.Amended].
	ErrOldRoster = chain.ErrOldRoster
)

// A Verifier checks the files of one network. It is safe for concurrent use.
type Verifier struct {
	network item.Network
	prover  proof.System
	roster  *roster.Roster
	commits chain.Verifier // nil if there is no chain
}

// New returns a network's verifier.
func New(g *genesis.Genesis) (*Verifier, error) {
	prover, err := proof.NewStandIn(g)
	if err != nil {
		return nil, err
	}
	v := &Verifier{network: g.Network(), prover: prover.Unmetered(), roster: roster.New(g)}
	if g.BlockInterval() > 0 {
		if v.commits, err = comet.NewVerifier(g); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// Amended checks the next amendments to the roster, as client.Node.Amendments returns
// them, and returns a verifier that knows which builders were to sign each batch up to then.
func (v *Verifier) Amended(certificates [][]byte) (_ *Verifier, err error) {
	next := *v
	for _, certificate := range certificates {
		if v.commits == nil {
			return nil, ErrNoChain
		}
		if next.roster, err = chain.OpenAmendment(next.roster, certificate, v.commits); err != nil {
			return nil, err
		}
		next.commits = v.commits.Under(next.roster)
	}
	return &next, nil
}

// A Batch has been checked: one proof covers its items, and none is repeated, or expired at its time.
type Batch struct {
	*batch.Batch
	// Final means that a quorum of the builders signed its height, its builder and
	// its list of items as well. If not, anybody could have changed those.
	Final bool
}

// Batch checks a batch's file, and keeps it. On a network with a chain, only a batch that a
// builder sealed for its owner, which has height 0, may come without a commit.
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
	head, err := chain.OpenCertificate(certificate, v.commits)
	if err != nil {
		return Batch{}, err
	}
	b, err := head.Open(bare, v.network, v.prover, nil)
	return Batch{b, err == nil}, err
}

func (v *Verifier) uncertified(file []byte) (Batch, error) {
	b, _, err := batch.Open(file, v.network, v.prover, nil)
	if err == nil && v.commits != nil && b.Height != 0 {
		return Batch{}, ErrNoCommit
	}
	return Batch{Batch: b}, err
}

// An Inclusion has been checked: a quorum of the builders finalized a batch with this item.
type Inclusion struct {
	ID     item.ID
	Height uint64
	Time   item.Time // the batch's
}

// Inclusion checks evidence that an item was included. The caller must see that ID is the item that it asked about.
func (v *Verifier) Inclusion(file []byte) (Inclusion, error) {
	if v.commits == nil {
		return Inclusion{}, ErrNoChain
	}
	id, head, err := chain.OpenEvidence(file, v.commits)
	return Inclusion{ID: id, Height: head.Height, Time: head.Time}, err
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
