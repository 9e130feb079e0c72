package main

import (
	"strings"
	"testing"
)

func TestAPasswordWithACommaIsRefusedUnshown(t *testing.T) {
	for _, command := range [][]string{{"submit", "--relay"}, {"fate", strings.Repeat("0", 64), "--api"}} {
		_, err := newParser(t.Context()).Parse(append(command, "http://user:sec,ret@relay"))
		if err == nil || !strings.Contains(err.Error(), "%2C") || strings.Contains(err.Error(), "sec") {
			t.Errorf("%s gives %v", command[0], err)
		}
	}
}
