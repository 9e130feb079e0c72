package verify

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// Finality is what a commit that a light client believes has shown.
type Finality struct {
	// Final means that hashes lead to the batch from a checkpoint that is not an operator's renewal, or that a quorum of the builders which the checkpoint names, or of
	// their successors, attest that it is witnessed. A commit is not enough: a batch that was replaced has one too.
	Final bool
	// Caveat says why a commit falls short of that.
	Caveat string
}

// judge is the chain.Verifier for one file. It notes what the commit has shown.
type judge struct {
	chain.Verifier
	of          *Verifier
	attestation *chain.Attestation // or nil
	Finality
}

// newJudge takes a file's attestation, and returns the rest.
func (v *Verifier) newJudge(file []byte) (_ *judge, rest []byte, _ error) {
	j := &judge{of: v}
	if v.commits != nil {
		j.Verifier = v.commits.Under(v.trust.Roster)
	}
	encoded, rest, err := batch.CutAttestation(file)
	if encoded != nil {
		j.attestation = new(chain.Attestation)
		*j.attestation, err = chain.ParseAttestation(encoded)
	}
	return j, rest, err
}

func (j *judge) Verify(head chain.Head, commit []byte) error {
	if j.Verifier == nil {
		return j.verifyAttested(head)
	}
	if err := j.Verifier.Verify(head, commit); err != nil {
		return markUnknown(err)
	}
	trust, unattested := j.of.trust, errNoAttestation
	if j.attestation != nil {
		if err := j.attestation.Check(head); err != nil {
			return err
		}
		unattested = trust.CheckAttestation(*j.attestation, j.of.network)
	}
	err := trust.Check(head, now())
	linked := j.of.names(head)
	if below := err == nil && head.Height < trust.Height; (below || errors.Is(err, ErrFormerBuilders)) && j.of.heads != nil {
		var traced error
		if linked, traced = j.of.trace(head); errors.Is(traced, chain.ErrUntraced) {
			err = errors.Join(err, traced)
		} else {
			err = traced
		}
	}
	// A wallet may lack the heads in between, by whose hashes it would go back to an old one.
	vouched := errors.Is(err, ErrFormerBuilders) && (unattested == nil || j.of.commits.Vouched(commit, trust))
	if vouched {
		err = trust.Expired(now())
	}
	switch {
	case err != nil && !errors.Is(err, ErrOldRoster): // a wallet can skip amendments, since the builders that it knows have signed
		return markUnknown(err)
	case !j.of.anchored:
		j.Caveat = "without a checkpoint, nothing shows that they were still the builders when they signed"
	case linked && !renewed(j.of.anchor.Checkpoint), unattested == nil && trust.Expired(now()) == nil:
		j.Final = true
	case linked:
		j.Caveat = fmt.Sprintf("the checkpoint is from --renew, so its own batch may yet be replaced, and %v", cmp.Or(unattested, trust.Expired(now())))
	case vouched:
		j.Caveat = "the builders have changed since, though over a third of the present ones are among those who signed"
	default:
		j.Caveat = fmt.Sprintf("a batch that was replaced has such signatures too, and %v", cmp.Or(unattested, trust.Expired(now())))
	}
	return nil
}

// renewed reports whether a checkpoint has an operator's word in it. A node's own is of a witnessed batch, and that need not be.
func renewed(c Checkpoint) bool { return c.AsOf != c.Time || len(c.Starts()) > 0 }

// shortfall fails unless the commit has shown all that the verifier asks.
func (j *judge) shortfall() error {
	if j.Final || j.of.signedOnly {
		return nil
	}
	return fmt.Errorf("%w: %w, but %s", ErrUnknown, ErrOnlySigned, j.Caveat)
}

// verifyAttested is for a commit that only another program's engine can read.
func (j *judge) verifyAttested(head chain.Head) error {
	if j.attestation == nil {
		return fmt.Errorf(`%w: its commit is another engine's, and %w; fetch it with the header "Prefer: attestation"`, ErrUnknown, errNoAttestation)
	}
	err := cmp.Or(j.attestation.Check(head), j.of.trust.CheckAttestation(*j.attestation, j.of.network))
	j.Final = err == nil
	return err
}

var errNoAttestation = errors.New("the file has no attestation that the batch is witnessed")

// names reports whether the checkpoint has a head's hash, as its own or as an amendment's.
func (v *Verifier) names(head chain.Head) bool {
	none := func(uint64, int) ([]byte, error) { return nil, chain.ErrUntraced }
	return head.Height <= v.anchor.Height && v.anchor.Trace(head, none) == nil
}

// trace follows hashes down to a head. Only those from the checkpoint link it, since the history's later heads may be of a replaced branch.
func (v *Verifier) trace(head chain.Head) (linked bool, err error) {
	if head.Height > v.anchor.Height {
		return false, v.trust.Trace(head, v.heads)
	}
	err = v.anchor.Trace(head, v.heads)
	return err == nil, err
}

func markUnknown(err error) error {
	for _, open := range []error{ErrOldRoster, ErrExpired, ErrFormerBuilders, chain.ErrEarly, chain.ErrUntraced} {
		if errors.Is(err, open) {
			return fmt.Errorf("%w: %w", ErrUnknown, err)
		}
	}
	return err
}

func now() item.Time { return item.TimeOf(time.Now()) }
