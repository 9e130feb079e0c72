package chain_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

func TestAFullBlockCanBeReadAndARatedOneDraftedWithinItsRound(t *testing.T) {
	for _, perS := range []int{20_000, 100_000, 200_000} {
		for _, seconds := range []int{2, 10} {
			g := &genesis.Genesis{Prover: "rated", RatedItemsPerS: perS, BlockIntervalMs: 1000 * int64(seconds), Relays: make([]genesis.Member, 4000)}
			if l := chain.LimitsOf(g); l.BatchBytes > batch.MaxFileBytes || l.Items < perS*seconds {
				t.Errorf("%d/s for %d s: %+v", perS, seconds, l)
			}
			if drafting, round := time.Duration(perS*seconds)*chain.DraftTime(1), chain.ProposeTimeout(g, 0); 2*drafting >= round {
				t.Errorf("%d/s for %d s: a draft takes %v of a round of %v", perS, seconds, drafting, round)
			}
		}
	}
}
