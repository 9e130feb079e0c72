package peers_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

func TestABuilderFindsItsLineFullOnlyIfItsFeedsAndTheOtherBuildersBothWait(t *testing.T) {
	const ms, silent = time.Millisecond, -1
	type waits []time.Duration // of the beats of three ticks
	none, growing, cut := waits{0, 0, 0}, waits{300 * ms, 600 * ms, 900 * ms}, waits{silent, silent, silent}
	for name, c := range map[string]struct {
		feeds, builders waits
		full            bool
	}{
		"a queue":                        {growing, growing, true},
		"feeds pause, and exports stall": {waits{300 * ms, 600 * ms, 0}, cut, true},
		"slow feeds":                     {growing, none, false},
		"slow builders":                  {none, growing, false},
		"a cut":                          {cut, cut, false},
		"a delay":                        {waits{450 * ms, 450 * ms, 450 * ms}, waits{450 * ms, 450 * ms, 450 * ms}, false},
	} {
		n := &node{g: newNode().g}
		n.Table = peers.NewTable(n.g, overlay.NewLayout(n.g), relays, func(core.Effect) {}, func(*peers.Peer) {})
		for peer := range relays + builders {
			if peer != relays {
				n.connect(peer)
			}
		}
		for tick := -2; tick < len(none); tick++ {
			n.now += set.DefaultTick
			n.Advance(n.now, 0)
			for _, p := range n.Linked() {
				var wait time.Duration
				if tick >= 0 && p.IsRelay() {
					wait = c.feeds[tick]
				} else if tick >= 0 {
					wait = c.builders[tick]
				}
				if now := fixture.Now.Add(n.now); wait != silent {
					n.beat(p, &wire.Beat{Wanted: true, Sure: true, Time: now.Add(-20*ms - wait), Echo: now.Add(-40*ms - wait)})
				}
			}
			n.Subscribe(relays)
			n.Tick()
		}
		if n.DownlinkFull() != c.full {
			t.Errorf("%s: the builder finds its line full: %v", name, n.DownlinkFull())
		}
	}
}
