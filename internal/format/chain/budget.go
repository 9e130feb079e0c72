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
	tight    bool          // it can't afford every step of growth
}

// NewBudget is for a height on which so many builders vote.
func NewBudget(g *genesis.Genesis, builders int) Budget {
	minority := builders - Quorum(builders)
	b := Budget{g: g, minority: minority, left: LongestHalt(g, builders) - besideRounds(g) - time.Duration(minority)*leastRound(g)}
	b.tight = runsOut(b)
	return b
}

// runsOut reports whether a budget would cut a round short, if each grew by a step and took all of its timeouts.
func runsOut(b Budget) bool {
	for round := range b.minority + 1 {
		limit, limited := b.Limit(round)
		if limited {
			return true
		}
		b.Spend(round, limit+ProposeTimeout(b.g, round)/2)
	}
	return false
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
	limit, whole := leastLimit(b.g)+max(0, b.left), b.longestTimeout(round)*7/2 // the proposal, twice that to vet it, and the prevotes
	return min(limit, whole), round <= b.minority && limit < whole
}

// stretches reports whether a round may leave out steps of growth.
func (b *Budget) stretches(round int) bool { return b.tight && 0 < round && round <= b.minority }

func (b *Budget) longestTimeout(round int) time.Duration {
	if b.stretches(round) {
		round = b.minority + 1
	}
	return ProposeTimeout(b.g, round)
}

// Stretch is the timeout for a round that follows one which was too short, or 0 if timeouts just grow by steps.
// A tight budget would be spent on steps that are all too short. So it offers at once as much as it can of the first unlimited round's timeout.
// That costs nothing if the round is quick, and hostile builders could use up the budget anyway.
func (b *Budget) Stretch(round int) time.Duration {
	if !b.stretches(round) {
		return 0
	}
	limit, _ := b.Limit(round)
	return min(b.longestTimeout(round), limit-ProposeTimeout(b.g, 0)/2)
}

// Growth is as many of some steps as a round's timeouts can grow by.
func (b *Budget) Growth(round, steps int) int {
	if limit, limited := b.Limit(round); limited {
		return min(steps, int((limit-leastLimit(b.g))/(roundGrowth*3/2)))
	}
	return steps
}

// Lead is as much of some steps' [Lead] as a round can afford. A stretched round has time for it beside the first timeout.
func (b *Budget) Lead(round, steps int) time.Duration {
	if b.stretches(round) {
		return min(Lead(b.g, ProposeTimeout(b.g, steps)), b.Stretch(round)-ProposeTimeout(b.g, 0))
	}
	return Lead(b.g, ProposeTimeout(b.g, b.Growth(round, steps)))
}

// Spend is for a round that has failed. One that took far longer than its limit was held up by some other fault, and costs no more for that.
func (b *Budget) Spend(round int, took time.Duration) {
	limit, _ := b.Limit(round)
	b.left -= min(took, limit+ProposeTimeout(b.g, round)/2+NearWithin) - leastRound(b.g)
}
