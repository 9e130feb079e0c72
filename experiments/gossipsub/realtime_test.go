//go:build realtime

package main

import (
	"testing"

	"github.com/tidewater-chain/tidewater/proof"
)

func TestEveryContestantCarriesItemsOnRealProcesses(t *testing.T) {
	const rate = 20
	for _, contestant := range []string{tidewater, withProofs, bodiesOnly} {
		t.Run(contestant, func(t *testing.T) {
			t.Parallel()
			r, err := new(race).step(t.Context(), heat{tiny, stock, contestant, rate})
			if err != nil {
				t.Fatal(err)
			}
			if r.WaitP50Ms <= 0 || r.RelayCores == 0 {
				t.Errorf("most items did not arrive, or nothing was measured: %+v", r)
			}
			if oneProof := float64(proof.Size); (r.RelayIn < oneProof) != (contestant == bodiesOnly) {
				t.Errorf("a relay took in %.0f bytes a second", r.RelayIn)
			}
		})
	}
}
