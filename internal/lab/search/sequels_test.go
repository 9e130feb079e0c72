package search_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/search"
)

func TestTheSequelsDrawsReachEveryKindOfTrouble(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(1000) {
		plan, err := scenario.Parse(search.Sequels.Scenario(seed))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, o := range plan.Outages {
			drawn[fmt.Sprint(o.Kind, " for good: ", o.Until == scenario.Never)] = true
		}
		for _, c := range plan.PlannedChanges() {
			drawn[string(c.Kind)] = true
		}
	}
	for _, what := range []string{"kill for good: true", "delay for good: false", "line for good: false", "rollback for good: false", "join", "remove"} {
		if !drawn[what] {
			t.Errorf("%q was never drawn", what)
		}
	}
}
