//go:build sweeps

package hostile_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/hostile"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func TestEachAttackOfABuilderIsFelt(t *testing.T) {
	for _, kind := range scenario.BuilderKinds {
		for _, attack := range hostile.BuilderAttacks(kind) {
			t.Run(string(kind)+"/"+attack, func(t *testing.T) {
				t.Parallel()
				s := stand(t, kind, attack, "2s")
				seen := slices.Sorted(maps.Keys(s.seen))
				if len(tells[attack]) == 0 || slices.ContainsFunc(tells[attack], func(tell string) bool { return !s.saw(tell) }) {
					t.Errorf("honest nodes saw only %q, want %q", seen, tells[attack])
				}
				if s.saw("blamed the honest") || s.saw("guilty") && slices.Contains(unprovableKinds, kind) {
					t.Errorf("somebody was convicted who should not be: %q", seen)
				}
			})
		}
	}
}

// Whether the promises hold under them is for scenarios/regressions to say.
func TestEachColludingAttackIsFelt(t *testing.T) {
	for _, kind := range scenario.ColludingKinds {
		for _, attack := range hostile.Attacks(kind) {
			t.Run(string(kind)+"/"+attack, func(t *testing.T) {
				t.Parallel()
				l := watch(t, fmt.Appendf(nil, plot, kind, attack))
				for _, wrong := range l.wronged {
					t.Error(wrong)
				}
				for relay, seen := range l.seen {
					if len(signs[attack]) == 0 || slices.ContainsFunc(signs[attack], func(sign string) bool { return !seen[sign] }) {
						t.Errorf("relay %d showed only %v, want %q", relay, slices.Sorted(maps.Keys(seen)), signs[attack])
					}
					if kind == scenario.Censor && seen["victim offered"] {
						t.Errorf("relay %d passed on one of %v", relay, l.victims)
					}
				}
			})
		}
	}
}
