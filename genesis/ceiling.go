package genesis

import "github.com/tidewater-chain/tidewater/item"

const (
	// A ceiling of mostCeiling is a message of 8 MiB, and a position in a segment has 16 bits.
	leastCeiling, mostCeiling = 64, 1 << 14
	// SmallCeiling is the highest for which messages need no more than their least sizes.
	SmallCeiling = 1024
	// gatewayItemsPerS is the single submissions that one machine's cores and disk can take.
	gatewayItemsPerS = 4000
)

// SegmentCeiling is the most items that a segment may hold. It is part of the proof's relation, and rises only with the rating: see Raised.
func (g *Genesis) SegmentCeiling() int {
	if g.SegmentItems != 0 {
		return g.SegmentItems
	}
	wholeRating := int(1.25 * g.RatedPerTick())
	bySize := max(160, max(640_000, 64*int(g.RatedPerTick()))/len(g.Relays))
	return max(leastCeiling, min(wholeRating, bySize, SmallCeiling))
}

// AmpleCeiling is the SegmentItems for a new network: high enough that credit alone limits an honest relay. A relay may
// take the whole rating, as far as one machine can, or a sixth of it. And it may take a full bundle, up to 5 s of the rating.
func (g *Genesis) AmpleCeiling() int {
	perSecond := max(1.25*float64(min(g.RatedItemsPerS, gatewayItemsPerS)), float64(g.RatedItemsPerS)/6)
	bundle := min(SmallCeiling, 5*g.RatedItemsPerS)
	return min(max(int(perSecond*g.Tick().Length().Seconds()), bundle, leastCeiling), mostCeiling)
}

// MaxBundle is the most items that this network's relays take under one proof. A bundle can't be split, so it must fit a segment.
func (g *Genesis) MaxBundle() int { return min(item.MaxBundle, g.SegmentCeiling()) }

// SegmentSubmissions is the most submissions that a relay puts in a segment. A ceiling passes the whole rating only for the sake of bundles.
func (g *Genesis) SegmentSubmissions() int {
	return min(g.SegmentCeiling(), max(leastCeiling, int(1.25*g.RatedPerTick())))
}
