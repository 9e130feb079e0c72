//go:build sweeps

package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

const starvedFrom = 2 * time.Second

// starveABuilder returns when the builder's status first said that it was not ready, or 0.
func starveABuilder(t *testing.T, stolen float64) (unreadyAt time.Duration, _ *audit.Result) {
	t.Helper()
	const slow = 192 + 6
	costs := cost.Measured()
	costs[cost.Step] = float64(200 * time.Microsecond) // so that a small network can fill its loop
	_, result := run(t, fmt.Sprintf(`name = "steal"
seed = 1
network = {relays = 192, builders = 10, shards = 4, fan_in = 4, rated_items_per_s = 800, block_interval = "0s", round_trip = ["20ms", "200ms"]}
load = [{from = "0s", until = "8s", items_per_s = 500, lifetime = ["10s", "10s"]}]
fault = [{kind = "steal", at = "%[1]v", for = "8s", builders = "6", share = %[2]v}, {kind = "starve", at = "%[1]v", for = "8s", builders = "6", cores = 1}]`, starvedFrom, stolen),
		sim.Options{Costs: costs, Wrap: func(c core.Config, m core.Machine) core.Machine {
			if c.Self != slow {
				return m
			}
			return spy{m, func(at time.Duration, _ []core.Effect) {
				if unreadyAt == 0 && at > starvedFrom && !m.Status().Ready {
					unreadyAt = at
				}
			}}
		}})
	return unreadyAt, result
}

func TestABuilderThatIsASecondBehindForWantOfCoresKeepsAShortagesTerms(t *testing.T) {
	t.Parallel()
	const mostByBug942 = 300
	_, result := starveABuilder(t, 0.84) // whether or not it said that it was ready
	late := result.ShortMachines.PairsLate
	if late > mostByBug942 || len(result.Violations) > 0 {
		t.Errorf("%d of its %d pairs were late: %v", late, result.Accepted, result.Violations)
	}
	knownbug.Expect(t, 942, 100*late > result.Accepted, "%d of its %d pairs were late", late, result.Accepted)
}

func TestASwampedBuilderSaysSoBeforeTheItemsOfItsShortageAreDue(t *testing.T) {
	t.Parallel()
	if unreadyAt, _ := starveABuilder(t, 0.93); unreadyAt == 0 || unreadyAt > starvedFrom+3*time.Second {
		t.Errorf("it lost its cores at %v, and was not ready at %v", starvedFrom, unreadyAt)
	}
}
