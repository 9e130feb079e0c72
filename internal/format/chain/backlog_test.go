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

// Every hostile round takes all that it may. Then rounds of 1.9 s take 240,000 items each, of the 800,000 that relays have accepted and the 20,000 a second that still come.
func TestHostileTurnsLeaveTheTimeForTheirBacklog(t *testing.T) {
	g := ratedEvery(time.Second)
	for _, builders := range []int{4, 40, 87} {
		b, waited := chain.NewBudget(g, builders), g.Tick().Of(1+genesis.Delivery)+g.BlockInterval()
		for round := range builders - chain.Quorum(builders) {
			b.Begin(round)
			b.Expect(1_000_000)
			b.Reserve(g.RatedItemsPerS, builders)
			took, _ := b.Limit(round)
			timeout := chain.ProposeTimeout(g, b.Allowance(round, 0))
			if timeout > took || round == 0 && builders <= 40 && timeout < 4*time.Second {
				t.Errorf("of %d builders, round %d waits %v for a proposal, and may take %v", builders, round, timeout, took)
			}
			b.Spend(round, took+2*chain.Voting)
			waited += took + 4*chain.Voting // with those of a round that is skipped
		}
		waited += chain.ProposeTimeout(g, 0) // until the first block's date
		for backlog := 800_000 - 240_000; backlog > 0; backlog -= 240_000 - 38_000 {
			waited += 1900 * time.Millisecond
		}
		if waited > chain.OutlivesHalts {
			t.Errorf("a minority of %d builders kept an item waiting for %v", builders, waited)
		}
	}
}

// The guarantees have this table.
func TestHowManyBuildersLeaveTimeForABacklog(t *testing.T) {
	for interval, most := range map[time.Duration]int{time.Second: 87, 4 * time.Second: 66, 10 * time.Second: 39, 20 * time.Second: 21} {
		g := ratedEvery(interval)
		if !chain.CoversBacklog(g, most) || chain.CoversBacklog(g, most+1) {
			t.Errorf("with blocks %v apart, %d builders are not the most", interval, most)
		}
	}
}

func TestNoRatingLeavesABacklogsRoundsWithoutSlack(t *testing.T) {
	g := ratedEvery(time.Second)
	for rating := g.RatedItemsPerS; rating <= g.MostGranted(); rating += 1000 {
		b := chain.NewBudget(g, 7)
		b.Begin(0)
		b.Reserve(rating, 7)
		b.Spend(0, time.Minute)
		b.Begin(1)
		if b.Expect(1_000_000); b.Allowance(1, 0) < 4 {
			t.Fatalf("at a rating of %d, the round after a lost one has %d steps for a full block", rating, b.Allowance(1, 0))
		}
	}
}
