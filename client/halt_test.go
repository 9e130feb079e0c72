package client

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
)

var (
	stands = &Halt{ForMs: 12_000, WaitsFor: "builders"}
	cut    = &Halt{ForMs: 12_000, WaitsFor: "contact"}
)

func TestAWalletLeavesAnUnconfirmedRelayUnlessTheChainStandsEverywhere(t *testing.T) {
	waiting, safe := Story{State: StateCovered, Halt: stands}, Story{State: StateCovered, Replicated: true}
	halted := *unsure
	halted.Halt = stands
	for name, test := range map[string]struct {
		then      []any
		copies    int
		undecided bool
	}{
		"to the end of its life":      {[]any{waiting}, 0, true},
		"until the halt ends":         {append(slices.Repeat([]any{waiting}, 6), safe), 0, false},
		"the relay is cut off":        {[]any{Story{State: StateCovered, Halt: cut}}, 1, false},
		"the relay dies":              {[]any{waiting, errDown}, 1, false},
		"the relay has lost the item": {[]any{Story{State: StateLost, Halt: stands}}, 1, false},
		"the chain goes on":           {[]any{waiting, covered}, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first, second := says(append([]any{&halted}, test.then...)...), says(safe)
				w, s := walletOf(t, first, second)
				var told *Halt
				w.OnFailure = func(err error) {
					if told == nil {
						told = AsProblem(err).Halt
					}
				}
				_, err := w.Submit(t.Context(), s)
				if len(first.posts) != 1 || len(second.posts) != test.copies || errors.Is(err, ErrUndecided) != test.undecided {
					t.Errorf("it made %d and %d uploads, and returned %v", len(first.posts), len(second.posts), err)
				}
				if !told.Everywhere() || test.undecided && !AsProblem(err).Halt.Everywhere() {
					t.Errorf("it told its user of %v, and returned %v", told, err)
				}
			})
		})
	}
}

func TestWaitingSendsNoSecondCopyWhileTheChainStandsEverywhere(t *testing.T) {
	for halt, copies := range map[*Halt]int{stands: 0, cut: 1} {
		synctest.Test(t, func(t *testing.T) {
			first, second := says(slices.Concat([]any{covered}, slices.Repeat([]any{Story{State: StateCovered, Halt: halt}}, 56), []any{included})...), says(included)
			w, s := walletOf(t, first, second)
			receipt, _ := w.Submit(t.Context(), s)
			told := false
			if _, err := w.Wait(t.Context(), receipt, func(s Story) { told = told || s.Halt != nil }); err != nil || len(second.posts) != copies || !told {
				t.Errorf("waiting for %s, it sent %d copies, and returned %v; it told of the halt: %v", halt.WaitsFor, len(second.posts), err, told)
			}
		})
	}
}
