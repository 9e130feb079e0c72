package scenario

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core/overlay"
)

// These name builders by number, and mean a relay's own. When feeds were dealt anew they went on passing, and attacked nobody.
func TestScenariosStrikeTheBuildersThatTheyMeanTo(t *testing.T) {
	for name, aim := range map[string]struct{ relay, choices int }{
		"regressions/3-every-link-censors":             {0, 1},
		"regressions/no-word-from-anybody":             {0, 1},
		"regressions/no-place-at-a-builder":            {0, 1},
		"regressions/liars-evict-a-surrounded-relay":   {0, 1},
		"regressions/liars-take-the-places":            {0, 1},
		"regressions/a-slow-leak-keeps-a-relay":        {0, 2},
		"regressions/two-builders-outvote-a-clock":     {0, 2},
		"regressions/flapping-builders-are-never-left": {0, 2},
		"regressions/builders-push-out-an-honest-one":  {0, 4},
		"regressions/a-leech-keeps-a-builder-unready":  {4, 2},
		"regressions/an-idle-relay-learns-too-late":    {0, 1},
		"open/seed-3000350-idle-and-surrounded":        {198, 1},
		"regressions/a-lane-of-censors":                {8, 1},
	} {
		plan, err := ReadFile("../../../scenarios/" + name + ".toml")
		if err != nil {
			t.Fatal(err)
		}
		lanes := overlay.NewLayout(plan.seating).Lanes(aim.relay)
		for step := range aim.choices {
			builder := lanes[len(lanes)-1].Candidate(step)
			_, hostile := plan.Turn(builder)
			if !hostile && !slices.ContainsFunc(plan.Outages, func(o Outage) bool { return slices.Contains(o.Nodes, builder) }) {
				t.Errorf("%s spares builder %d, which is relay %d's choice %d", name, builder-plan.Network.Relays, aim.relay, step+1)
			}
		}
	}
}
