package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestEachSeatedBuilderHasATurnAtEachHeightAndIsFirstOnceInARotation(t *testing.T) {
	g := fixture.NewChain(1, 6, time.Second).Genesis
	g.Builders[2] = genesis.Member{}
	r, seated := roster.New(g), []int{0, 1, 3, 4, 5}
	var firsts []int
	for height := uint64(1); height <= 100; height++ {
		turns := chain.Turns(r, height)
		if !slices.Equal(slices.Sorted(slices.Values(turns)), seated) {
			t.Fatalf("height %d has the turns %v", height, turns)
		}
		if firsts = append(firsts, turns[0]); len(firsts) == len(seated) {
			if slices.Sort(firsts); !slices.Equal(firsts, seated) {
				t.Fatalf("up to height %d, the first turns went to %v", height, firsts)
			}
			firsts = nil
		}
	}
}

// Thirteen builders of forty take the seats that are in a row at one height. That gains them nothing at the others.
func TestBuildersAreInARowOnlyByChance(t *testing.T) {
	const heights, long = 4000, 4
	r := roster.New(fixture.NewChain(1, 40, time.Second).Genesis)
	hostile := chain.Turns(r, 1)[:13]
	honest := func(builder int) bool { return !slices.Contains(hostile, builder) }
	var longHeights, longRuns, run int
	for height := uint64(2); height <= heights; height++ {
		turns := chain.Turns(r, height)
		if slices.IndexFunc(turns, honest) >= long {
			longHeights++
		}
		if run++; honest(turns[0]) {
			run = 0
		} else if run >= long {
			longRuns++
		}
	}
	if chance := heights / (3 * 3 * 3 * 3); longHeights > chance || longRuns > chance {
		t.Errorf("they had %d turns in a row within %d heights, and across %d; chance gives under %d", long, longHeights, longRuns, chance)
	}
}
