package parallel

import (
	"runtime"
	"slices"
	"testing"
)

func TestEachIndexIsDoneOnceAndAPanicIsTheCallers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	for _, n := range []int{0, 1, 7, 1000, 100_003} {
		calls := make([]int, n)
		if Each(n, n*itemsEach, func(i int) { calls[i]++ }); !slices.Equal(calls, slices.Repeat([]int{1}, n)) {
			t.Errorf("of %d indexes, some were not done once", n)
		}
	}
	defer func() {
		if cause := recover(); cause != "each" {
			t.Errorf("recovered %v", cause)
		}
	}()
	Each(100, 100*itemsEach, func(int) { panic("each") })
}
