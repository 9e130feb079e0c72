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
			l.note(v, height, now, tick)
		}
		if lagged := l.until > 0; lagged != c.lags || l.until > tick.Of(set.Ticks(c.vouched)+shortageDelivery) {
			t.Errorf("%s: the segment had its vouchers at tick %d, and short lives are refused until %v", name, c.vouched, l.until)
		}
	}
}

// A segment leaves as a cut begins. At tick 7 the relay hears of a block from before the cut, from a builder on its own side.
func TestOldNewsInACutIsNoLag(t *testing.T) {
	const tick = set.Cadence(set.DefaultTick)
	var l lag
	for at := range uint64(20) {
		now := tick.Of(set.Ticks(at))
		l.note(Vouching{Waited: now}, min(1, at/7), now, tick)
	}
	knownbug.Expect(t, 962, l.until > 0, "short lives are refused until %v", l.until)
}

// A segment leaves in each tick, and none is vouched for. A block comes in every fourth tick, and takes those that have waited for seven.
func TestALagShowsThoughBlocksKeepTakingTheOldestSegments(t *testing.T) {
	const tick = set.Cadence(set.DefaultTick)
	var l lag
	for at := range 20 {
		oldest := max(0, at/4*4-7)
		l.note(Vouching{Waited: tick.Of(set.Ticks(at - oldest))}, uint64(at/4), tick.Of(set.Ticks(at)), tick)
	}
	if l.until == 0 {
		t.Error("every segment waits for 7 to 11 ticks amid blocks, and the relay sees no lag")
	}
}
