//go:build realtime

package relay_test

import "testing"

// These are in virtual time, but each takes about a minute. A burst of bundles is 200 MB, which must first reach every builder: see bug 520.
func TestNoBurstAtFullSizeOutlastsWhatWasVouchedFor(t *testing.T) {
	for name, c := range map[string]struct {
		burst
		blocks int
	}{
		"a usual relay amid bundles":        {burst{twins: 1, rows: 8, items: 3, hostile: 400, rivals: 999}, 2},
		"400 usual relays":                  {burst{twins: 400, rows: 8, items: 3, hostile: 400, rivals: 60}, 2},
		"a bundle amid bundles":             {burst{twins: 1, rows: 1, items: 1000, hostile: 400, rivals: 999}, 5},
		"a bundle amid what no block takes": {burst{twins: 1, rows: 1, items: 1000, hostile: 400, rivals: 999, unfit: true}, 5},
		"a bundle amid endless crumbs":      {burst{twins: 1, rows: 1, items: 1000, hostile: 400, rivals: 5, repeats: 200}, 2},
		"a gateway amid bundles":            {burst{twins: 1, rows: 8, items: 2000, before: 24, hostile: 400, rivals: 999}, 5},
		"a gateway with no hostile relay":   {burst{twins: 1, rows: 8, items: 2000, before: 24}, 1},
		"a busy relay that goes on":         {burst{twins: 1, rows: 8, after: 48, items: 80, before: 24, hostile: 400, rivals: 60, repeats: 8}, 9},
		"a gateway that goes on":            {burst{twins: 1, rows: 8, after: 24, items: 2000, before: 24, hostile: 400, rivals: 999}, 7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.shards = 16
			c.play(t, c.blocks)
		})
	}
}

func TestNoLivesOfATwinLeaveItsBundleInAQueueOf400HostileRelays(t *testing.T) {
	for name, cut := range map[string]bool{"with no fault": false, "in a cut": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if blocks := (queue{shards: 16, hostile: 400, rivals: 100, excess: newClaimant(t).bundlesOfLives(4), cut: cut}).blocks(t, 2); blocks > 2 {
				t.Error("the bundle is in neither of two honest blocks")
			}
		})
	}
}
