package genesis

import "testing"

func TestEverySegmentFitsABlockAfterAnyRaise(t *testing.T) {
	for _, tick := range []int{500, 1000, 3000} {
		for rating := 1; rating <= 200; rating++ {
			g := &Genesis{RatedItemsPerS: rating, BlockIntervalMs: 1000, TickMs: int64(tick), SegmentItems: 10 * rating}
			if ceiling := g.Raised(g.MostRating()).SegmentCeiling(); ceiling > g.BlockItems() {
				t.Fatalf("from a rating of %d, with a tick of %d ms, a segment may have %d items and a block %d", rating, tick, ceiling, g.BlockItems())
			}
		}
	}
}
