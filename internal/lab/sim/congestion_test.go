package sim

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

// These are the round trips that experiments/lines measured on real TCP, beyond the half that any message takes.
func TestSlowStartTakesTheRoundTripsThatWereMeasured(t *testing.T) {
	const ms = time.Millisecond
	for _, want := range []struct {
		roundTrip    time.Duration
		fillers      bool
		first, later time.Duration
	}{{20 * ms, false, 3, 2}, {60 * ms, false, 3, 1}, {200 * ms, false, 3, 0}, {20 * ms, true, 3, 0}, {60 * ms, true, 3, 0}, {200 * ms, true, 3, 0}} {
		c, got := congestion{roundTrip: want.roundTrip}, want
		if want.fillers {
			c.fillerEvery = p2p.FillerEvery(c.roundTrip)
		}
		got.first = c.leaves(0, 128<<10) / c.roundTrip
		for now := 500 * ms; now < 10*time.Second; now += 500 * ms {
			got.later = (c.leaves(now, 128<<10) - now) / c.roundTrip
		}
		if got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}
