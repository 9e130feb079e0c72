package chain_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// waitBehindRow is how long an item waits behind a minority's turns. Each of those uses some share of its limit, and has the timeouts grow.
func waitBehindRow(g *genesis.Genesis, builders int, share func() float64) time.Duration {
	const votes = 700 * time.Millisecond
	first, budget, round := chain.ProposeTimeout(g, 0), chain.NewBudget(g, builders), 0
	waited := g.Tick().Of(genesis.Delivery) + g.BlockInterval()
	for ; round < (builders-1)/3; round++ {
		limit, _ := budget.Limit(round)
		took := time.Duration(share()*float64(limit)) + first/4 + votes
		budget.Spend(round, took)
		waited += took
	}
	return waited + first + chain.Lead(g, chain.ProposeTimeout(g, budget.Growth(round, round)))
}

func whole() float64 { return 1 }

func TestNoRowOfTurnsOutlastsTheLongestHalt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, interval := range []time.Duration{200 * time.Millisecond, time.Second, 10 * time.Second, 50 * time.Second} {
		g := fixture.NewChain(1, 1, interval).Genesis
		for builders := 1; builders <= 8000; builders += 1 + builders/100 {
			for _, share := range []func() float64{whole, random.Float64, func() float64 { return float64(random.IntN(2)) }} {
				if waited, most := waitBehindRow(g, builders, share), chain.LongestHalt(g, builders); waited > most {
					t.Fatalf("with %d builders and blocks %v apart an item waits %v, want at most %v", builders, interval, waited, most)
				}
			}
			budget := chain.NewBudget(g, builders)
			if limit, limited := budget.Limit(0); limited {
				t.Fatalf("with %d builders and blocks %v apart the first round is cut to %v", builders, interval, limit)
			}
		}
	}
}

func TestTimeoutsGrowFreelyOnceAnHonestProposerHasFailed(t *testing.T) {
	budget := chain.NewBudget(fixture.NewChain(1, 1, 10*time.Second).Genesis, 40)
	for round := range 13 {
		budget.Spend(round, time.Hour)
	}
	if last, next := budget.Growth(13, 13), budget.Growth(14, 14); last != 0 || next != 14 {
		t.Errorf("with the budget spent, round 13 has %d steps of growth and round 14 has %d", last, next)
	}
}

func TestNoNumberOfBuildersMakesAHaltOutlastADefaultLife(t *testing.T) {
	for interval, most := range map[time.Duration]int{time.Second: 108, 4 * time.Second: 75, 10 * time.Second: 42, 20 * time.Second: 21} {
		if halt := chain.LongestHalt(fixture.NewChain(1, 1, interval).Genesis, most); halt > chain.OutlivesHalts {
			t.Errorf("a third of %d builders halt blocks that are %v apart for %v", most, interval, halt)
		}
	}
	waited := waitBehindRow(fixture.NewChain(1, 1, 10*time.Second).Genesis, 100, whole)
	knownbug.Expect(t, 92, waited > chain.OutlivesHalts, "33 builders of 100 keep an item waiting for %v", waited)
}

// A voter can't tell an honest proposal whose segments are slow to come from one whose segments are kept back.
func TestTheBudgetCostsNoRoundsWhileEveryProposalIsSlowToFetch(t *testing.T) {
	const fetch = 11 * time.Second
	g := fixture.NewChain(1, 1, 10*time.Second).Genesis
	budget, without, with := chain.NewBudget(g, 40), 0, 0
	for 2*chain.ProposeTimeout(g, without) < fetch {
		without++
	}
	for ; ; with++ {
		wait := 2 * chain.ProposeTimeout(g, budget.Growth(with, with))
		if limit, limited := budget.Limit(with); limited {
			wait = min(wait, limit)
		}
		if wait >= fetch {
			break
		}
		budget.Spend(with, wait+chain.ProposeTimeout(g, with)/2)
	}
	knownbug.Expect(t, 1242, with > without, "round %d has the block, and with no budget round %d", with, without)
}
