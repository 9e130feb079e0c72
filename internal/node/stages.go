package node

import (
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// finalBuckets go up to an item's longest life.
var finalBuckets = []float64{.1, .25, .5, .75, 1, 1.25, 1.5, 2, 2.5, 3, 4, 5, 6, 8, 10, 15, 30, 60, 120}

// finals measures, at a relay, how long its items take until a client can hear that they are included.
type finals struct {
	genesis *genesis.Genesis
	closes  time.Duration // into a tick. A builder that aligns the relay moves this, by less than a tick
	seconds prometheus.Histogram
}

func newFinals(with promauto.Factory, g *genesis.Genesis, self genesis.Node) finals {
	return finals{g, overlay.Phase(g, self), with.NewHistogram(prometheus.HistogramOpts{
		Name: "final_seconds", Help: "Time from the tick at which this relay folded an item until it could say that the item is included.", Buckets: finalBuckets,
	})}
}

// observe is for stories that have just been synced.
func (f finals) observe(now item.Time, saved []core.Story) {
	for _, s := range saved {
		if s.Final && s.State == core.StateIncluded && s.Segment != (set.Name{}) {
			f.seconds.Observe(max(0, now.Sub(f.genesis.Tick().Start(s.Segment.Tick))-f.closes).Seconds())
		}
	}
}

// blockTimes measures, at a builder, the stages between covered and final. It is the engine's comet.Meter.
type blockTimes struct {
	deciding, witnessing, proposing, checking prometheus.Observer
	blocks, failures                          *prometheus.CounterVec

	mu      sync.Mutex
	last    time.Time
	waiting []decision
}

type decision struct {
	height uint64
	at     time.Time
}

func newBlockTimes(with promauto.Factory) *blockTimes {
	seconds := with.NewHistogramVec(prometheus.HistogramOpts{
		Name: "block_seconds", Help: "A block's stages: decided is the time since the block before, and witnessed the time from then until it was final here.", Buckets: finalBuckets,
	}, []string{"stage"})
	work := with.NewHistogramVec(prometheus.HistogramOpts{
		Name: "proposal_seconds", Help: "How long this builder took to make a proposal, or to check one.", Buckets: finalBuckets,
	}, []string{"work"})
	failures := with.NewCounterVec(prometheus.CounterOpts{Name: "rounds_failed_total", Help: "Rounds that decided no block, by the cause that this builder saw."}, []string{"cause"})
	for _, cause := range comet.Causes { // so that a rate shows the first
		failures.WithLabelValues(cause)
	}
	return &blockTimes{
		deciding: seconds.WithLabelValues("decided"), witnessing: seconds.WithLabelValues("witnessed"),
		proposing: work.WithLabelValues("made"), checking: work.WithLabelValues("checked"),
		failures: failures,
		blocks:   with.NewCounterVec(prometheus.CounterOpts{Name: "blocks_total", Help: "Decided blocks, by the builder that made them."}, []string{"maker"}),
	}
}

func (b *blockTimes) Proposed(took time.Duration) { b.proposing.Observe(took.Seconds()) }
func (b *blockTimes) Checked(took time.Duration)  { b.checking.Observe(took.Seconds()) }
func (b *blockTimes) RoundFailed(cause string)    { b.failures.WithLabelValues(cause).Inc() }

func (b *blockTimes) decided(now time.Time, head chain.Head) {
	b.blocks.WithLabelValues("builder " + strconv.Itoa(int(head.Builder))).Inc()
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.last.IsZero() {
		b.deciding.Observe(now.Sub(b.last).Seconds())
	}
	b.last, b.waiting = now, append(b.waiting[max(0, len(b.waiting)+1-maxUnwitnessed):], decision{head.Height, now})
}

func (b *blockTimes) witnessed(now time.Time, height uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; len(b.waiting) > 0 && b.waiting[0].height <= height; b.waiting = b.waiting[1:] {
		b.witnessing.Observe(now.Sub(b.waiting[0].at).Seconds())
	}
}
