package forks

import "testing"

func TestARunPassesOnlyIfEachBugThatItMetWasExpected(t *testing.T) {
	for _, c := range []struct {
		result   Result
		expected []int
		passes   bool
	}{
		{Result{Ending: Recovered}, nil, true},
		{Result{Ending: Lost}, nil, false},
		{Result{Ending: Lost}, []int{26}, true},
		{Result{Ending: Unheard}, []int{26}, false},
		{Result{Ending: Recovered, Procedures: []Procedure{gaveUp}}, nil, false},
		{Result{Ending: Lost, Procedures: []Procedure{released}}, []int{26}, false},
		{Result{Ending: Lost, Procedures: []Procedure{released}}, []int{26, 56}, true},
		{Result{Ending: Forked}, []int{0, 26, 55, 56, 94}, false},
	} {
		if c.result.Passed(c.expected) != c.passes {
			t.Errorf("%q, after %q, with bugs %v expected: want passes = %v", c.result.Ending, c.result.Procedures, c.expected, c.passes)
		}
	}
}
