package main

import "testing"

// CI plants only some of the bugs. This notices at once when the code has moved from under one.
func TestEachBugCanStillBePlanted(t *testing.T) {
	t.Chdir("../..")
	for _, m := range mutants {
		if _, err := m.plant(); err != nil {
			t.Errorf("%s %v", m.name, err)
		}
	}
}
