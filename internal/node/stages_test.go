package node

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

func TestOnlyAnIncludedItemsEndingCountsAsFinal(t *testing.T) {
	g, registry, name := fixture.NewNetwork(2, "free").Genesis, prometheus.NewRegistry(), set.Name{Tick: 1000, Origin: 1}
	newFinals(promauto.With(registry), g, 1).observe(g.Tick().Start(name.Tick).Add(overlay.Phase(g, 1)+3*time.Second), []core.Story{
		{State: core.StateIncluded, Final: true, Segment: name}, {State: core.StateIncluded, Segment: name},
		{State: core.StateExpired, Final: true, Segment: name}, {State: core.StateIncluded, Final: true},
	})
	if h := fixture.Must(registry.Gather())[0].GetMetric()[0].GetHistogram(); h.GetSampleCount() != 1 || h.GetSampleSum() != 3 {
		t.Errorf("%d times of %v s together, want one of 3 s", h.GetSampleCount(), h.GetSampleSum())
	}
}

func TestEachBlockIsTimedOnceInEachStage(t *testing.T) {
	registry, at := prometheus.NewRegistry(), func(s int64) time.Time { return time.Unix(s, 0) }
	times := newBlockTimes(promauto.With(registry))
	times.decided(at(1), chain.Head{Height: 1})
	times.decided(at(3), chain.Head{Height: 2})
	times.witnessed(at(4), 1)
	times.witnessed(at(10), 2)
	times.witnessed(at(20), 2)
	stages := fixture.Must(registry.Gather())[0].GetMetric()
	if decided, witnessed := stages[0].GetHistogram().GetSampleSum(), stages[1].GetHistogram().GetSampleSum(); decided != 2 || witnessed != 3+7 {
		t.Errorf("deciding took %v s, and witnessing %v s", decided, witnessed)
	}
}
