//go:build sweeps

package stepfuzz

import (
	"fmt"
	"testing"
)

// For more: go test ./internal/lab/stepfuzz -seed 1000 -seeds 1000
func TestNoHostileMessageBreaksAnHonestMachine(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stats := map[string]int{}
			faults, shape := run(seed, stats)
			if t.Log(shape, stats); len(faults) > 0 {
				t.Errorf("%.900s", faults[0])
			}
		})
	}
}
