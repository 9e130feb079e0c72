package search_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/search"
)

// "tidewater search" tries thousands; these are to notice a plain mistake at once.
func TestRandomScenariosKeepEveryPromise(t *testing.T) {
	keepEveryPromise(t, search.Basic, 12)
}

func keepEveryPromise(t *testing.T, family search.Family, count uint64) {
	var tried uint64
	err := search.Run(t.Context(), []search.Family{family}, 1, count, func(_ search.Family, seed uint64, result *audit.Result) {
		tried++
		for _, v := range result.Violations {
			t.Errorf("seed %d: %v", seed, v)
		}
	})
	if err != nil || tried != count {
		t.Fatalf("tried %d of %d: %v", tried, count, err)
	}
}

// By the false time every waiting item has expired, so builders hold none until they have followed the clocks back and caught up.
func TestClocksThatAreAllAnHourAheadLoseNoItem(t *testing.T) {
	const ( // in ticks
		mended    = 30
		following = 13
	)
	result, err := search.Try(t.Context(), fixture.Must(os.ReadFile("testdata/clocks/all-ahead.toml")))
	if err != nil {
		t.Fatal(err)
	}
	const late = "an item was covered late"
	count := map[string]int{}
	most := map[string]int{
		late: 6 * 10 * result.Builders, // what was sent before the nodes stopped
		"a builder was not ready, with no excuse":              result.Builders,
		"coverage was announced without a proof that verifies": result.Builders, // of an item that is dropped at the next tick
	}
	for _, v := range result.Unexpected(result.Excused([]audit.Excuse{{Bug: 240, Percent: 4.6}, {Bug: 241, Percent: 1}})...) {
		if count[v.What] = v.Count; v.Count > most[v.What] {
			t.Error(v)
		}
	}
	if longest := slices.Max(append(result.Timeline.ApartMax, result.WaitTicks.Max)); longest > mended+following || result.Included != result.Accepted {
		t.Errorf("an item waited %.1f ticks, and %d of %d were included", longest, result.Included, result.Accepted)
	}
	knownbug.Expect(t, 241, len(result.Unexpected(241)) < len(result.Violations), "after the restart: %v", result.Violations)
	knownbug.Expect(t, 13, count[late] > 0, "while the false time lasts: %v", result.Violations)
}

func TestTheDrawsReachEveryKindOfTrouble(t *testing.T) {
	faults, hostile := map[scenario.FaultKind]bool{}, map[scenario.HostileKind]bool{}
	for seed := range uint64(500) {
		plan, err := scenario.Parse(search.Basic.Scenario(seed))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, o := range plan.Outages {
			if faults[o.Kind] = true; o.Until >= plan.Loads[0].Until.Duration {
				t.Errorf("seed %d: no load follows the %s", seed, o.Kind)
			}
		}
		for _, h := range plan.Hostile {
			hostile[h.Kind] = true
		}
	}
	if len(faults) != len(scenario.FaultKinds) || len(hostile) != len(scenario.HostileKinds) {
		t.Errorf("only %v and %v were drawn", faults, hostile)
	}
}

func TestSeedsDrawWhatTheyAlwaysHave(t *testing.T) {
	for family, want := range map[search.Family]string{
		search.Basic:    "b33333c506b34c0eeadf0a239d71d26d428a6d956e87ce15c933736b22ac6d08",
		search.Harsh:    "36cd274ea98f56f03c7eaa9c3897d4de2975b1bd549b708a985eaeaaeeaea74c",
		search.Traitors: "0533020bdbc38d28dc4a0f0734e4f3c553e732239facc4c6d8c0ed5c0f3cbccd",
	} {
		files := sha256.New()
		for seed := range uint64(300) {
			// The traitors' bound on refusals has another name, and their builders change seats at once only if the file says so.
			file := bytes.Replace(family.Scenario(1+seed), []byte("no_exit_queue = true\n"), nil, 1)
			files.Write(bytes.Replace(file, []byte("max_refused_within_rating"), []byte("max_refused_share"), 1))
		}
		if got := fmt.Sprintf("%x", files.Sum(nil)); got != want {
			t.Errorf("seeds 1 to 300 of the %s family hash to %s, want %s", family, got, want)
		}
	}
}

func TestTheHarshDrawsReachEveryKindOfTrouble(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(5000) {
		plan, err := scenario.Parse(search.Harsh.Scenario(seed))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		n, hostile := plan.Network, 0
		drawn[fmt.Sprint(n.Shards, " shards")], drawn[fmt.Sprint("fan-in ", n.FanIn)] = true, true
		for _, o := range plan.Outages {
			drawn[string(o.Kind)] = true
		}
		for relay := range n.Relays {
			if turn, ok := plan.Turn(relay); ok {
				hostile++
				drawn[turn.Attack] = true
				drawn[fmt.Sprint(turn.Kind, " at ", relay)] = true
				drawn[fmt.Sprint(turn.Kind, " rated ", n.RatedItemsPerS)] = true
			}
		}
		if hostile > max(1, n.Relays/10) {
			t.Errorf("seed %d: %d of %d relays are hostile", seed, hostile, n.Relays)
		}
	}
	want := []string{"1 shards", "4 shards", "fan-in 4", "fan-in 8", "starve", "line", "kill", "stall rated 2000", "squat rated 2000"}
	for _, kind := range scenario.ColludingKinds {
		want = append(want, scenario.FirstAttacks(kind)...)
		want = append(want, string(kind)+" at 0", string(kind)+" at 25")
	}
	for _, what := range want {
		if !drawn[what] {
			t.Errorf("%q was never drawn", what)
		}
	}
}

func TestTheTraitorsDrawsReachEveryKindOfTrouble(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(3000) {
		plan, err := scenario.Parse(search.Traitors.Scenario(seed))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		n, hostile := plan.Network, map[bool]int{}
		for node := range n.Nodes() {
			if turn, ok := plan.Turn(node); ok {
				hostile[plan.IsBuilder(node)]++
				drawn[fmt.Sprint(turn.Kind, " ", plan.IsBuilder(node))] = true
			}
		}
		for _, c := range plan.PlannedChanges() {
			drawn[fmt.Sprint(c.Kind, " ", plan.IsBuilder(c.Nodes[0]))] = true
			if plan.IsBuilder(c.Nodes[0]) && !n.NoExitQueue {
				t.Errorf("seed %d: a builder's %s would outlast the run in the exit queue", seed, c.Kind)
			}
		}
		if hostile[true] == 0 || 3*hostile[true] >= n.Builders || hostile[false] > max(1, n.Relays/10) {
			t.Errorf("seed %d: %d of %d builders and %d of %d relays are hostile", seed, hostile[true], n.Builders, hostile[false], n.Relays)
		}
	}
	want := []string{"join false", "leave false", "rekey true", "replace true"}
	for _, kind := range scenario.BuilderKinds {
		want = append(want, string(kind)+" true")
	}
	for _, kind := range scenario.RelayKinds {
		want = append(want, string(kind)+" false")
	}
	for _, what := range want {
		if !drawn[what] {
			t.Errorf("%q was never drawn", what)
		}
	}
}

func TestTheWideDrawsReachEveryKindOfTrouble(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(300) {
		plan, err := scenario.Parse(search.Wide.Scenario(seed))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		drawn[fmt.Sprint(plan.Network.Relays/100, " hundred relays")], drawn[fmt.Sprint("a tick of ", plan.Network.Tick)] = true, true
		for _, o := range plan.Outages {
			drawn[fmt.Sprint(o.Kind, " for ", (o.Until-o.From).Truncate(time.Minute))] = true
		}
	}
	for _, what := range []string{"4 hundred relays", "a tick of 3s", "partition for 1m0s", "kill for 1m0s", "line for 0s", "starve for 0s"} {
		if !drawn[what] {
			t.Errorf("%q was never drawn", what)
		}
	}
}

// These once asked for the feeds of a builder that has none, which stopped the whole search.
func TestAGangWithNoPlaceIsDrawnElsewhere(t *testing.T) {
	for _, seed := range []uint64{9007005, 9012894, 9016638, 9019162, 9023872} {
		if _, err := scenario.Parse(search.Traitors.Scenario(seed)); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
