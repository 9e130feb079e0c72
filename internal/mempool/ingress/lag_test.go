package ingress

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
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
			l.note(v, reach{height: height, builder: true}, now, tick)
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
		l.note(Vouching{Waited: now}, reach{height: min(1, at/7), builder: true}, now, tick)
	}
	knownbug.Expect(t, 962, l.until > 0, "short lives are refused until %v", l.until)
}

// A segment leaves in each tick, and none is vouched for. A block comes in every fourth tick, and takes those that have waited for seven.
func TestALagShowsThoughBlocksKeepTakingTheOldestSegments(t *testing.T) {
	const tick = set.Cadence(set.DefaultTick)
	var l lag
	for at := range 20 {
		oldest := max(0, at/4*4-7)
		l.note(Vouching{Waited: tick.Of(set.Ticks(at - oldest))}, reach{height: uint64(at / 4), builder: true}, tick.Of(set.Ticks(at)), tick)
	}
	if l.until == 0 {
		t.Error("every segment waits for 7 to 11 ticks amid blocks, and the relay sees no lag")
	}
}

// A segment leaves at tick 10, and waits for eight. A block comes in every fourth tick.
func TestAWaitCountsWholeUnlessSomethingSuggestsACut(t *testing.T) {
	const tick = set.Cadence(set.DefaultTick)
	for name, c := range map[string]struct {
		brokenAt, noBlockAt int
		lags                bool
	}{
		"nothing does":       {lags: true},
		"a link breaks":      {brokenAt: 13},
		"a block is missing": {noBlockAt: 12},
	} {
		var l lag
		r := reach{builder: true}
		for at := 1; at < 40; at++ {
			var v Vouching
			if 10 < at && at <= 18 {
				v.Waited = tick.Of(set.Ticks(at - 10))
			}
			if r.broken = at == c.brokenAt; at%4 == 0 && at != c.noBlockAt {
				r.height++
			}
			l.note(v, r, tick.Of(set.Ticks(at)), tick)
		}
		if lagged := l.until > 0; lagged != c.lags {
			t.Errorf("%s: short lives are refused until %v", name, l.until)
		}
	}
}

// A relay whose segment waits tries one builder after another, and between two it hears none. A block comes at tick 4.
func TestATickWithNoBuilderLosesNoSignButAnOutageDoes(t *testing.T) {
	const tick, back = set.Cadence(set.DefaultTick), 12
	for lost, lags := range map[uint64]bool{back - 1: true, back - 6: false} {
		var l lag
		for at := range uint64(back + 1) {
			now := tick.Of(set.Ticks(at))
			l.note(Vouching{Waited: now}, reach{height: min(1, at/4), builder: at < lost || at == back, broken: true}, now, tick)
			if lagged := l.until > 0; lagged != (lags && at == back) {
				t.Errorf("with no builder from tick %d: at tick %d, short lives are refused until %v", lost, at, l.until)
			}
		}
	}
}

func TestALagRefusesOnlyLivesThatItsDeliveryAndTwoBlocksWouldOutlast(t *testing.T) {
	g, l := &genesis.Genesis{BlockIntervalMs: 2000}, lag{until: time.Minute}
	if l.wait(0, g) != 14*time.Second || l.wait(l.until, g) != 0 {
		t.Error("want a life of 13 s refused in a lag, and neither one of 14 s, nor any after the lag")
	}
}

// A segment leaves at tick 0, and never gets its vouchers. A block comes in every fourth tick, until a cut at tick 40.
func TestALongLagRefusesLongerLivesButACutAddsNothing(t *testing.T) {
	const tick = set.Cadence(set.DefaultTick)
	var l lag
	for at := range uint64(80) {
		now := tick.Of(set.Ticks(at))
		l.note(Vouching{Waited: now}, reach{height: min(at, 40) / 4, builder: true}, now, tick)
	}
	if wait := l.wait(tick.Of(80), &genesis.Genesis{BlockIntervalMs: 2000}); wait != 44*time.Second {
		t.Errorf("after a lag of 20 s, lives under %v are refused; want twice the lag, and two blocks", wait)
	}
}
