package chain

import (
	"math"
	"sort"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

// Hostile turns leave a backlog. A full block is shared among the relays, so the item that has waited longest may be in the last block of that backlog.
// The functions here take a genesis at the rating of the moment. Timeouts go by the first rating.

// proposingPerItem is what a round allows for each item of a backlog: to apply the last block, and to choose, fold, draft and send the next, on busy cores.
const proposingPerItem = 12 * time.Microsecond

// hurriedPerItem is what the builders are counted on to need for the same, when a round has no more. Those of eight cores take 3 µs.
const hurriedPerItem = 5 * time.Microsecond

// BehindAfter is how long a relay goes on accepting items while the chain does not serve it. That bounds a backlog.
func BehindAfter(g *genesis.Genesis) time.Duration { return 30*time.Second + 2*g.BlockInterval() }

// LeastBlock is the rated load of two intervals, or of two timeouts. A proposer that can draft so much in its turn leaves room for it,
// so no hostile round can make blocks too small for the load.
func LeastBlock(rated *genesis.Genesis) int {
	return int(2 * max(rated.BlockInterval(), ProposeTimeout(rated.Founding(), 0)).Seconds() * float64(rated.RatedItemsPerS))
}

// drainTime is how long the largest backlog takes beyond its first block, in rounds of the least length, while the rated load goes on. It is at most OutlivesHalts.
func drainTime(rated *genesis.Genesis) time.Duration {
	timeout, rating := ProposeTimeout(rated.Founding(), 0), float64(rated.RatedItemsPerS)
	block := float64(min(rated.BlockItems(), max(LeastBlock(rated), int(timeout/hurriedPerItem))))
	backlog := 1.25 * rating * BehindAfter(rated).Seconds() // admission allows 125%
	round := timeout + votingTime
	gain := max(1, block-rating*round.Seconds())
	return min(OutlivesHalts, time.Duration(math.Ceil(max(0, backlog-block)/gain))*round)
}

// CoversBacklog reports whether so many builders' [Budget] keeps back the time for a streak's backlog. Then no item waits for longer than [OutlivesHalts].
// The backlog may have half of the slack, since honest rounds need the rest to take full blocks.
func CoversBacklog(rated *genesis.Genesis, builders int) bool {
	g := rated.Founding()
	free := OutlivesHalts - leastWait(g, builders)
	return drainTime(rated) <= min(free, (free+spareRounds*leastRound(g))/2)
}

// MostTimelyRating is the highest to which so many builders can raise the rating, and still cover its backlog. It may be the first rating.
func MostTimelyRating(g *genesis.Genesis, builders int) int {
	first := g.Founding().RatedItemsPerS
	return first + sort.Search(g.MostRating()-first, func(i int) bool { return !CoversBacklog(g.Raised(first+1+i), builders) })
}
