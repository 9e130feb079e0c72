package fleet

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func TestOnlyStarvesThatOverlapGetDifferentCores(t *testing.T) {
	starves := []*scenario.Outage{{From: 0, Until: 5, Cores: 2}, {From: 4, Until: 9, Cores: 1}, {From: 5, Until: scenario.Never, Cores: 2}}
	rations, err := ration(starves, []int{3, 4, 7})
	for i, want := range [][]int{{3, 4}, {7}, {3, 4}} {
		if !slices.Equal(rations[starves[i]], want) {
			t.Errorf("starve %d has %v, want %v: %v", i, rations[starves[i]], want, err)
		}
	}
	if _, err := ration(starves, []int{3, 4}); err == nil {
		t.Error("two cores were given out as three")
	}
}
