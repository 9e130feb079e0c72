package search_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/search"
)

// "tidewater search" tries thousands; these are to notice a plain mistake at once.
func TestRandomScenariosKeepEveryPromise(t *testing.T) {
	const count = 12
	tried := 0
	err := search.Run(t.Context(), 1, count, func(seed uint64, result *audit.Result) {
		tried++
		for _, v := range result.Violations {
			t.Errorf("seed %d: %v", seed, v)
		}
	})
	if err != nil || tried != count {
		t.Fatalf("tried %d of %d: %v", tried, count, err)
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

func TestTheDrawsReachEveryKindOfTrouble(t *testing.T) {
	faults, hostile := map[scenario.FaultKind]bool{}, map[scenario.HostileKind]bool{}
	for seed := range uint64(500) {
		plan, err := scenario.Parse(search.Scenario(seed))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, o := range plan.Outages {
			if faults[o.Kind] = true; o.Until >= plan.Loads[0].Until.Duration {
				t.Errorf("seed %d: no load follows the %s", seed, o.Kind)
			}
		}
		for _, h := range plan.Hostile {
			hostile[h.Kind] = true
		}
	}
	if len(faults) != len(scenario.FaultKinds) || len(hostile) != len(scenario.HostileKinds) {
		t.Errorf("only %v and %v were drawn", faults, hostile)
	}
}
