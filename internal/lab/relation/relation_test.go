package relation

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/proof"
)

var network = fixture.NewNetwork(4, "free")

func failures(system proof.System) (failed []string) {
	for o := range fixture.Must(Check(system, network.Genesis, [2]genesis.Key{fixture.Key(3), fixture.Key(1)})) {
		if o.Err != nil {
			failed = append(failed, o.Case+": "+o.Err.Error())
		}
	}
	return failed
}

func TestTheStandInPasses(t *testing.T) {
	if failed := failures(network.Prover); failed != nil {
		t.Error(strings.Join(failed, "\n"))
	}
}

// flawed does something else where the stand-in gives one verdict on a fold.
type flawed struct {
	proof.System
	verdict, instead error
}

func (s flawed) Fold(f proof.Fold) (proof.Proof, error) {
	p, err := s.System.Fold(f)
	if errors.Is(err, s.verdict) {
		return make(proof.Proof, proof.Size), s.instead
	}
	return p, err
}

func TestAProverThatOverlooksAnyRuleFails(t *testing.T) {
	for _, verdict := range []error{proof.ErrInvalid, proof.ErrUnproven, proof.ErrNotOrigin, proof.ErrCeiling, proof.ErrHorizon} {
		for _, instead := range []error{nil, errors.New("out of memory")} {
			if failures(flawed{network.Prover, verdict, instead}) == nil {
				t.Errorf("a prover passed that answers %v in place of %q", instead, verdict)
			}
		}
	}
	if failures(flawed{network.Prover, nil, nil}) == nil {
		t.Error("a prover passed whose proofs don't verify")
	}
}
