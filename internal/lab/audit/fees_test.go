package audit

import (
	"slices"
	"strings"
	"testing"
)

// These relays take items whatever their fees.
func TestAnOverloadWithFeesMustFavourThoseWhoPay(t *testing.T) {
	result := flawless(t, "0s", load("10s", "30s", 80, "fees = [1, 1000000]")).admit(105, 10*second, 33*second).check()
	var found []string
	for _, v := range result.Violations {
		found = append(found, v.What)
	}
	for _, want := range []string{"best-paying quarter", "best possible"} {
		if !slices.ContainsFunc(found, func(what string) bool { return strings.Contains(what, want) }) {
			t.Errorf("want %q among %q; the fees were %+v", want, found, result.Fees)
		}
	}
}
