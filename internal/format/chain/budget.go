package chain

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// OutlivesHalts is the life of an item that no minority's turns may outlast. Clients give an item this life by default.
	OutlivesHalts = 110 * time.Second
	// NearWithin is the longest round trip to a quorum of the builders that the first round's timeouts allow for.
	// Honest builders are a quorum, so no minority can make the trip seem longer.
	NearWithin = time.Second
	// votingTime is for a round's two votes: each is synced, waits for gossip, and has its way to go.
	votingTime = 700 * time.Millisecond
	// spareRounds of the least length may be spent on longer rounds, however many builders there are. A streak's first round is thus never cut short.
	spareRounds = 2
)

// A Budget is the time that a builder allows a streak of turns, which may all be hostile builders'. Such a builder can look just like
// a slow one, can use up every timeout of its round, and can leave any item out of its block. So a streak goes on from height to height,
// for as long as the builder holds something that its first block owed. Each builder keeps its own budget, and they need not agree.
//
// Invariant: while a quorum is near, each proposer has one round of the least length in a streak, and all else comes out of the streak's slack.
// So an honest proposer has its turn within [LongestWait]. Once more rounds of one height have failed than a minority has, nothing is limited.
type Budget struct {
	g        *genesis.Genesis
	minority int
	slack    time.Duration // of a streak
	reserved time.Duration // of that, for its backlog

	streak streak        // the heights before this one
	turns  []turn        // this height's; the last is under way
	spent  time.Duration // by those, beyond what was set aside for them
	repeat bool          // the proposer has had a turn in the streak
	tight  bool          // it can't afford every step of growth
	extra  int           // steps of growth that the round's block needs: see Expect
}

// NewBudget is for a streak that begins at a height on which so many builders vote.
func NewBudget(g *genesis.Genesis, builders int) Budget {
	minority := minorityOf(builders)
	b := Budget{g: g, minority: minority, slack: LongestWait(g, builders) - besideRounds(g) - time.Duration(minority)*(leastRound(g)+aftermath(g))}
	b.tight = runsOut(b)
	return b
}

func minorityOf(builders int) int { return builders - Quorum(builders) }

// left is the slack that the present round may use.
func (b *Budget) left() time.Duration {
	left := b.slack - b.reserved - b.streak.debt() - b.spent
	if b.repeat {
		left -= leastRound(b.g)
	}
	return left
}

// Begin is for each round, with its proposer.
func (b *Budget) Begin(proposer int) {
	b.turns, b.repeat = append(slices.Clip(b.turns), turn{builder: proposer}), b.streak.has(proposer)
}

// Expect is for each round, with the items that are waiting. The first timeout suits one interval's load, and in that time a backlog would
// drain too slowly. So a round gets the time for as much of it as a block holds, out of the slack. Without slack, its proposer takes less: see [Sizer].
func (b *Budget) Expect(waiting int) {
	lacking := time.Duration(min(waiting, b.g.BlockItems()))*proposingPerItem - ProposeTimeout(b.g, 0)
	b.extra = int((max(0, lacking) + roundGrowth - 1) / roundGrowth)
}

// Allowance is the steps of growth that a round with so many can afford to add, for what it expects.
func (b *Budget) Allowance(round, steps int) int {
	return max(0, b.Growth(round, steps+b.extra)-steps)
}

// Reserve keeps back from the slack the time that the streak's backlog will take at a rating. If the slack can't cover that, a part
// would bound nothing, and only shorten honest rounds. See [CoversBacklog].
func (b *Budget) Reserve(itemsPerS, builders int) {
	if b.reserved = 0; CoversBacklog(b.g.Raised(itemsPerS), builders) {
		b.reserved = drainTime(b.g.Raised(itemsPerS))
	}
}

// Skips reports whether a round is not worth waiting for: its proposer has had a turn in this streak, and the slack can't pay for another.
func (b *Budget) Skips(round int) bool { return b.repeat && round <= b.minority && b.left() < 0 }

// Next returns the budget of the height after a block, on which so many builders vote. It goes on with the streak until [Budget.Clear].
// The last round has taken some time, and the block is of some age. Both are zero if no quorum was near.
func (b Budget) Next(builders int, decided Head, round int, took, age time.Duration) Budget {
	if took > 0 {
		before := b.spent
		b.Spend(round, took)
		b.spent = max(b.spent, before) // an honest turn that only saw a hostile block through has no time to give back
	}
	last := stint{height: decided.Height, sealer: int(decided.Builder), turns: b.turns, debt: max(0, b.spent), age: age}
	if !b.repeat {
		last.unused = max(0, leastRound(b.g)-took)
	}
	next := NewBudget(b.g, builders)
	next.streak, next.reserved = b.streak.with(b.g, last, next.minority), b.reserved
	next.tight = runsOut(next)
	return next
}

// Rest charges the pause after the last block to that block's turn. It comes before any [Budget.Clear] of that height.
func (b *Budget) Rest(pause time.Duration) {
	if last := len(b.streak) - 1; last >= 0 {
		b.streak = slices.Clone(b.streak)
		b.streak[last].debt += max(0, min(pause, b.g.BlockInterval()+b.g.Tick().Of(MaxAge))-b.streak[last].unused)
	}
}

// MayRest reports whether the slack could pay for a pause after the block at a height, if the streak began with the block before.
// An honest block often lacks something that was only just owed, and a healthy chain must keep its interval.
func (b Budget) MayRest(height uint64, pause time.Duration) bool {
	b.Rest(pause)
	b.Clear(height - 1)
	return b.left() >= 0
}

// Clear begins a new streak at the date of a block, once all that it owed is in some block.
func (b *Budget) Clear(height uint64) {
	if cleared, changed := b.streak.since(b.g, height); changed {
		fresh := Budget{g: b.g, minority: b.minority, slack: b.slack, reserved: b.reserved, streak: cleared}
		b.streak, b.tight, b.repeat = cleared, runsOut(fresh), b.repeat && cleared.has(b.turns[len(b.turns)-1].builder)
	}
}

// runsOut reports whether a budget would cut a check short, if each grew by a step and took all of its timeouts.
func runsOut(b Budget) bool {
	b.tight, b.turns, b.extra = false, nil, 0
	for round := range b.minority + 1 {
		limit, _ := b.Limit(round)
		if limit < 3*ProposeTimeout(b.g, round) {
			return true
		}
		b.Spend(round, limit+ProposeTimeout(b.g, round)/2)
	}
	return false
}

// LongestHalt is how long under a third of so many builders can keep an item waiting, if they let no block through.
// It is [OutlivesHalts], unless there are too many of them for that: each can cost a round, in any deterministic consensus.
func LongestHalt(g *genesis.Genesis, builders int) time.Duration {
	return max(OutlivesHalts, besideRounds(g)+time.Duration(minorityOf(builders)+spareRounds)*leastRound(g))
}

// LongestWait is the same if they also let blocks through that lack the item.
func LongestWait(g *genesis.Genesis, builders int) time.Duration {
	return max(OutlivesHalts, leastWait(g, builders))
}

// leastWait is what a streak costs if it has no more slack than it must.
func leastWait(g *genesis.Genesis, builders int) time.Duration {
	f := time.Duration(minorityOf(builders))
	return besideRounds(g) + (f+spareRounds)*leastRound(g) + f*aftermath(g)
}

// MostBuilders is how many a network can have before its [LongestWait] outlasts an item. Of three, none may be hostile.
func MostBuilders(g *genesis.Genesis) (most int) {
	for most = 3; LongestWait(g, most+1) <= OutlivesHalts; {
		most++
	}
	return most
}

// besideRounds is an item's wait for its row and its way to the builders, the interval after the block that it has just missed, and the honest proposal.
func besideRounds(g *genesis.Genesis) time.Duration {
	return g.Tick().Of(1+genesis.Delivery) + g.BlockInterval() + ProposeTimeout(g, 0)
}

// leastLimit has the first round's timeouts for the proposal and for the prevotes.
func leastLimit(g *genesis.Genesis) time.Duration { return ProposeTimeout(g, 0) * 3 / 2 }

// leastRound adds the votes.
func leastRound(g *genesis.Genesis) time.Duration { return leastLimit(g) + votingTime }

// aftermath is what a hostile turn can cost beyond its round. That is the leeway before it, and then either
// the votes of a round that is skipped or only sees its block through, or the pause after a block that is late and dated ahead.
func aftermath(g *genesis.Genesis) time.Duration {
	return Leeway(g) + max(votingTime, ProposeTimeout(g, 0)+g.Tick().Of(MaxAge)+LeastPause(g)-leastRound(g))
}

// Hurried is how long after a height began the next begins at the latest, if its block earns no whole pause.
func Hurried(g *genesis.Genesis) time.Duration { return leastRound(g) }

// LeastPause is how long after a block's date a builder can be made to begin the next height. Any one builder can do that to all.
// So a short interval, for which the budget has time, is never cut.
func LeastPause(g *genesis.Genesis) time.Duration {
	if g.BlockInterval() <= g.Tick().Of(leastGap) {
		return g.BlockInterval()
	}
	return g.Tick().Of(MaxAge)
}

// SoonestAfter is the earliest that a builder can be made to begin the height after a head's.
// The head's own height had a least pause before it, and may take until it is [Hurried]. So two blocks in a row can't both be close.
func SoonestAfter(g *genesis.Genesis, h Head) item.Time {
	return max(h.Date(), h.DateBefore().Add(Hurried(g))).Add(LeastPause(g))
}

// MayBeHostile reports whether a round and all before it may be hostile builders' turns.
// If such a round's proposer is silent while a quorum is near, that is no reason to wait longer for the next.
func (b *Budget) MayBeHostile(round int) bool { return round < b.minority }

// Limit is how soon after a round's start a builder stops waiting for segments, for the block's date and for prevotes.
// It reports false if the round may take all of its timeouts.
func (b *Budget) Limit(round int) (time.Duration, bool) {
	limit, whole := leastLimit(b.g)+max(0, b.left()), b.longestTimeout(round)*7/2 // the proposal, twice that to vet it, and the prevotes
	return min(limit, whole), round <= b.minority && limit < whole
}

// Voting is how long after its limit a round stops waiting for precommits, which must leave them the time for their way.
const Voting = votingTime / 2

// stretches reports whether a round may leave out steps of growth.
func (b *Budget) stretches(round int) bool { return b.tight && 0 < round && round <= b.minority }

func (b *Budget) longestTimeout(round int) time.Duration {
	if b.stretches(round) {
		return ProposeTimeout(b.g, max(b.minority+1, round+b.extra))
	}
	return ProposeTimeout(b.g, round+b.extra)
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

// SpendPass is for a first round that its proposer gave up. An honest builder may do that, so nothing was set aside for the round.
func (b *Budget) SpendPass(took time.Duration) {
	before := b.spent
	b.Spend(0, took)
	b.spent = max(b.spent, before+b.turns[0].took)
}

// Spend is for a round that has ended. One that took far longer than its limit was held up by some other fault, and costs no more for that.
func (b *Budget) Spend(round int, took time.Duration) {
	limit, _ := b.Limit(round)
	took = min(took, limit+ProposeTimeout(b.g, round)/2+NearWithin)
	if b.spent += took; !b.repeat {
		b.spent -= leastRound(b.g)
	}
	if len(b.turns) > 0 {
		b.turns[len(b.turns)-1].took = took
	}
}
