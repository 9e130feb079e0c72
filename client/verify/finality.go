package verify

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// Finality is what a commit that a light client believes has shown.
type Finality struct {
	// Final means that a quorum signed, of the builders that a checkpoint names, or that those have named since.
	Final bool
	// Caveat says why a commit falls short of that.
	Caveat string
}

// judge is the chain.Verifier for one file. It notes what the commit has shown.
type judge struct {
	chain.Verifier
	of *Verifier
	Finality
}

func (v *Verifier) newJudge() *judge { return &judge{Verifier: v.commits.Under(v.trust.Roster), of: v} }

func (j *judge) Verify(head chain.Head, commit []byte) error {
	if err := j.Verifier.Verify(head, commit); err != nil {
		return markUnknown(err)
	}
	trust := j.of.trust
	err := trust.Check(head, now())
	// A batch that was replaced has a commit too, so whoever can be asked for the hashes is asked.
	if below := err == nil && head.Height < trust.Height; (below || errors.Is(err, ErrFormerBuilders)) && j.of.heads != nil {
		if traced := trust.Trace(head, j.of.heads); errors.Is(traced, chain.ErrUntraced) {
			err = errors.Join(err, traced)
		} else {
			err = traced
		}
	}
	// A wallet may lack the heads in between, by whose hashes it would go back to an old one.
	vouched := errors.Is(err, ErrFormerBuilders) && j.of.commits.Vouched(commit, trust)
	if vouched {
		err = trust.Expired(now())
	}
	switch {
	case err != nil && !errors.Is(err, ErrOldRoster): // a wallet can skip amendments, since the builders that it knows have signed
		return markUnknown(err)
	case !j.of.anchored:
		j.Caveat = "without a checkpoint, nothing shows that they were still the builders when they signed"
	case vouched:
		j.Caveat = "the builders have changed since, though over a third of the present ones are among those who signed"
	default:
		j.Final = true
	}
	return nil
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
