package chain_test

import (
	"math/bits"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// twoVotes take so long at a round trip of 200 ms.
const twoVotes = 300 * time.Millisecond

// An attacker picks each seat as its turn comes. In each of its turns it uses up the limit, and then loses the round or lets its block through.
type attacker struct {
	g     *genesis.Genesis
	turns [][]int // of the heights in a row
	// lazy has the next turn see each of its blocks through, which takes no seat.
	lazy bool
}

// longest is the most time that it can take from a round until an honest proposer's.
func (a attacker) longest(b chain.Budget, height, round int, picked uint64) time.Duration {
	builders := len(a.turns[height])
	proposer := a.turns[height][round]
	if b.Begin(proposer); b.Skips(round) {
		b.Spend(round, twoVotes)
		return twoVotes + a.longest(b, height, round+1, picked)
	}
	if picked |= 1 << proposer; bits.OnesCount64(picked) > builders-chain.Quorum(builders) {
		return 0
	}
	limit, _ := b.Limit(round)
	took, head := limit+twoVotes, chain.Head{Height: uint64(height + 1), Builder: uint32(proposer)}
	lost := b
	lost.Spend(round, took)
	most := a.longest(lost, height, round+1, picked)
	if !a.lazy {
		dated := min(chain.ProposeTimeout(a.g, round)+a.g.Tick().Of(chain.MaxAge), limit+a.g.Tick().Length()) // voters hold their votes for no later one
		paused := max(took, dated+chain.LeastPause(a.g), chain.Hurried(a.g))
		next := b.Next(builders, head, round, took, 0)
		if whole := dated + a.g.BlockInterval(); height == 0 && next.MayRest(head.Height, whole-took) {
			paused = max(paused, whole)
		}
		next.Rest(paused - took)
		return max(took+most, paused+a.longest(next, height+1, 0, picked))
	}
	lost.Begin(a.turns[height][round+1])
	const again = twoVotes * 3 / 2 // with the proposal's way
	return took + max(most, again+a.longest(lost.Next(builders, head, round+1, again, 0), height+1, 0, picked))
}

func TestNoChoiceOfSeatsKeepsHonestProposersAwayForADefaultLife(t *testing.T) {
	for _, interval := range []time.Duration{time.Second / 2, time.Second, 2 * time.Second, 4 * time.Second, 10 * time.Second} {
		for _, builders := range []int{4, 13, 22, 40} {
			g := fixture.NewChain(1, builders, interval).Genesis
			r, worst := roster.New(g), time.Duration(0)
			for _, from := range []uint64{3, uint64(builders), uint64(2*builders - builders/4)} { // a builder can be first twice across a rotation's end
				a := attacker{g: g}
				for height := range uint64(2 * builders) {
					a.turns = append(a.turns, chain.Turns(r, from+height))
				}
				for _, a.lazy = range []bool{false, true} {
					worst = max(worst, a.longest(chain.NewBudget(g, builders), 0, 0, 0))
				}
			}
			worst += g.Tick().Of(1+genesis.Delivery) + interval + chain.ProposeTimeout(g, 0)
			if t.Logf("%d builders, %v: %v", builders, interval, worst); worst > chain.OutlivesHalts {
				t.Errorf("with %d builders and blocks %v apart, an item waits for %v", builders, interval, worst)
			}
		}
	}
}

// spentBy is a budget after the first height, whose slack some builders have used up. The first of them has sealed its block.
func spentBy(g *genesis.Genesis, builders ...int) chain.Budget {
	b, age := chain.NewBudget(g, len(g.Builders)), time.Duration(0)
	for round, builder := range builders {
		b.Begin(builder)
		limit, _ := b.Limit(round)
		if age += limit + twoVotes; round == len(builders)-1 {
			return b.Next(len(g.Builders), chain.Head{Height: 1, Builder: uint32(builders[0])}, round, limit+twoVotes, age)
		}
		b.Spend(round, limit+twoVotes)
	}
	return b
}

func skips(b chain.Budget, proposer int) bool {
	b.Begin(proposer)
	return b.Skips(0)
}

func limitOf(b chain.Budget, proposer int) time.Duration {
	b.Begin(proposer)
	limit, _ := b.Limit(0)
	return limit
}

func TestAStreakEndsWithABlockThatPassesOverNothing(t *testing.T) {
	g := fixture.NewChain(1, 40, 10*time.Second).Genesis
	b := spentBy(g, 0, 1, 2)
	if _, limited := b.Limit(0); !limited || !skips(b, 0) || skips(b, 3) {
		t.Fatal("the streak should limit the next height, and skip only those who have had their turns")
	}
	if b.Clear(1); limitOf(b, 0) != limitOf(b, 3) || limitOf(b, 1) >= limitOf(b, 3) {
		t.Error("the turns that came after the block's date should count, and only those")
	}
	b.Begin(3)
	b = b.Next(40, chain.Head{Height: 2, Builder: 3}, 0, time.Second, time.Second)
	b.Clear(2)
	if _, limited := b.Limit(0); limited || skips(b, 1) {
		t.Error("a block that is on time and has everything should leave the whole budget")
	}
}

// Hostile relays can make every block seem to pass over something.
func TestAStreakForgetsWhatAnHonestBlockHasFollowed(t *testing.T) {
	g := fixture.NewChain(1, 40, 10*time.Second).Genesis
	b := spentBy(g, 0, 1, 2)
	for sealer := 3; sealer < 3+13; sealer++ {
		if !skips(b, 1) {
			t.Fatalf("the streak is forgotten before builder %d's block", sealer)
		}
		b.Begin(sealer)
		b = b.Next(40, chain.Head{Height: uint64(sealer - 1), Builder: uint32(sealer)}, 0, time.Second, time.Second)
	}
	if _, limited := b.Limit(0); limited || skips(b, 1) {
		t.Error("14 builders have sealed blocks, and the first one's still counts")
	}
}
