package main

import (
	"errors"
	"strings"
	"testing"
)

func TestAUsageErrorQuotesNoPassword(t *testing.T) {
	for _, address := range []string{"http://me:sesame@relay", "me:sesame@relay", `https://me:a "sesame@/x@relay`, "http://sesame@relay", "http://me:sesame@a,http://me:sesame@relay"} {
		for _, args := range [][]string{{"submit", address}, {address}, {"submit", "--lifetime=" + address}} {
			_, err := newParser(t.Context()).Parse(args)
			err = withoutPasswords(exitError{err, usageStatus}, args)
			if exit, _ := errors.AsType[exitError](err); strings.Contains(err.Error(), "sesame") || !strings.Contains(err.Error(), "relay") || exit.status != usageStatus {
				t.Errorf("%q: status %d, %v", args, exit.status, err)
			}
		}
	}
}
