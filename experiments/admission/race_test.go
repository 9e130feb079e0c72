package main

import (
	"strings"
	"testing"
)

func find(shape, name string) *trial {
	for _, t := range shapes[shape].trials(1) {
		if t.name == name {
			return t
		}
	}
	panic("no trial " + name)
}

// The model must be able to fail a design: these are why the others lost.
func TestWhereTheOthersLose(t *testing.T) {
	for _, c := range [][2]string{{"estimator", "waves 5 x1, x10"}, {"estimator", "steady liars"}, {"lease", "hot spot"}} {
		s := run(find("64", c[1]), designs[c[0]], 1).score()
		if s.most <= 1.25 && s.refused <= 0.001 {
			t.Errorf("%s: %v", strings.Join(c[:], ", "), s)
		}
	}
}
