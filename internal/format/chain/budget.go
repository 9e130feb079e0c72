package chain

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

const (
	// OutlivesHalts is the life of an item that no minority's turns may outlast. Clients give an item this life by default.
	OutlivesHalts = 110 * time.Second
	// NearWithin is the longest round trip to a quorum of the builders that the first round's timeouts allow for.
	// Honest builders are a quorum, so no minority can make the trip seem longer.
	NearWithin = time.Second
	// votingTime is for a round's two votes: each is synced, waits for gossip, and has its way to go.
	votingTime = 700 * time.Millisecond
	// spareRounds of the least length may be spent on longer rounds, however many builders there are. The first round is thus never cut short.
	spareRounds = 2
)

// A Budget is the time that a builder allows the first rounds of one height, which may all be hostile builders' turns.
// Such a builder can look just like a slow one, and can use up every timeout of its round.
//
// Invariant: while a quorum is near, a round lasts only so long that each remaining turn of a minority still has its least length
// within [LongestHalt]. Once more rounds have failed, an honest proposer's has, and nothing is limited.
type Budget struct {
	g        *genesis.Genesis
	minority int
	left     time.Duration // beyond the least length of each round
}

// NewBudget is for a height on which so many builders vote.
func NewBudget(g *genesis.Genesis, builders int) Budget {
	minority := builders - Quorum(builders)
	return Budget{g, minority, LongestHalt(g, builders) - besideRounds(g) - time.Duration(minority)*leastRound(g)}
}

// LongestHalt is how long under a third of so many builders can keep an item waiting, if they let no block through.
// It is [OutlivesHalts], unless there are too many of them for that: each can cost a round, in any deterministic consensus.
func LongestHalt(g *genesis.Genesis, builders int) time.Duration {
	return max(OutlivesHalts, besideRounds(g)+time.Duration(builders-Quorum(builders)+spareRounds)*leastRound(g))
}

// besideRounds is an item's way to the builders, the interval after the block that it has just missed, and the honest proposal.
func besideRounds(g *genesis.Genesis) time.Duration {
	return g.Tick().Of(genesis.Delivery) + g.BlockInterval() + ProposeTimeout(g, 0)
}

// leastLimit has the first round's timeouts for the proposal and for the prevotes.
func leastLimit(g *genesis.Genesis) time.Duration { return ProposeTimeout(g, 0) * 3 / 2 }

// leastRound adds the first round's timeout for the precommits.
func leastRound(g *genesis.Genesis) time.Duration {
	return leastLimit(g) + ProposeTimeout(g, 0)/4 + votingTime
}

// MayBeHostile reports whether a round and all before it may be hostile builders' turns.
// If such a round's proposer is silent while a quorum is near, that is no reason to wait longer for the next.
func (b *Budget) MayBeHostile(round int) bool { return round < b.minority }

// Limit is how soon after a round's start a builder stops waiting for segments, for the block's date and for prevotes.
// It reports false if the round may take all of its timeouts.
func (b *Budget) Limit(round int) (time.Duration, bool) {
	limit, whole := leastLimit(b.g)+max(0, b.left), ProposeTimeout(b.g, round)*7/2 // the proposal, twice that to vet it, and the prevotes
	return min(limit, whole), round <= b.minority && limit < whole
}

// Growth is as many of some steps as a round's timeouts can grow by.
func (b *Budget) Growth(round, steps int) int {
	if limit, limited := b.Limit(round); limited {
		return min(steps, int((limit-leastLimit(b.g))/(roundGrowth*3/2)))
	}
	return steps
}

// Spend is for a round that has failed. One that took far longer than its limit was held up by some other fault, and costs no more for that.
func (b *Budget) Spend(round int, took time.Duration) {
	limit, _ := b.Limit(round)
	b.left -= min(took, limit+ProposeTimeout(b.g, round)/2+NearWithin) - leastRound(b.g)
}
