package scenario

import (
	"math"
	"slices"
	"testing"
)

func TestBundlesTakeTheirShareAndWhatARelayCannotTakeSingly(t *testing.T) {
	plan, err := ReadFile("../../../scenarios/large.toml")
	if err != nil {
		t.Fatal(err)
	}
	var all, busiest, busiestSingly, quiet, quietSingly float64
	var sizes []int
	for u := range plan.Uploads() {
		s, items := u[0], float64(len(u))
		if slices.ContainsFunc(u, func(o Send) bool {
			return o.At != s.At || o.Relay != s.Relay || o.Ack != s.Ack || o.Defect != s.Defect || max(1, int(o.Bundled)) != len(u)
		}) {
			t.Fatalf("these are not one request: %+v", u)
		}
		if s.Duplicate || s.Defect != Valid {
			continue
		}
		singly := 1.0
		if all += items; len(u) > 1 {
			sizes, singly = append(sizes, len(u)), 0
		}
		if s.Relay == 0 {
			busiest, busiestSingly = busiest+items, busiestSingly+singly
		} else {
			quiet, quietSingly = quiet+items, quietSingly+singly
		}
	}
	slices.Sort(sizes)
	for what, pair := range map[string][2]float64{
		"items a second":                  {all / 60, 100_000},
		"of those at the busiest relay":   {busiest / 60, plan.PeakRates()[0]},
		"single ones there":               {busiestSingly / 60, 4000},
		"single ones there, as planned":   {plan.PeakSingles()[0], 4000},
		"the share of single ones beside": {quietSingly / quiet, 0.5},
		"the smallest bundle":             {float64(sizes[0]), 2},
		"the median bundle":               {float64(sizes[len(sizes)/2]), math.Sqrt(2 * 1000)},
		"the largest bundle":              {float64(sizes[len(sizes)-1]), 1000},
	} {
		if math.Abs(pair[0]/pair[1]-1) > 0.06 {
			t.Errorf("%s: %.5g, want about %.5g", what, pair[0], pair[1])
		}
	}
}
