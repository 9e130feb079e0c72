package client

import (
	"os"
	"regexp"
	"slices"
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
		if got := slices.Sorted(slices.Values(regexp.MustCompile(`\w+`).FindAllString(list, -1))); !slices.Equal(got, want) {
			t.Errorf("%s lists %q, want %q", path, got, want)
		}
	}
}
