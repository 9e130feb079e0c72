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
		took := min(time.Duration(share()*float64(limit))+first/4, limit) + votes
		budget.Spend(round, took)
		waited += took
	}
	return waited + first + budget.Lead(round, round)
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
	g := fixture.NewChain(1, 1, 10*time.Second).Genesis
	for builders := 4; builders <= 100; builders++ { // relays take no item while there are more than the most
		if waited := waitBehindRow(g, builders, whole); waited > chain.OutlivesHalts && builders <= chain.MostBuilders(g) {
			t.Errorf("a third of %d builders keep an item waiting for %v", builders, waited)
		}
	}
}

// behindFetches returns the round that has the block if every proposal's segments take so long to come, and how long the rounds take.
// With no budget, timeouts grow by a step in each round.
func behindFetches(g *genesis.Genesis, budget *chain.Budget, fetch time.Duration) (round int, took time.Duration) {
	for ; ; round++ {
		steps, wait := round, 2*chain.ProposeTimeout(g, round)
		if budget != nil {
			steps = budget.Growth(round, round)
			wait = 2 * max(chain.ProposeTimeout(g, steps), budget.Stretch(round))
			if limit, limited := budget.Limit(round); limited {
				wait = min(wait, limit)
			}
		}
		if wait >= fetch {
			return round, took + fetch
		}
		wait += chain.ProposeTimeout(g, steps) / 2
		if took += wait; budget != nil {
			budget.Spend(round, wait)
		}
	}
}

// A voter can't tell an honest proposal whose segments are slow to come from one whose segments are kept back.
func TestTheBudgetCostsNoRoundsWhileEveryProposalIsSlowToFetch(t *testing.T) {
	g := fixture.NewChain(1, 1, 10*time.Second).Genesis
	for builders := 1; builders <= 42; builders++ {
		for fetch := time.Second; fetch <= time.Minute; fetch += time.Second / 2 {
			budget := chain.NewBudget(g, builders)
			with, took := behindFetches(g, &budget, fetch)
			without, before := behindFetches(g, nil, fetch)
			if inTime := g.BlockInterval()+before <= chain.OutlivesHalts; inTime && (with > without || took > before) {
				t.Errorf("with %d builders and fetches of %v, round %d has the block after %v, and with no budget round %d after %v", builders, fetch, with, took, without, before)
			}
		}
	}
}

func TestAStretchIsOnlyForABudgetThatCouldRunOut(t *testing.T) {
	g := fixture.NewChain(1, 1, 10*time.Second).Genesis
	few, many := chain.NewBudget(g, 13), chain.NewBudget(g, 40)
	for round := range 20 {
		if stretch := few.Stretch(round); stretch != 0 {
			t.Errorf("with 13 builders, round %d is stretched to %v", round, stretch)
		}
		limit, _ := many.Limit(round)
		if stretch := many.Stretch(round); (stretch > 0) != (0 < round && round <= 13) || stretch > limit {
			t.Errorf("with 40 builders, round %d is stretched to %v, and its limit is %v", round, stretch, limit)
		}
		many.Spend(round, limit)
	}
}

func TestOneStallingProposerCostsASlowNetworkOneRound(t *testing.T) {
	const fetch = 7 * time.Second
	g := fixture.NewChain(1, 1, 10*time.Second).Genesis
	budget := chain.NewBudget(g, 40)
	for round := range 2 { // the first is too short, and the second's proposer keeps its segments back
		limit, _ := budget.Limit(round)
		budget.Spend(round, min(limit, 2*max(chain.ProposeTimeout(g, round), budget.Stretch(round)))+chain.ProposeTimeout(g, round)/2)
	}
	limit, _ := budget.Limit(2)
	knownbug.Expect(t, 1310, limit < fetch, "the next round may last %v, and a fetch takes %v", limit, fetch)
}

// The builder may be honest, and then all of a minority's turns are yet to come.
func TestAPassGivesNoTimeToTheTurnsAfterIt(t *testing.T) {
	const took = 300 * time.Millisecond
	budget := chain.NewBudget(fixture.NewChain(1, 1, 10*time.Second).Genesis, 40)
	budget.Begin(0)
	before, _ := budget.Limit(1)
	budget.SpendPass(took)
	budget.Begin(1)
	if after, _ := budget.Limit(1); after != before-took {
		t.Errorf("the next round's limit is %v, and was %v", after, before)
	}
}
