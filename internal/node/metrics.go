package node

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/version"
	"github.com/tidewater-chain/tidewater/internal/world/app"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/internal/world/spool"
	"github.com/tidewater-chain/tidewater/proof"
)

// scrapeTimeout is how long a scrape waits for the loop. A loop that is stuck
// shows as missing gauges beside counters that still work.
const scrapeTimeout = 2 * time.Second

var laneNames = [...]string{core.LaneTick: "tick", core.LanePeer: "peer", core.LaneSpare: "spare", core.LaneItem: "item", core.LaneFates: "fates"}

// metrics is what a node counts as it goes. What the machine or the host
// counts already is read from them at each scrape.
type metrics struct {
	registry *prometheus.Registry
	with     promauto.Factory

	stepSeconds  prometheus.Histogram
	steps        map[string]*stepMetrics // by kind of event; the loop's alone
	taskSeconds  *prometheus.HistogramVec
	dialsFailed  prometheus.Counter
	linksEnded   *prometheus.CounterVec
	diskErrors   prometheus.Counter
	proverErrors prometheus.Counter
	appCalls     *prometheus.CounterVec
}

func newMetrics(g *genesis.Genesis, prover proof.System) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m := &metrics{registry: registry, steps: map[string]*stepMetrics{}, with: promauto.With(prometheus.WrapRegistererWithPrefix("tidewater_", registry))}
	m.with.NewGauge(prometheus.GaugeOpts{
		Name: "build_info", Help: "Always 1.",
		ConstLabels: prometheus.Labels{"commit": version.Commit(), "prover": g.Prover},
	}).Set(1)
	if metered, ok := prover.(*proof.StandIn); ok {
		m.with.NewCounterFunc(prometheus.CounterOpts{
			Name: "prover_seconds_total", Help: "CPU time that the prover's cost profile has charged.",
		}, func() float64 { return metered.Charged().Seconds() })
		m.with.NewCounterFunc(prometheus.CounterOpts{
			Name: "prover_check_seconds_total", Help: "The part of that for checking proofs, and not for making them.",
		}, func() float64 { return metered.ChargedForChecks().Seconds() })
	}
	m.stepSeconds = m.with.NewHistogram(prometheus.HistogramOpts{
		Name: "step_seconds", Help: "Time for which one event held up all others.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 4, 7),
	})
	m.taskSeconds = m.with.NewHistogramVec(prometheus.HistogramOpts{
		Name: "task_seconds", Help: "Time from asking for work of the prover to its end. Lane tick is the tick's fold.",
		Buckets: []float64{.002, .005, .01, .025, .05, .075, .1, .125, .175, .25, .5, 1, 2.5, 10},
	}, []string{"lane"})
	m.dialsFailed = m.with.NewCounter(prometheus.CounterOpts{Name: "dials_failed_total", Help: "Attempts to link with a peer that failed."})
	m.linksEnded = m.with.NewCounterVec(prometheus.CounterOpts{
		Name: "links_ended_total", Help: "Links that ended: lost, hung_up, backlog, or guilty of breaking the protocol.",
	}, []string{"cause"})
	m.linksEnded.WithLabelValues("guilty") // from 0, or Prometheus would miss the first
	m.diskErrors = m.with.NewCounter(prometheus.CounterOpts{Name: "disk_errors_total", Help: "Writes that did not reach the disk."})
	m.proverErrors = m.with.NewCounter(prometheus.CounterOpts{Name: "prover_errors_total", Help: "Calls on which the prover itself failed. An invalid proof is not one."})
	m.appCalls = m.with.NewCounterVec(prometheus.CounterOpts{
		Name: "app_calls_total", Help: "Calls to the application: answered, failed or late. After the last two, a relay refuses the item, and a builder uses the default order.",
	}, []string{"outcome"})
	m.appCalls.WithLabelValues("failed") // from 0 too
	m.appCalls.WithLabelValues("late")
	m.with.NewCounterFunc(prometheus.CounterOpts{
		Name: "cpu_wait_seconds_total", Help: "Time for which the node's threads could have run, and had no core: its machine is crowded, or its container is at its limit.",
	}, new(coreWaits).seconds)
	return m
}

func (m *metrics) describeSeat(seat, shard string, cores int) {
	m.with.NewGauge(prometheus.GaugeOpts{
		Name: "seat_info", Help: "Always 1. It gives the name by which peers call this node, and a relay's shard.", ConstLabels: prometheus.Labels{"seat": seat, "shard": shard},
	}).Set(1)
	m.with.NewGauge(prometheus.GaugeOpts{Name: "cores", Help: "The cores that the node plans with."}).Set(float64(cores))
}

// watchHost reports what may keep a node from its work. None of it waits for the loop.
func (n *node) watchHost() {
	with := n.metrics.with
	n.metrics.registry.MustRegister(n.timedDisk.seconds)
	g, shard := n.opts.Genesis, "all"
	if g.IsRelay(n.self) {
		shard = strconv.Itoa(g.Seat(n.self).Shard)
	}
	n.metrics.describeSeat(g.Describe(n.self), shard, n.opts.Cores)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "loop_busy_seconds", Help: "How long the loop has been at its present event. At 10, /livez fails."},
		func() float64 { return n.pulse.busyFor().Seconds() })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "log_lines_dropped_total", Help: "Lines that were dropped, since the log was not read in time."},
		func() float64 { return float64(spool.Dropped(n.log)) })
}

func (n *node) watchApp() app.Watch { return app.Watch{Log: n.log, Calls: n.metrics.appCalls} }

// stepMetrics are those of one kind of event.
type stepMetrics struct {
	cpu     prometheus.Counter
	longest prometheus.Gauge
	record  time.Duration // what longest shows
	since   time.Time
}

// recordStands is how long a longest step is shown, so that any scraper sees it.
const recordStands = time.Minute

func (m *metrics) observeStep(event string, cpu, took time.Duration) {
	s := m.steps[event]
	if s == nil {
		labels := prometheus.Labels{"event": event}
		s = &stepMetrics{
			cpu:     m.with.NewCounter(prometheus.CounterOpts{Name: "loop_cpu_seconds_total", Help: "CPU time of the loop's steps.", ConstLabels: labels}),
			longest: m.with.NewGauge(prometheus.GaugeOpts{Name: "longest_step_seconds", Help: "CPU time of the longest recent step.", ConstLabels: labels}),
		}
		m.steps[event] = s
	}
	m.stepSeconds.Observe(took.Seconds())
	s.cpu.Add(cpu.Seconds())
	if cpu > s.record || time.Since(s.since) > recordStands {
		s.record, s.since = cpu, time.Now()
		s.longest.Set(cpu.Seconds())
	}
}

func (m *metrics) observeTask(lane core.Lane, took time.Duration) {
	m.taskSeconds.WithLabelValues(laneNames[lane]).Observe(took.Seconds())
}

func (m *metrics) watchTraffic(t *p2p.Traffic) {
	watch := func(name, help string, labels prometheus.Labels, total *atomic.Uint64) {
		m.with.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(total.Load()) })
	}
	for _, way := range []struct {
		direction       string
		links, services *atomic.Uint64
		content         *p2p.Content
	}{{"in", &t.Links.In, &t.Services.In, &t.In}, {"out", &t.Links.Out, &t.Services.Out, &t.Out}} {
		labels, c := prometheus.Labels{"direction": way.direction}, way.content
		watch("peer_socket_bytes_total", "Bytes on links, at the socket.", labels, way.links)
		watch("chain_socket_bytes_total", "Bytes between builders, at the socket.", labels, way.services)
		watch("peer_proofs_total", "Proofs on links.", labels, &c.Proofs)
		for kind, total := range map[string]*atomic.Uint64{
			"proof": &c.ProofBytes, "set": &c.SetBytes, "bodies": &c.BodyBytes, "other": &c.OtherBytes,
		} {
			watch("peer_bytes_total", "Bytes of messages on links, by what they were for.",
				prometheus.Labels{"direction": way.direction, "kind": kind}, total)
		}
	}
}

// statusCollector reports one consistent core.Status for each scrape.
type statusCollector struct {
	status  func(context.Context) (core.Status, error)
	measure func(*core.Status)
	genesis *genesis.Genesis
	self    genesis.Node
}

// Describe implements prometheus.Collector.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	s, err := c.status(ctx)
	if err != nil {
		return
	}
	c.measure(&s)
	emit := func(kind prometheus.ValueType, name, help string, labels prometheus.Labels, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidewater_"+name, help, nil, labels), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	emit(gauge, "ready", "1 if the node is ready.", prometheus.Labels{"role": s.Role}, oneIf(s.Ready))
	emit(gauge, "shedding", "1 if the node is a builder that is short of time, and has taken on less. Its status says what.", nil, oneIf(s.Shedding != ""))
	emit(gauge, "clock_ok", "1 if the clock is steady and peers agree with it.", nil, oneIf(s.Clock == "ok"))
	emit(gauge, "height", "Height of the last decided batch that the node knows. It may not be final yet.", nil, float64(s.Height))
	emit(gauge, "pool_items", "Items held.", nil, float64(s.Items))
	emit(gauge, "pool_segments", "Segments held.", nil, float64(s.Segments))
	emit(gauge, "pool_bytes", "Bytes of the items held.", nil, float64(s.Bytes))
	emit(gauge, "allowance_items_per_second", "What a relay may accept now.", nil, s.Allowance)
	emit(counter, "ticks_total", "Ticks.", nil, float64(s.Ticks))
	emit(counter, "ticks_skipped_total", "Ticks at which the last fold was still running.", nil, float64(s.Skipped))
	emit(counter, "late_pulls_total", "Pulls that had to be sent to another peer.", nil, float64(s.LatePulls))
	emit(gauge, "disk_damage", "Places where the disk was found to lack what it had synced.", nil, float64(s.Damage))
	emit(gauge, "items_lost", "Items whose story says that they are lost. Those whose stories are lost too can't be counted.", nil, float64(s.Lost))
	emit(gauge, "disk_recent_sync_seconds", "The mean of the last few syncs, or the age of one that is taking longer.", nil, s.Disk.SyncMs/1000)
	emit(gauge, "disk_free_bytes", "Space that the node may still use.", nil, float64(s.Disk.FreeBytes))
	emit(gauge, "disk_size_bytes", "Size of the file system that has the node's folder.", nil, float64(s.Disk.SizeBytes))
	if s.Role == "relay" {
		const ended = "The relay's own items whose stories have become final, by their state."
		emit(counter, "items_ended_total", ended, prometheus.Labels{"state": "included"}, float64(s.Included))
		emit(counter, "items_ended_total", ended, prometheus.Labels{"state": "expired"}, float64(s.Expired))
	}
	emit(gauge, "banned_by_peers", "Peers that have told this node that they keep it out. Its status says why.", nil, float64(len(s.BannedBy)))
	emit(gauge, "unreachable", "1 if others can't dial this node, or none of its handshakes ends. Its status says which.", nil, oneIf(s.Unreachable != ""))
	const twins = "Keys that two processes have used at once in the last five minutes: this node's, or its peers'."
	own := oneIf(slices.Contains(s.Twins, c.self))
	emit(gauge, "twins", twins, prometheus.Labels{"of": "self"}, own)
	emit(gauge, "twins", twins, prometheus.Labels{"of": "peer"}, float64(len(s.Twins))-own)
	if c := s.Chain; c != nil {
		var final chain.Checkpoint
		_ = final.UnmarshalText([]byte(c.Checkpoint)) // there is none until a batch is witnessed
		emit(gauge, "chain_final_height", "Height of the last batch that the node knows to be witnessed, and so final.", nil, float64(final.Height))
		emit(gauge, "chain_halted_seconds", "How long the chain has stood, as the node sees it, or 0. Its status says what the chain waits for.", nil, float64(cmp.Or(c.Halt, new(core.Halt)).ForMs)/1000)
		for _, what := range []core.Awaited{core.ForBuilders, core.ForVotes, core.ForWitnesses, core.ForContact} {
			emit(gauge, "chain_waits_for", "1 for what a chain that stands is waiting for.", prometheus.Labels{"what": string(what)}, oneIf(c.Halt != nil && c.Halt.WaitsFor == what))
		}
		emit(gauge, "chain_forked", "1 if the node has seen finalized batches that contradict each other.", nil, oneIf(c.Fork != ""))
		emit(gauge, "chain_too_far_behind", "1 if the node's trusting period has ended, so that it needs a checkpoint.", nil, oneIf(c.TooFarBehind != ""))
		emit(gauge, "chain_not_voting", "1 if the node is a builder that stays silent. Its status says why.", nil, oneIf(c.NotVoting != ""))
		emit(gauge, "chain_batches_missing", "Finalized batches that a builder should serve, and lacks.", nil, float64(c.Missing))
	}
	peers := map[string]int{"healthy": 0} // alerts need this series most when it is 0
	uses := map[string]int{"input": 0, "standby": 0, "builder": 0}
	for _, link := range s.Links {
		peer := prometheus.Labels{"peer": c.genesis.Describe(link.Peer)}
		emit(gauge, "link_round_trip_seconds", "The link's recent round trip, by the kernel.", peer, link.RoundTripMs/1000)
		emit(gauge, "link_queue_bytes", "What waits to be sent on the link.", peer, float64(link.QueueBytes))
		emit(gauge, "link_resent_share", "The share of the link's bytes that TCP has sent again, which is about its loss.", peer, link.ResentShare)
		emit(gauge, "link_slow", "1 if the link's round trip is 100 ms above its least, or its queue is over 1 MiB.", peer, oneIf(link.Slow))
		if peers[link.State]++; link.State == "healthy" {
			uses[link.Use]++
		}
	}
	for use, n := range uses {
		emit(gauge, "healthy_peers", "Healthy links: to relays whose proofs are taken, to those that stand by, and to builders.", prometheus.Labels{"use": use}, float64(n))
	}
	for state, n := range peers {
		emit(gauge, "peers", "Links, by their state.", prometheus.Labels{"state": state}, float64(n))
	}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
