package sim_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

// syncTimes returns, for each relay, the mean time in ms from a send to its sync, for the sends of some seconds.
func syncTimes(t *testing.T, rec *record.Record, from, until record.Time) map[int]float64 {
	t.Helper()
	plan, err := scenario.Parse(rec.Run.Scenario)
	if err != nil {
		t.Fatal(err)
	}
	sends, sums, counts := slices.Collect(plan.Sends()), map[int]float64{}, map[int]float64{}
	for _, a := range rec.Answers {
		if s := sends[a.Seq]; a.Outcome == record.Accepted && from*record.Second <= a.Sent && a.Sent < until*record.Second {
			sums[int(s.Relay)] += float64(a.Answered - a.Waited - record.At(s.At))
			counts[int(s.Relay)]++
		}
	}
	for relay := range sums {
		sums[relay] /= counts[relay]
	}
	return sums
}

func TestAStealStopsEveryNodeOfItsMachinesAndNoOther(t *testing.T) {
	rec, result := run(t, file(6, 1, "0s", fault(scenario.Steal, "0", "2s", "4s")+"share = 0.8\n"), sim.Options{Machines: 3, Cores: 8})
	during, after := syncTimes(t, rec, 2, 5), syncTimes(t, rec, 7, 10)
	for _, m := range rec.Machine.Simulated {
		for _, relay := range m.Nodes {
			if hit := m.Nodes[0] == 0; relay < 6 && (during[relay] > 30 != hit || after[relay] > 30) {
				t.Errorf("relay %d, beside %v, took %.0f ms for an item, and %.0f afterwards", relay, m.Nodes, during[relay], after[relay])
			}
		}
	}
	if !result.Passed() || len(result.ShortMachines.Machines) != 1 || result.ShortMachines.PairsApart == 0 {
		t.Errorf("the audit found %+v, and %v", result.ShortMachines, result.Violations)
	}
}

func TestASlowDiskDelaysItsOwnSyncsUntilItEnds(t *testing.T) {
	rec, _ := run(t, file(6, 1, "0s", fault(scenario.SlowDisk, "0", "2s", "4s")+"by = \"200ms\"\n"), sim.Options{})
	during, after := syncTimes(t, rec, 2, 5), syncTimes(t, rec, 7, 10)
	if during[0] < 200 || during[0] > 430 || during[1] > 20 || after[0] > 20 {
		t.Errorf("the relays took %v ms for an item, and %v afterwards", during, after)
	}
}
