package validator

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

func TestHistoryStopsAtAHoleOnEitherSide(t *testing.T) {
	stored := []uint64{1, 2, 5, 6, 7, 9}
	for applied, want := range map[uint64][]uint64{1: {1, 2}, 3: nil, 6: {5, 6, 7}, 9: {9}} {
		if got := runAround(stored, applied); !slices.Equal(got, want) {
			t.Errorf("having applied %d, it lists %v, want %v", applied, got, want)
		}
	}
}

// Operators go by this when they restore builders one at a time.
func TestABuilderThatIsStillFetchingSaysThatItCannotVote(t *testing.T) {
	tip := new(chain.Notice)
	tip.Head.Height = 30
	for applied, want := range map[uint64]error{0: ErrBehind, 27: ErrBehind, 28: nil, 30: nil} {
		if err := (&Validator{tip: tip, applied: applied}).Stuck(); !errors.Is(err, want) {
			t.Errorf("with %d batches of 30 it says %v, want %v", applied, err, want)
		}
	}
}
