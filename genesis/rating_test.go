package genesis

import "testing"

func TestEverySegmentFitsABlockAfterAnyRaise(t *testing.T) {
	for _, tick := range []int{500, 1000, 3000} {
		for rating := 1; rating <= 200; rating++ {
			g := &Genesis{RatedItemsPerS: rating, BlockIntervalMs: 1000, TickMs: int64(tick), SegmentItems: 10 * rating}
			if ceiling := g.Raised(g.MostGranted()).SegmentCeiling(); ceiling > g.BlockItems() {
				t.Fatalf("from a rating of %d, with a tick of %d ms, a segment may have %d items and a block %d", rating, tick, ceiling, g.BlockItems())
			}
		}
	}
}

func TestARaiseLeavesABlockRoomForASlowRound(t *testing.T) {
	for _, c := range []struct{ first, intervalMs, most, granted int }{
		{20, 500, 600, 3000}, {20, 1000, 600, 1500}, {20, 10_000, 150, 150}, {20_000, 1000, 80_000, 200_000}, {100_000, 1000, 100_000, 200_000},
	} {
		g := &Genesis{RatedItemsPerS: c.first, BlockIntervalMs: int64(c.intervalMs), SegmentItems: 64}
		if g.MostRating() != c.most || g.MostGranted() != c.granted {
			t.Errorf("%+v: it can be raised to %d, and may have been to %d", c, g.MostRating(), g.MostGranted())
		}
	}
}
