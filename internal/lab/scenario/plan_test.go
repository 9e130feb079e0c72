package scenario

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"
)

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s: got %.4g, want %.4g within %.0f%%", what, got, want, 100*tolerance)
	}
}

func TestTheSeedAloneFixesThePlan(t *testing.T) {
	a, b, other := mustParse(t, nil), mustParse(t, nil), mustParse(t, map[int]string{2: "seed = 2"})
	if !reflect.DeepEqual(a, b) || !slices.Equal(slices.Collect(a.Sends()), slices.Collect(b.Sends())) {
		t.Error("one file gave two plans")
	}
	if reflect.DeepEqual(a.Outages, other.Outages) || a.RoundTrip(1, 2) == other.RoundTrip(1, 2) ||
		slices.Equal(slices.Collect(a.Sends()), slices.Collect(other.Sends())) {
		t.Error("another seed gave the same draws")
	}
	otherFault := mustParse(t, map[int]string{25: `relays = "30%"`})
	if !slices.Equal(slices.Collect(a.Sends()), slices.Collect(otherFault.Sends())) {
		t.Error("changing a fault changed the traffic")
	}
}

func TestSelections(t *testing.T) {
	plan := mustParse(t, nil)
	if nodes := plan.Outages[0].Nodes; len(nodes) != 11 || nodes[10] != 100 {
		t.Errorf("10%% of the relays and builder 0: got %v", nodes)
	}
	if nodes := plan.Outages[1].Nodes; !slices.Equal(nodes, []int{1, 4, 7, 8, 9}) {
		t.Errorf("1,4,7-9: got %v", nodes)
	}
	kinds := map[HostileKind]int{}
	for relay := range 100 {
		turn, _ := plan.Turn(relay)
		kinds[turn.Kind]++
	}
	if kinds[Withhold] != 10 || kinds[Flood] != 50 {
		t.Errorf("a drawn share must pass over relays that are hostile already: %v", kinds)
	}
	if nodes := mustParse(t, map[int]string{25: "", 26: `builders = "1%"`}).Outages[0].Nodes; len(nodes) != 1 {
		t.Errorf("a small share must not round to nobody: %v", nodes)
	}
}

func TestTheSurroundedScenarioSurroundsWhomItSays(t *testing.T) {
	plan, err := ReadFile("../../../scenarios/surrounded.toml")
	if err != nil {
		t.Fatal(err)
	}
	honest := func(nodes []int) []int {
		return slices.DeleteFunc(slices.Clone(nodes), func(n int) bool { return plan.HostileAt(n, plan.End()) })
	}
	peers, feeds := plan.Neighbours(0), plan.Neighbours(plan.Network.Relays+2)
	if len(honest([]int{0})) != 1 || len(peers) != 8 || len(honest(peers)) != 1 || 10*len(honest(feeds)) > len(feeds) || len(honest(feeds)) == 0 {
		t.Errorf("relay 0 has peers %v, honest %v; builder 2 has feeds %v, honest %v", peers, honest(peers), feeds, honest(feeds))
	}
}

func TestSelectionsKeepToTheirShard(t *testing.T) {
	plan, err := ReadFile("../../../scenarios/shards-local.toml")
	if err != nil {
		t.Fatal(err)
	}
	g, _, err := plan.Genesis([32]byte{}, func(int) string { return "" })
	if err != nil || g.ShardCount() != 4 || g.Inputs() != 4 {
		t.Fatalf("genesis has %d shards and %d inputs: %v", g.ShardCount(), g.Inputs(), err)
	}
	for shard, want := range []int{30, 27} {
		nodes := plan.Outages[shard].Nodes
		if len(nodes) != want || slices.ContainsFunc(nodes, func(n int) bool { return g.Seat(n).Shard != shard }) {
			t.Errorf("%q is %v", plan.Faults[shard].Relays, nodes)
		}
	}
	feeds := plan.Neighbours(plan.Network.Relays)
	for relay := range plan.Network.Relays {
		want := slices.Contains(feeds, relay) && g.Seat(relay).Shard == 2
		if _, turns := plan.Turn(relay); turns != want || len(plan.turns) == 0 {
			t.Errorf("relay %d of shard %d is hostile: %v", relay, g.Seat(relay).Shard, turns)
		}
	}
}

func TestTheThinnestLineCounts(t *testing.T) {
	plan := mustParse(t, map[int]string{
		24: "kind = \"line\"\ndown_mbit = 8\nup_mbit = 16", 25: `relays = "4"`,
		29: `kind = "line"`, 31: "down_mbit = 16\nup_mbit = 0.8",
	})
	for at, want := range map[time.Duration]Bandwidth{19: {}, 20: {1e6, 2e6}, 25: {1e6, 1e5}, 30: {2e6, 1e5}} {
		if got := plan.Condition(4, at*time.Second).Line; got != want {
			t.Errorf("at %d s the line is %v, want %v", at, got, want)
		}
	}
}

func TestFaultsOverTime(t *testing.T) {
	const s = time.Second
	plan := mustParse(t, map[int]string{25: `relays = "0-9"`})
	if plan.Cut(0, 50, 19*s) || !plan.Cut(0, 50, 20*s) || !plan.Cut(50, 100, 29*s) || plan.Cut(0, 100, 25*s) || plan.Cut(0, 50, 30*s) {
		t.Error("a partition must cut its nodes from the others, both ways, while it lasts")
	}
	oneWay := mustParse(t, map[int]string{24: `kind = "one-way"`, 25: `relays = "0-9"`})
	if !oneWay.Cut(0, 50, 25*s) || oneWay.Cut(50, 0, 25*s) {
		t.Error("one-way nodes must hear the others, and not be heard")
	}
	if got := plan.Condition(4, time.Hour); got != (Condition{Skew: -2 * s}) {
		t.Errorf("a skew that is never undone: got %+v", got)
	}
	if steps := plan.Steps(); len(steps) != 3 || steps[1].At != 25*s || !steps[2].Undo || plan.End() != 60*s {
		t.Errorf("steps %+v, end %v", steps, plan.End())
	}
}

func TestRoundTripsAreFixedPerPairAndFillTheRange(t *testing.T) {
	plan := mustParse(t, nil)
	var trips []time.Duration
	for a := range 104 {
		for b := range a {
			if trips = append(trips, plan.RoundTrip(a, b)); plan.RoundTrip(a, b) != plan.RoundTrip(b, a) {
				t.Fatalf("%d and %d disagree on their round trip", a, b)
			}
		}
	}
	slices.Sort(trips)
	if trips[0] < 20*time.Millisecond || trips[len(trips)-1] > 200*time.Millisecond {
		t.Errorf("round trips from %v to %v", trips[0], trips[len(trips)-1])
	}
	near(t, "median", trips[len(trips)/2].Seconds(), 0.110, 0.05)
}

func TestTrafficHasTheShapeAskedFor(t *testing.T) {
	plan := mustParse(t, nil)
	sends := slices.Collect(plan.Sends())
	var valid, duplicates, blobs, atRelay0, fromSender0, longGaps float64
	invalid := map[Defect]float64{}
	for i, s := range sends {
		before := sends[max(i-1, 0)]
		switch lifetime := s.Expiry - s.At; {
		case int(s.Seq) != i || s.At < before.At || s.At >= 60*time.Second:
			t.Fatalf("send %d is out of order: %+v", i, s)
		case s.Duplicate && (s.Item != before.Item || s.Relay == before.Relay || s.At != before.At):
			t.Fatalf("%+v is no duplicate of %+v", s, before)
		case s.Duplicate:
			duplicates++
		case s.Defect != Valid:
			invalid[s.Defect]++
		case lifetime < 10*time.Second-time.Millisecond || lifetime > 60*time.Second:
			t.Fatalf("send %d lives for %v", i, lifetime)
		default:
			valid++
			blobs += oneIf(s.Blob)
			atRelay0 += oneIf(s.Relay == 0)
			fromSender0 += oneIf(s.Sender == 0)
			longGaps += oneIf(s.At-before.At > time.Millisecond)
		}
	}
	near(t, "valid items", valid, 60000, 0.015)
	near(t, "duplicates", duplicates/valid, 0.05, 0.1)
	near(t, "blobs", blobs/valid, 0.1, 0.05)
	near(t, "gaps above the mean, as in a Poisson process", longGaps/valid, math.Exp(-1.02), 0.03)
	near(t, "the busiest of 100 relays at Zipf 0.5", atRelay0/valid, 1/18.59, 0.07)
	near(t, "its planned rate", plan.PeakRates()[0], 1000/18.59, 0.001)
	near(t, "the busiest of 5000 senders at Zipf 1", fromSender0/valid, 1/9.095, 0.05)
	for d := Valid + 1; d < defects; d++ {
		near(t, d.String(), invalid[d], 200, 0.25)
	}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
