// Package knownbug marks the tests of bugs that are still open. Such a test is run like any
// other, and must fail in the way that its mark says: if it passes, or fails in another way,
// so does CI. Each number is that of a row in docs/known-issues.md.
package knownbug

import "fmt"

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

func gone(number int) error {
	return fmt.Errorf("bug %d did not show; if it is fixed, remove this mark and its row in docs/known-issues.md", number)
}
