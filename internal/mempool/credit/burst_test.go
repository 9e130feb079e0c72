package credit

import "testing"

func TestOnlyABurstThatThePromiseHasRoomForSetsNoLevel(t *testing.T) {
	const origins = 20 // so that 50 items each are the rating
	for _, c := range []struct {
		name                 string
		before, burst, ticks int
		level                bool
	}{
		{"a short one on a full load", 48, 75, 4, false},
		{"a long and mild one", 48, 62, 14, true},
		{"more than the leeway", 48, 100, 4, true},
		{"on a load that is over the rating already", 52, 75, 4, true},
		{"on a load that leaves room to repay it", 25, 75, 4, true},
	} {
		n, level := newNode(network(origins, 1, 2000), false), false
		n.run(2*window, func(int) (int, int) { return c.before, 0 })
		for tick := range c.ticks + maxLag {
			items := c.before
			if tick < c.ticks {
				items = c.burst
			}
			n.run(1, func(int) (int, int) { return items, 0 })
			level = level || n.terms.overloaded()
		}
		if level != c.level {
			t.Errorf("%s: a level is set: %v, want %v", c.name, level, c.level)
		}
	}
}
