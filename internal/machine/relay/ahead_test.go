//go:build sweeps

package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// The relay bundles its log by the fast clock with which it starts, and then learns the time from the others.
func TestBundledItemsOutliveTheSettingBackOfTheirRelaysClock(t *testing.T) {
	for _, ahead := range []time.Duration{time.Minute, 5 * time.Minute} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(ahead, restarts), func(t *testing.T) {
				t.Parallel()
				s := newTimed(4, 4)
				skewAll(s.Stage, ahead)
				s.restartAll()
				s.Ticks(12)
				var bodies []item.Body
				for i := range time.Duration(32) {
					bodies = append(bodies, lasting(s.Stage, ahead+10*time.Second+i%2*100*time.Second+i*time.Millisecond))
					accept(t, s.Stage, 0, bodies[i])
				}
				skewAll(s.Stage, 0)
				s.Nodes[0].Skew = ahead
				s.restartAll()
				if s.seconds(20); restarts {
					s.restartWrong(0)
				}
				for range ahead / time.Second {
					s.seconds(1)
					if slices.ContainsFunc(bodies, func(b item.Body) bool { story, _ := s.Relay(0).Story(b.ID()); return story.State == core.StateLost }) {
						t.Fatal("it calls an item lost")
					}
				}
				if left := slices.DeleteFunc(bodies, func(b item.Body) bool { return s.included[b.ID()] }); len(left) > 0 || s.twice {
					t.Errorf("%d items are in no batch; some item is in two: %v", len(left), s.twice)
				}
				nobodyIsConvicted(t, s.Stage)
			})
		}
	}
}
