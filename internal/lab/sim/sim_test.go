package sim_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

// file is a scenario with 10 s of light load. More lines may follow, from within [network].
func file(relays, builders int, blocks, more string) string {
	return fmt.Sprintf(`
name = "test"
seed = 1
[[load]]
from = "0s"
until = "10s"
items_per_s = 30
senders = 8
lifetime = ["12s", "14s"]
invalid_share = 0.1
[network]
relays = %d
builders = %d
rated_items_per_s = 30
block_interval = %q
%s`, relays, builders, blocks, more)
}

func fault(kind scenario.FaultKind, relays, at, lasts string) string {
	table := fmt.Sprintf("\n[[fault]]\nkind = %q\nrelays = %q\nat = %q\nfor = %q\n", kind, relays, at, lasts)
	if kind == scenario.Delay || kind == scenario.Skew {
		table += "by = \"2s\"\n"
	}
	return table
}

func run(t *testing.T, file string, options sim.Options) (*record.Record, *audit.Result) {
	t.Helper()
	plan, err := scenario.Parse([]byte(file))
	if err != nil {
		t.Fatal(err)
	}
	rec, err := sim.Run(t.Context(), plan, options)
	if err != nil {
		t.Fatal(err)
	}
	return rec, fixture.Must(audit.Check([]*record.Record{rec}))
}

func TestARunReplaysExactlyOnAnyNumberOfThreads(t *testing.T) {
	trouble := `round_trip = ["20ms", "200ms"]`
	for i, kind := range scenario.FaultKinds {
		trouble += fault(kind, fmt.Sprint(i), fmt.Sprint(i*700, "ms"), "2s")
	}
	trouble += fault(scenario.Starve, "10-14", "1s", "2s") + "cores = 1\n"
	trouble += fault(scenario.Line, "15", "2s", "2s") + "down_mbit = 50\nup_mbit = 25\n"
	for i, kind := range scenario.HostileKinds {
		trouble += fmt.Sprintf("[[hostile]]\nkind = %q\nrelays = \"%d\"\nfrom = \"5s\"\n", kind, 20+i)
	}
	first, result := run(t, file(32, 4, "2s", trouble), sim.Options{Threads: 1})
	if !result.Passed() || result.Included == 0 {
		t.Errorf("%d items were included, with the violations %v", result.Included, result.Violations)
	}
	if again, _ := run(t, file(32, 4, "2s", trouble), sim.Options{Threads: 8}); !reflect.DeepEqual(first, again) {
		t.Error("eight threads made another record than one did")
	}
}

func TestASlowProverKeepsThePromisesOnALongTick(t *testing.T) {
	for _, tick := range []time.Duration{1500 * time.Millisecond, genesis.LongestTick} {
		t.Run(tick.String(), func(t *testing.T) {
			t.Parallel() // networks with different ticks share nothing
			more := fmt.Sprintf("prover = \"flock\"\nproof_kib = [200, 300]\ntick = %q\n", tick) + fault(scenario.Kill, "0-3", "5s", "2s")
			long := strings.NewReplacer(`["12s", "14s"]`, `["60s", "70s"]`, `until = "10s"`, `until = "30s"`)
			_, result := run(t, long.Replace(file(24, 2, "6s", more)), sim.Options{})
			if !result.Passed() || result.Included < 600 || result.TickMs != int(tick.Milliseconds()) {
				t.Errorf("%d items were included, with the violations %v", result.Included, result.Violations)
			}
		})
	}
}

// Cut off from the start, relay 0 has the only copy of what it accepts.
func TestEachFaultLeavesItsMark(t *testing.T) {
	alone := "[[fault]]\nkind = \"partition\"\nrelays = \"0\"\nbuilders = \"0\"\nat = \"0s\"\nfor = \"6s\"\n"
	lost := func(r *audit.Result) bool { return r.Excuses["its relay's disk was lost"] > 0 }
	for kind, marked := range map[scenario.FaultKind]func(*audit.Result) bool{
		scenario.Kill:      func(r *audit.Result) bool { return r.Unanswered > 0 && !lost(r) },
		scenario.PowerLoss: func(r *audit.Result) bool { return r.Unanswered > 0 && !lost(r) },
		scenario.Wipe:      lost,
		scenario.Rollback:  lost,
		scenario.Pause:     func(r *audit.Result) bool { return r.Unanswered == 0 && r.Excuses["its relay was down"] > 0 },
		scenario.DiskFull:  func(r *audit.Result) bool { return r.Refusals["disk_failing"] > 0 },
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			_, result := run(t, file(4, 2, "0s", alone+fault(kind, "0", "4s", "2s")), sim.Options{Threads: 1})
			if !result.Passed() || !marked(result) {
				t.Errorf("violations %v, excuses %v, refusals %v, %d unanswered", result.Violations, result.Excuses, result.Refusals, result.Unanswered)
			}
		})
	}
}

func TestDistanceAndTheProverCostTime(t *testing.T) {
	wait := func(network string) float64 {
		_, result := run(t, file(6, 1, "0s", network), sim.Options{Threads: 1})
		return result.WaitTicks.P50
	}
	free, rated := wait(`prover = "free"`), wait(`prover = "rated"`)
	if far := wait(`round_trip = ["200ms", "200ms"]`); free >= rated || far < rated+0.15 {
		t.Errorf("the median wait is %.2f ticks with a free prover, %.2f with the rated one, and %.2f at 100 ms a hop", free, rated, far)
	}
}

func TestAHealthyRunExcusesNothing(t *testing.T) {
	_, result := run(t, file(6, 1, "0s", ""), sim.Options{})
	if !result.Passed() || result.Accepted != result.Sent || result.PairsExcused > 0 {
		t.Errorf("%d of %d accepted; excuses %v, violations %v", result.Accepted, result.Sent, result.Excuses, result.Violations)
	}
}

func TestTheLabRunsAShapeWithMoreBuildersThanANetworkMayHave(t *testing.T) {
	if _, result := run(t, strings.Replace(file(4, 4, "50s", ""), `["12s", "14s"]`, `["100s", "110s"]`, 1), sim.Options{}); result.Included == 0 {
		t.Errorf("%d items were accepted, with the refusals %v", result.Accepted, result.Refusals)
	}
}
