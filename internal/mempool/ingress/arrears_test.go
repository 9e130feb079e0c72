package ingress

import (
	"testing"

	"github.com/tidewater-chain/tidewater/set"
)

func builders(nodes ...int) (b set.Bitmap) {
	for _, n := range nodes {
		b.Add(n)
	}
	return b
}

// A segment leaves at tick 0, and the relay hears the same of the builders until tick 20.
func TestARelayShutsOnlyWhileMostBuildersAreShortAndItsSegmentsAreLate(t *testing.T) {
	const tick = set.Cadence(set.DefaultTick)
	general := rumours{short: builders(0, 1, 2, 3), others: builders(4, 5), ownAt: 1}
	for name, c := range map[string]struct {
		heard       rumours
		vouched     int
		from, until int // the ticks in which it is shut
	}{
		"a shortage":                       {general, 10, 4, 11},
		"a shortage that delivers in time": {general, 3, 0, 0},
		"a shortage, and then a cut":       {general, 100, 4, 27},
		"a cut":                            {rumours{}, 100, 0, 0},
		"one builder, and all its feeds":   {rumours{short: builders(0), ownAt: 1}, 100, 0, 0},
		"half of the builders":             {rumours{short: builders(0, 1, 2), others: builders(3, 4, 5), ownAt: 1}, 100, 0, 0},
		"all but one of its own":           {rumours{short: builders(0, 1, 2, 3), ownAt: 1, denied: true}, 100, 0, 0},
	} {
		var a arrears
		for at := range 60 {
			var v Vouching
			now := tick.Of(set.Ticks(at))
			if at < c.vouched {
				v = Vouching{Waited: now, Lacking: true}
			}
			if at == 20 {
				c.heard = rumours{}
			}
			if a.note(c.heard, v, now, tick); a.shut(now) != (c.from <= at && at < c.until) {
				t.Errorf("%s: at tick %d the relay is shut: %v", name, at, a.shut(now))
			}
		}
	}
}
