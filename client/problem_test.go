package client

import (
	"os"
	"regexp"
	"slices"
	"testing"
)

func TestEveryClientTakesTheSameCodesAsConclusive(t *testing.T) {
	// A page can't count its connections, so it leaves out each code that one relay can give after another has taken the item.
	ofEveryRelay := slices.DeleteFunc(slices.Clone(notAccepted), func(code string) bool {
		return !slices.Contains([]string{"truncated", "malformed", "bad_request", "not_found", "wrong_role", "method_not_allowed", "bad_proof", "wrong_network"}, code)
	})
	for path, codes := range map[string][]string{"python/src/tidewater/errors.py": notAccepted, "../examples/browser/wallet.ts": ofEveryRelay} {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		list := regexp.MustCompile(`"truncated"[^\]}]*`).FindString(string(source))
		got := slices.Sorted(slices.Values(regexp.MustCompile(`\w+`).FindAllString(list, -1)))
		if want := slices.Sorted(slices.Values(codes)); !slices.Equal(got, want) {
			t.Errorf("%s lists %q, want %q", path, got, want)
		}
	}
}
