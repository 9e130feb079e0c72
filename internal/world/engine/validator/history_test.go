package validator

import (
	"slices"
	"testing"
)

func TestHistoryStopsAtAHoleOnEitherSide(t *testing.T) {
	stored := []uint64{1, 2, 5, 6, 7, 9}
	for applied, want := range map[uint64][]uint64{1: {1, 2}, 3: nil, 6: {5, 6, 7}, 9: {9}} {
		if got := runAround(stored, applied); !slices.Equal(got, want) {
			t.Errorf("having applied %d, it lists %v, want %v", applied, got, want)
		}
	}
}
