package overlay

import (
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/set"
)

// A builder that has the cores to fold all of its feeds at once asks them to align. Each then closes its segment
// so that its proof lands in a slot shortly before the builder's export, and the builder exports as soon as all have landed.
const (
	// LandBy is how long after the feeds' closing time the last slot is.
	LandBy set.Ticks = 0.26
	// An aligned feed closes at that time, or up to MostAdvance sooner. Its own tick is at the soonest, and its fold must end before the next.
	MostAdvance set.Ticks = 0.4
	// The builder ticks Lead before the closing time, since a tick's step is long, and would hold up the first proofs to land.
	Lead set.Ticks = 0.15
)

// clearOfEnds keeps relays' phases from a tick's ends, where a small correction of the clock would change a segment's row.
const clearOfEnds set.Ticks = 0.05

// Aligned returns how long after a row's start the feeds of a builder that aligns them tick, and their closing time.
// The golden ratio spreads any run of seats evenly over the tick, so that relays that share a machine don't fold at once.
func Aligned(g *genesis.Genesis, builder genesis.Node) (feeds, closes time.Duration) {
	_, part := math.Modf(float64(builder-len(g.Relays)) * math.Phi)
	feeds = g.Tick().Of(clearOfEnds + (1-2*clearOfEnds)*set.Ticks(part)).Round(time.Millisecond)
	return feeds, feeds + g.Tick().Of(MostAdvance).Round(time.Millisecond)
}

// Home is the builder that a relay feeds first, while every seat is taken and all are healthy.
func (l *Layout) Home(relay genesis.Node) genesis.Node { return l.feedOf(l.g.Seat(relay)).choice(0) }

// UsualFeeds is about how many feeds each builder then has.
func UsualFeeds(g *genesis.Genesis) int {
	each := ceilDiv(len(g.Relays), len(g.Builders))
	if MaxBuilderLinks*ceilDiv(g.ShardSize(0), len(g.Builders)) <= usualFeeds(g) {
		each *= MaxBuilderLinks
	}
	return min(each, usualFeeds(g)*g.ShardCount())
}
