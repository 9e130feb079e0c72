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

func TestABuilderPausesOnlyForAQueueThatNeitherMostBuildersNorMostLinksShow(t *testing.T) {
	const ms = time.Millisecond
	type queues struct{ feeds, builders int }
	for queued, pauses := range map[queues]bool{{0, 1}: true, {0, builders - 1}: false, {relays, 1}: false} {
		n := &node{g: newNode().g}
		n.Table = peers.NewTable(n.g, overlay.NewLayout(n.g), relays, func(core.Effect) {}, func(*peers.Peer) {})
		for peer := range relays + builders {
			if peer != relays {
				n.connect(peer)
			}
		}
		for _, wait := range []time.Duration{0, 0, 300 * ms} {
			n.now += set.DefaultTick
			n.Advance(n.now, 0)
			now := fixture.Now.Add(n.now)
			for _, p := range n.Linked() {
				beat := &wire.Beat{Wanted: true, Sure: true, Time: now.Add(-20 * ms), Echo: now.Add(-40 * ms)}
				if p.Node < queued.feeds || relays < p.Node && p.Node <= relays+queued.builders {
					beat.Echo = beat.Echo.Add(-wait)
				}
				n.beat(p, beat)
			}
		}
		if pause := n.Find(relays + 1).Pause(); pause > 0 != pauses {
			t.Errorf("with queues on the way to %+v, the pause is %v", queued, pause)
		}
	}
}
