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

func TestEveryContestantCarriesBundlesOnRealProcesses(t *testing.T) {
	const rate = 400
	bundled, whole := tiny, stock
	bundled.Bundle, bundled.RoundTrip, whole.Whole = 10, 0, true
	for name, h := range map[string]heat{
		"Tidewater":               {bundled, stock, tidewater, rate},
		"GossipSub, with proofs":  {bundled, stock, withProofs, rate},
		"GossipSub, item by item": {bundled, stock, bodiesOnly, rate},
		"GossipSub, whole":        {bundled, whole, bodiesOnly, rate},
		"CometBFT, item by item":  {bundled, stock, comet, rate},
		"CometBFT, whole":         {bundled, whole, comet, rate},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, err := new(race).step(t.Context(), h)
			if err != nil {
				t.Fatal(err)
			}
			if !r.Held || r.Sent < rate || r.PerCore == 0 || r.RelayIn == 0 {
				t.Errorf("the rate was not held, or nothing was measured: %+v", r)
			}
		})
	}
}
