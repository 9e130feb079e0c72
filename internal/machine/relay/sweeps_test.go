//go:build sweeps

package relay_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// Items are of every age, so that each kind of file is the only home of some.
// Each file is harmed or not by itself, and peers do or don't remember.
func TestNoDamageToItsFilesMakesARelayLie(t *testing.T) {
	for seed := range uint64(160) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			d := newOnFiles(t, fixture.NewNetwork(2, "free"))
			var bodies []item.Body
			for i := range 8 + random.IntN(10) {
				d.Ticks(1)
				bodies = append(bodies, lasting(d.Stage, []time.Duration{4 * time.Second, time.Minute}[i%2]))
				accept(t, d.Stage, 0, bodies[i])
			}
			before := d.stories(bodies)
			forgotten, wiped := random.IntN(3) > 0, true
			d.restart(forgotten, func(names []string) {
				for _, name := range names {
					h := harm(random.IntN(int(harms)) * random.IntN(2))
					d.harm(name, h, random)
					wiped = wiped && h == deleted
				}
			})
			d.Ticks(8)
			if wiped && forgotten {
				return // nothing is left that could tell this from a first start
			}
			d.checkStories(bodies, before)
			d.checkSendingAgain(bodies)
		})
	}
}

func TestAnItemThatWasAcceptedUnderAFalseTimeIsIncludedBeforeItsTrueExpiry(t *testing.T) {
	for _, ahead := range []time.Duration{3 * time.Minute, 10 * time.Minute} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(ahead, " ahead, restart ", restart), func(t *testing.T) {
				t.Parallel()
				s, included, pending := pendingAtTheMend(t, ahead, restart)
				for s.Time() < pending[0].Expiry().Add(-30*time.Second) {
					s.seconds(1)
					for _, body := range pending {
						if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateAccepted && story.State != core.StateCovered && story.State != core.StateIncluded {
							t.Fatalf("%v before its expiry, the story is %+v", body.Expiry().Sub(s.Time()), story)
						}
					}
				}
				accept(t, s.Stage, 3, included)
				if s.seconds(6); !s.included[pending[0].ID()] || !s.included[pending[1].ID()] || s.twice {
					t.Errorf("the items are included: %v and %v; some item is in two batches: %v", s.included[pending[0].ID()], s.included[pending[1].ID()], s.twice)
				}
			})
		}
	}
}
