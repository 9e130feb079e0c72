package genesis

import (
	"cmp"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// quickItems is how many a builder derives a batch from in about a tick.
const quickItems = 400_000

// leastSpan is how much of a raised rating a block must hold, however short the interval. A block can take 2.5 s with no fault,
// a third of the blocks may be hostile and empty, and admission allows 125%.
const leastSpan = 5 * time.Second

// Raised returns the same network at a higher rating, with the limits that follow from that. Its ID is the same.
// The result is for reading limits, and is no genesis file.
func (g *Genesis) Raised(itemsPerS int) *Genesis {
	raised := *g.Founding()
	raised.founding, raised.RatedItemsPerS, raised.SegmentItems = g.Founding(), itemsPerS, g.ceilingAt(itemsPerS)
	return &raised
}

// Founding returns the genesis as its file has it.
func (g *Genesis) Founding() *Genesis { return cmp.Or(g.founding, g) }

// BlockItems is a block's room: two intervals at the first rating, so that the backlog of a halt drains as fast as it grew.
// While that is quick to derive, it is more, up to all that this rating can keep alive. Commits bind it, so it never changes.
func (g *Genesis) BlockItems() int {
	g = g.Founding()
	ratedIn := func(d time.Duration) int { return g.RatedItemsPerS * int(d.Milliseconds()) / 1000 }
	alive := ratedIn(item.MaxLifetime) * 5 / 4 // admission allows 125%
	return max(ratedIn(2*g.BlockInterval()), min(alive, quickItems), g.SegmentCeiling())
}

// MostRating is how far the builders can raise the rating: until a block holds just two intervals of it, or leastSpan.
func (g *Genesis) MostRating() int { return g.ratingFor(max(2*g.BlockInterval(), leastSpan)) }

// MostGranted is the highest rating that an amendment can stand for. Some were granted with no regard to leastSpan, and they stay in force.
func (g *Genesis) MostGranted() int { return g.ratingFor(2 * g.BlockInterval()) }

// ratingFor is the rating that fills a block in some time, unless the first rating is higher or can't be raised.
func (g *Genesis) ratingFor(span time.Duration) int {
	if g = g.Founding(); g.BlockIntervalMs == 0 || g.Engine != "" {
		return g.RatedItemsPerS
	}
	return max(g.RatedItemsPerS, min(maxRating, g.BlockItems()*1000/int(span.Milliseconds())))
}

// MostCeiling is the ceiling at that rating. Messages have room for it, since a node may not have heard of a raise.
func (g *Genesis) MostCeiling() int { return g.ceilingAt(g.MostGranted()) }

// ceilingAt grows in proportion to the rating, until it holds a full bundle, and all that one relay could take. A block takes only whole segments, so none may be larger.
func (g *Genesis) ceilingAt(itemsPerS int) int {
	g = g.Founding()
	first, useful := g.SegmentCeiling(), max(SmallCeiling, min(itemsPerS, gatewayItemsPerS)*int(g.Tick().Length().Milliseconds())/800)
	return max(first, min(first*itemsPerS/max(1, g.RatedItemsPerS), useful, g.BlockItems()))
}
