package main

import "testing"

// Planting every bug takes too long for CI. This at least notices when the code has moved from under one.
func TestEachBugCanStillBePlanted(t *testing.T) {
	t.Chdir("../..")
	for _, m := range mutants {
		if _, err := m.plant(); err != nil {
			t.Errorf("%s %v", m.name, err)
		}
	}
}
