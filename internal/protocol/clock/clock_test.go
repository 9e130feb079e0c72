package clock

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
)

const epoch item.Time = 1_800_000_000_000

func TestReview(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		startSkew, laterSkew time.Duration   // of our wall clock
		peerSkews            []time.Duration // of the peers' times
		delay                time.Duration   // each way
		want                 string
		wantError            time.Duration
	}{
		"alone":                    {want: "unconfirmed"},
		"agreed":                   {peerSkews: []time.Duration{0, 0}, want: "ok"},
		"slow peers":               {peerSkews: []time.Duration{0, 0}, delay: 4 * s, want: "ok"},
		"a minority is wrong":      {peerSkews: []time.Duration{0, 0, 20 * s}, want: "ok"},
		"the wall clock jumps":     {laterSkew: 20 * s, peerSkews: []time.Duration{0}, want: "jumped"},
		"started wrong":            {startSkew: -s, laterSkew: -s, peerSkews: []time.Duration{0}, want: "disputed", wantError: -s},
		"started wrong, corrected": {startSkew: 20 * s, peerSkews: []time.Duration{0}, want: "ok"},
		"peers cannot move it":     {peerSkews: []time.Duration{20 * s, 20 * s}, want: "disputed"},
	} {
		t.Run(name, func(t *testing.T) {
			clock := New(core.Now{Wall: epoch.Add(c.startSkew)})
			const held = 300 * time.Millisecond
			now := 2*c.delay + held
			var opinions []Opinion
			for _, skew := range c.peerSkews {
				opinion, _ := clock.Hear(&wire.Beat{Time: epoch.Add(c.delay + held + skew), Echo: clock.At(0), Held: held}, now)
				opinions = append(opinions, opinion)
			}
			clock.Review(core.Now{Steady: now, Wall: epoch.Add(now + c.laterSkew)}, opinions)
			if off := clock.At(now).Sub(epoch.Add(now)); clock.String() != c.want || off != c.wantError {
				t.Errorf("the clock is %v and off by %v; want %s and %v", &clock, off, c.want, c.wantError)
			}
		})
	}
}
