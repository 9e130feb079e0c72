package chain_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

func ratedEvery(interval time.Duration) *genesis.Genesis {
	return &genesis.Genesis{RatedItemsPerS: 20_000, BlockIntervalMs: interval.Milliseconds(), Prover: "rated", SegmentItems: 1024}
}

// Every hostile round takes all that it may. Then rounds of 1.9 s take 100,000 items each, of the 800,000 that relays have accepted and the 20,000 a second that still come.
func TestHostileTurnsLeaveTheTimeForTheirBacklog(t *testing.T) {
	g := ratedEvery(time.Second)
	for _, builders := range []int{4, 40, 75} {
		b, waited := chain.NewBudget(g, builders), g.Tick().Of(1+genesis.Delivery)+g.BlockInterval()
		for round := range builders - chain.Quorum(builders) {
			b.Begin(round)
			b.Expect(1_000_000)
			b.Reserve(g.RatedItemsPerS)
			took, _ := b.Limit(round)
			timeout := chain.ProposeTimeout(g, b.Allowance(round, 0))
			if timeout > took || round == 0 && builders <= 40 && timeout < 4*time.Second {
				t.Errorf("of %d builders, round %d waits %v for a proposal, and may take %v", builders, round, timeout, took)
			}
			b.Spend(round, took+2*chain.Voting)
			waited += took + 2*chain.Voting
		}
		for backlog := 800_000; backlog > 0; backlog -= 100_000 - 38_000 {
			waited += 1900 * time.Millisecond
		}
		if waited > chain.OutlivesHalts {
			t.Errorf("a minority of %d builders kept an item waiting for %v", builders, waited)
		}
	}
}

// The guarantees have this table.
func TestHowManyBuildersLeaveTimeForABacklog(t *testing.T) {
	for interval, most := range map[time.Duration]int{time.Second: 75, 4 * time.Second: 57, 10 * time.Second: 39, 20 * time.Second: 21} {
		g := ratedEvery(interval)
		if chain.WaitWithBacklog(g, most) > chain.OutlivesHalts || chain.WaitWithBacklog(g, most+1) <= chain.OutlivesHalts {
			t.Errorf("with blocks %v apart, %d builders are not the most", interval, most)
		}
	}
}
