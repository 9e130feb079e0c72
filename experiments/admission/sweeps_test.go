//go:build sweeps

package main

import (
	"testing"
)

func TestCreditKeepsPromiseFive(t *testing.T) {
	for _, name := range []string{
		"rated", "moved to 1/2", "x1.3", "x3", "x10", "jump", "spike", "hot spot", "waves 4 x1.25, x3", "waves 4 x1.1, x3", "waves 5 x1, x10", "waves 5 x1, x3",
		"x3, half killed", "x3, half paused", "x3, half disk-full", "x3, half delayed", "third killed", "half cut off 15 s",
		"steady liars", "pulsed liars", "x3, steady liars", "x3, pulsed liars", "x3, dear liars", "x3, tenth floods", "x3, tenth squats",
	} {
		s := run(find("64", name), designs["credit"], 1).score()
		if s.most > 1.25 || s.least < 0.9 || s.refused > 0.001 || s.overRating > 0 || s.wronged > 0 {
			t.Errorf("%s: %v", name, s)
		}
	}
}
