package sim_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

func TestAcknowledgementsComeWithinATick(t *testing.T) {
	_, r := run(t, file(12, 4, "0s", `round_trip = ["20ms", "200ms"]`), sim.Options{})
	tick := float64(r.TickMs)
	if !r.Passed() || r.SyncMs.P99 > tick || r.AckMs.P99 > 2*tick || len(r.Refusals) > 0 {
		t.Fatalf("at p99 a sync took %v ms and an acknowledgement %v; refusals: %v; violations: %v", r.SyncMs.P99, r.AckMs.P99, r.Refusals, r.Violations)
	}
	knownbug.Expect(t, 102, r.AckMs.P99 > tick, "the p99 is %v ms", r.AckMs.P99)
}
