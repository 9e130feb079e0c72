package node

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

func TestEachItemsWaitRunsFromItsRelaysTick(t *testing.T) {
	network, registry := fixture.NewNetwork(2, "free"), prometheus.NewRegistry()
	g := network.Genesis
	tick := g.Tick().At(network.Body(1).Expiry()) - 10
	closes := func(relay genesis.Node) time.Duration { return overlay.Phase(g, relay) }
	folded := g.Tick().Start(tick).Add(overlay.Phase(g, 1))
	newWaits(promauto.With(registry), g).observe(folded.Add(500*time.Millisecond), []*set.Segment{network.Segment(tick, 1, 1, 2, 3)}, closes)
	if h := fixture.Must(registry.Gather())[0].GetMetric()[0].GetHistogram(); h.GetSampleCount() != 3 || h.GetSampleSum() != 1.5 {
		t.Errorf("%d waits of %v s together, for three items that took half a second", h.GetSampleCount(), h.GetSampleSum())
	}
}
