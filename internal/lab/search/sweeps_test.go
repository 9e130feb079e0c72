//go:build sweeps

package search_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/search"
)

func TestRandomChangesToTheRosterKeepEveryPromise(t *testing.T) {
	keepEveryPromise(t, search.Members, 6)
}

// The family never vacates a seat with its second change, and leaves a pause before that change.
func TestEveryChangeToTheRosterCanFollowAnotherAtOnce(t *testing.T) {
	file, relay := `name = "twice"
seed = 1
[network]
relays = 40
builders = 4
shards = 2
rated_items_per_s = 40
block_interval = "2s"
round_trip = ["20ms", "200ms"]
[[load]]
from = "0s"
until = "45s"
items_per_s = 40
lifetime = ["8s", "12s"]
senders = 8
`, 0
	const change = "[[change]]\nkind = %q\nat = \"%ds\"\nfor = \"14s\"\nrelays = \"%d\"\n"
	for _, first := range scenario.ChangeKinds {
		for _, second := range scenario.ChangeKinds {
			if first.Vacates() || second == scenario.Join {
				continue
			}
			at, pause := 1+relay/4, 0
			if first == scenario.Join { // the audit fails a run in which a node never started
				pause = 1
			}
			file += fmt.Sprintf(change, first, at, relay) + fmt.Sprintf(change, second, at+14+pause, relay)
			relay++
		}
	}
	result, err := search.Try(t.Context(), []byte(file))
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range result.Violations {
		t.Error(v)
	}
}

// Each file is a scenario that once failed; journal/bugs.md says why.
func TestScenariosThatOnceFailed(t *testing.T) {
	for _, path := range fixture.Must(filepath.Glob("testdata/*.toml")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			result, err := search.Try(t.Context(), fixture.Must(os.ReadFile(path)))
			if err != nil {
				t.Fatal(err)
			}
			for _, v := range result.Violations {
				t.Error(v)
			}
		})
	}
}
