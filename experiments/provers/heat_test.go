//go:build sweeps

package main

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
)

// small has few feeds for its relays, so that an item must cross several folds.
var small = size{Relays: 48, Builders: 12, Load: 4 * time.Second, Lifetime: 9 * time.Second, Seed: 1}

func mustRun(t *testing.T, h heat) result {
	t.Helper()
	r, err := h.run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestEveryDesignIsSafeAndDeliversOnASlowProver(t *testing.T) {
	for name := range designs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := mustRun(t, heat{small, name, "rated*8", "healthy"})
			if r.Accepted < 700 || r.PairsNeverCovered > 0 {
				t.Errorf("%d items accepted, and %d pairs never covered", r.Accepted, r.PairsNeverCovered)
			}
			for _, v := range r.Violations {
				if v.Subject != audit.SixTicks {
					t.Error(v)
				}
			}
		})
	}
}

// On the slow one the medians tie, and it is the tail that the promise is about.
func TestLockstepWinsOnASlowProverAndLosesOnAFastOne(t *testing.T) {
	t.Parallel()
	for prover, wins := range map[string]bool{"rated": false, "rated*8": true} {
		mesh := mustRun(t, heat{small, "mesh", prover, "healthy"}).WaitTicks.P99
		lockstep := mustRun(t, heat{small, "lockstep", prover, "healthy"}).WaitTicks.P99
		if lockstep < mesh != wins {
			t.Errorf("%s: the 99th percentile of the wait is %.2f ticks in lockstep, and %.2f without", prover, lockstep, mesh)
		}
	}
}

func TestPassingOnFillsTheTicksThatALongFoldLeavesEmpty(t *testing.T) {
	t.Parallel()
	silent := mustRun(t, heat{small, "long-folds", "laptop", "healthy"})
	passing := mustRun(t, heat{small, "pass-on", "laptop", "healthy"})
	if passing.ProofsSent < silent.ProofsSent*5/4 || strings.Contains(passing.broken(), "4") {
		t.Errorf("%d proofs against %d; broken: %s", passing.ProofsSent, silent.ProofsSent, passing.broken())
	}
}
