package mesh

import "testing"

func TestOnlyAPeerThatPassesNothingOnIsIdle(t *testing.T) {
	traffic := func(tick int) int { return 100 * min(max(tick-20, 0), 20) } // from tick 20 to tick 40
	for name, c := range map[string]struct {
		proven func(tick int) int
		want   bool
	}{
		"two ticks ahead of us": {func(tick int) int { return traffic(tick + 2) }, false},
		"four ticks behind us":  {func(tick int) int { return traffic(tick - 4) }, false},
		"stops at tick 25":      {func(tick int) int { return traffic(min(tick, 25)) }, true},
	} {
		var tr trial
		idle := false
		for tick := range 60 {
			tr.proven = c.proven(tick)
			idle = tr.idle(traffic(tick)) || idle
		}
		if idle != c.want {
			t.Errorf("%s: idle is %v", name, idle)
		}
	}
}
