// Package knownbug marks the tests of bugs that are still open. Such a test is run like any
// other, and must fail in the way that its mark says: if it passes, or fails in another way,
// so does CI. Each number is that of a line in the README's known issues.
package knownbug

import (
	"fmt"
	"slices"
)

// T is the part of testing.TB that Expect needs.
type T interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Expect stands for the one assertion of a Go test that an open bug breaks. The test's
// others fail as usual. The message says what went wrong, if broken.
func Expect(t T, number int, broken bool, format string, args ...any) {
	t.Helper()
	if !broken {
		t.Errorf("%v", gone(number))
		return
	}
	t.Logf("expected failure, bug %d: %s", number, fmt.Sprintf(format, args...))
}

// A Mark says which of the audit's violations an open bug causes in a scenario.
type Mark struct {
	Number     int      `toml:"number" json:"number"`
	Violations []string `toml:"violations" json:"violations"`
	// Most bounds how often some of those may come.
	Most map[string]int `toml:"most" json:"most,omitempty"`
}

// Judge returns nil only if a run had the mark's violations, and no others.
func (m Mark) Judge(violations []string) error {
	got, want := slices.Sorted(slices.Values(violations)), slices.Sorted(slices.Values(m.Violations))
	switch {
	case len(got) == 0:
		return gone(m.Number)
	case !slices.Equal(slices.Compact(got), slices.Compact(want)):
		return fmt.Errorf("the run failed with %q, but bug %d accounts for exactly %q", violations, m.Number, m.Violations)
	}
	return nil
}

func gone(number int) error {
	return fmt.Errorf("bug %d did not show; if it is fixed, remove this mark and its line in the README", number)
}
