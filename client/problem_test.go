package client

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryClientTakesTheSameCodesAsConclusive(t *testing.T) {
	want := slices.Sorted(slices.Values(notAccepted))
	for _, path := range []string{"python/src/tidewater/errors.py", "../examples/browser/wallet.ts"} {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		list := regexp.MustCompile(`"truncated"[^\]}]*`).FindString(string(source))
		got := slices.Sorted(slices.Values(regexp.MustCompile(`\w+`).FindAllString(list, -1)))
		fewer := len(got) > 0 && !slices.ContainsFunc(got, func(code string) bool { return !slices.Contains(want, code) })
		if !slices.Equal(got, want) && !(fewer && strings.HasSuffix(path, ".ts")) { // a page can't count its connections
			t.Errorf("%s lists %q, want %q", path, got, want)
		}
	}
}
