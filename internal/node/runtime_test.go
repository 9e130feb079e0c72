package node

import "testing"

func TestHeapGrowsWithinItsBudget(t *testing.T) {
	for _, c := range []struct {
		why  string
		live float64
		want int
	}{
		{"a small heap has room for some ticks' proofs", 8e6, 300},
		{"Go's default fits", 50e6, 100},
		{"the budget limits growth", 125e6, 40},
		{"a pool beyond the budget is not collected all the time", 500e6, 20},
	} {
		if got := growthPercent(c.live, 175e6); got != c.want {
			t.Errorf("%s: %.0f MB may grow by %d%%, want %d%%", c.why, c.live/1e6, got, c.want)
		}
	}
}
