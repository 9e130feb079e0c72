package ingress

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/set"
)

// A segment leaves at tick 0. A block comes in every fourth tick, but for those of a cut.
func TestOnlyAWaitWithTheBuildersInReachIsALag(t *testing.T) {
	const tick = set.Cadence(set.DefaultTick)
	for name, c := range map[string]struct {
		cutFrom, healed, vouched int
		lags                     bool
	}{
		"in time":              {vouched: 7},
		"late":                 {vouched: 14, lags: true},
		"in time after a cut":  {cutFrom: 1, healed: 60, vouched: 67},
		"late after a cut too": {cutFrom: 1, healed: 60, vouched: 70, lags: true},
	} {
		var l lag
		var height uint64
		for at := range 100 {
			var v Vouching
			now := tick.Of(set.Ticks(at))
			if at < c.vouched {
				v.Waited = now
			}
			if at%4 == 0 && (at < c.cutFrom || at >= c.healed) {
				height++
			}
			l.note(v, tip{height: height}, now, tick)
		}
		if lagged := l.until > 0; lagged != c.lags || l.until > tick.Of(set.Ticks(c.vouched)+shortageDelivery) {
			t.Errorf("%s: the segment had its vouchers at tick %d, and short lives are refused until %v", name, c.vouched, l.until)
		}
	}
}

// A segment leaves at tick 0, and gets no vouchers. At tick 7 the relay hears of a block from before that, as from a builder on its own side of a cut.
func TestOldNewsInACutIsNoLag(t *testing.T) {
	const tick = set.Cadence(set.DefaultTick)
	const oldNews, never set.Ticks = 7, 100
	for name, c := range map[string]struct{ freshNews, lagsFrom set.Ticks }{
		"the cut lasts":        {freshNews: never, lagsFrom: never},
		"the cut heals":        {freshNews: 20, lagsFrom: 20 + vouchedWithin},
		"blocks are only slow": {freshNews: 11, lagsFrom: oldNews + vouchedWithin},
	} {
		var l lag
		for at := set.Ticks(0); at < 40; at++ {
			now := tick.Of(at)
			var last tip
			switch {
			case at >= c.freshNews:
				last = tip{height: 2, age: tick.Of(at - c.freshNews + 1)}
			case at >= oldNews:
				last = tip{height: 1, age: tick.Of(at + 1)}
			}
			l.note(Vouching{Waited: now}, last, now, tick)
			if refuses := now < l.until; refuses != (at >= c.lagsFrom) {
				t.Errorf("%s: at tick %v, short lives are refused: %v", name, at, refuses)
				break
			}
		}
	}
}

// The same cut heals six ticks after the old news, and the segment has its vouchers two ticks later.
func TestACutThatHealsSoonAfterOldNewsIsNoLag(t *testing.T) {
	const tick = set.Cadence(set.DefaultTick)
	var l lag
	for at := range uint64(15) {
		now := tick.Of(set.Ticks(at))
		v := Vouching{Waited: now}
		if at >= 13 {
			v.LateAt = tick.Of(13) // for an earlier segment
		}
		l.note(v, tip{height: min(1, at/7), age: now + tick.Length()}, now, tick)
	}
	knownbug.Expect(t, 962, l.until > 0, "short lives are refused until %v", l.until)
}
