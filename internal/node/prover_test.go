package node

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

type answering struct {
	proof.System
	err error
}

func (a *answering) VerifyItem(item.ID, proof.Proof) error { return a.err }

type tally struct {
	prometheus.Counter
	n int
}

func (t *tally) Inc() { t.n++ }

func TestAnInvalidProofIsNoFailureOfTheProver(t *testing.T) {
	var log strings.Builder
	system, failures, died := new(answering), new(tally), errors.New("died")
	prover := watchedProver{System: system, log: slog.New(slog.NewTextHandler(&log, nil)), failures: failures}
	for _, system.err = range []error{proof.ErrInvalid, nil, died, died, proof.ErrInvalid} {
		if err := prover.VerifyItem(item.ID{}, nil); err != system.err {
			t.Errorf("%v became %v", system.err, err)
		}
	}
	if failures.n != 2 || strings.Count(log.String(), "level=ERROR") != 1 || !strings.Contains(log.String(), "works again") {
		t.Errorf("%d failures, and the log is:\n%s", failures.n, &log)
	}
}
