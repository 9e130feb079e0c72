package node

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// waits measures as much of the main job as a builder can see. It cannot know when
// a client sent an item, only when the item's relay was due to close its segment.
type waits struct {
	genesis *genesis.Genesis
	seconds []prometheus.Observer // by shard
}

func newWaits(with promauto.Factory, g *genesis.Genesis) waits {
	var buckets []float64
	for _, ticks := range []set.Ticks{0.5, 0.75, 1, 1.25, 1.5, 2, 2.5, 3, 4, 5, 6, 10, 20, 60} {
		buckets = append(buckets, g.Tick().Of(ticks).Seconds())
	}
	seconds := with.NewHistogramVec(prometheus.HistogramOpts{
		Name: "wait_seconds", Help: "Time from the tick at which a relay folded an item until this builder had it covered, by the relay's shard.", Buckets: buckets,
	}, []string{"shard"})
	w := waits{genesis: g}
	for shard := range g.ShardCount() {
		w.seconds = append(w.seconds, seconds.WithLabelValues(strconv.Itoa(shard)))
	}
	return w
}

func (w waits) observe(now item.Time, covered []*set.Segment, closes func(relay genesis.Node) time.Duration) {
	g := w.genesis
	for _, s := range covered {
		name := s.Name()
		relay := g.RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin})
		wait := max(0, now.Sub(g.Tick().Start(name.Tick))-closes(relay)).Seconds()
		for range s.Len() {
			w.seconds[name.Shard].Observe(wait)
		}
	}
}
