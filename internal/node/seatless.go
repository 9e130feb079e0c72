package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/version"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
	"github.com/tidewater-chain/tidewater/internal/world/mirror"
	"github.com/tidewater-chain/tidewater/internal/world/prover"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// A follower's default limits take about 2 GB at rated load, with every stream open.
const (
	followersStreams     = 16 << 10
	followersConnections = 24 << 10
	// followersFiles are for its disk, the batches that clients download, and its calls to upstreams and relays.
	followersFiles = 3 << 10
)

// ErrNothingToFollow means that no batch of a network is ever final.
var ErrNothingToFollow = errors.New("this network has no chain, so a follower could verify nothing")

// Upstreams are the API addresses of the nodes that a follower calls.
type Upstreams struct {
	From   []string // builders, or other followers
	Relays []string // for submissions; may be empty
}

// RunFollower runs a node that has no seat, until ctx ends. It has no machine and no loop: package mirror is all of its state.
// Of the options it reads those for the folder, the prover and the API.
func RunFollower(ctx context.Context, opts Options, upstreams Upstreams) (err error) {
	opts.Seams, opts.Cores, opts.Log = opts.withDefaults(), cmp.Or(opts.Cores, runtime.GOMAXPROCS(0)), cmp.Or(opts.Log, slog.Default())
	g, disk := opts.Genesis, timeSyncs(opts.FS, opts.Synced)
	if g.BlockInterval() == 0 {
		return ErrNothingToFollow
	}
	if of := opts.Checkpoint.Network; of != (item.Network{}) && of != g.Network() {
		return fmt.Errorf("%w: %w: %v, and this is %v", ErrCheckpoint, chain.ErrOtherNetwork, of, g.Network())
	}
	cfg := mirror.Config{
		Genesis: g, From: upstreams.From, Relays: upstreams.Relays, Checkpoint: opts.Checkpoint,
		FS: disk, Dir: opts.Dir, Keep: opts.KeepBatches, Wall: opts.Wall, Log: opts.Log,
	}
	if cfg.Commits, err = comet.NewVerifier(g); err != nil {
		return err
	}
	if cfg.Prover, err = opts.openProver(); err != nil {
		return err
	}
	if remote, ok := cfg.Prover.(*prover.Client); ok {
		defer remote.Close()
	}
	metrics := newMetrics(g, cfg.Prover)
	metrics.describeSeat(mirror.Role, "all", opts.Cores)
	cfg.Metrics, cfg.DiskErrors = metrics.with, metrics.diskErrors
	m, err := openMirror(cfg)
	if err != nil {
		return fmt.Errorf("open %s: %w", opts.Dir, err)
	}
	defer func() { err = errors.Join(err, m.Close()) }()

	served := api.Config{
		Seat: mirror.Role, Genesis: g, Cores: opts.Cores, Registry: metrics.registry, Log: opts.Log, Limits: opts.followersLimits(), LocalPaths: []string{opts.Dir, opts.ProverSocket},
		Token: opts.Token, Origins: opts.Origins, Certificate: opts.Certificate, Gateway: opts.Gateway, Debug: opts.profiles(),
		Review:  func(ctx context.Context, readSince time.Time) error { return reviewed(ctx, readSince, m.Review) },
		Measure: func(s *core.Status) { s.Disk = disk.status(opts.Dir) },
	}
	m.Expose(&served)
	metrics.registry.MustRegister(disk.seconds, statusCollector{served.Node.Status, served.Measure, g, genesis.Node(-1)})
	clients, err := opts.listenForClients()
	if err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	opts.Log.Info("started", "role", mirror.Role, "commit", version.Commit(), "network", g.Name, "cores", opts.Cores, "api", clients.Addr().String())
	following, stop := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	running.Go(func() { m.Run(following) })
	defer running.Wait()
	defer stop()
	isProxy := func(host netip.Prefix) bool { return slices.ContainsFunc(opts.Gateway.Proxies, host.Overlaps) }
	return api.New(served).Serve(ctx, edge.Guard(clients, opts.Cores, isProxy, opts.Log))
}

// TuneFollower sets the Go runtime up for a process that runs a follower and nothing else. Each collection scans every
// stream's stack, and holds readers up meanwhile, so the heap may grow to three times what is live, unless the operator has set GOGC.
func (o *Options) TuneFollower() {
	if o.Cores > 0 {
		runtime.GOMAXPROCS(o.Cores)
	}
	fitMemory(0, o.Log)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
}

// openMirror takes no member's folder, whose batches need not be final.
func openMirror(cfg mirror.Config) (*mirror.Mirror, error) {
	owner := store.Owner{Network: cfg.Genesis.Network(), Seat: mirror.Role}
	if err := cmp.Or(owner.Check(cfg.FS, cfg.Dir), store.CheckFormat(cfg.FS, cfg.Dir)); err != nil {
		return nil, err
	}
	m, err := mirror.Open(cfg)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(store.MarkFormat(cfg.FS, cfg.Dir, cfg.Log), owner.Claim(cfg.FS, cfg.Dir)); err != nil {
		cfg.Log.Warn("cannot mark the folder as a follower's", "err", err)
	}
	return m, nil
}

// followersLimits lowers the connections to what the host allows.
func (o *Options) followersLimits() api.Limits {
	l, files := o.Limits, o.OpenFiles()
	l.ReadingCores, l.Streams, l.Connections = o.Cores, cmp.Or(l.Streams, followersStreams), cmp.Or(l.Connections, followersConnections)
	if room := files - min(followersFiles, files/2); room < l.Connections {
		o.Log.Warn("the limit on open files leaves room for fewer clients; raise it with `ulimit -n` or LimitNOFILE", "limit", files, "connections", room, "wanted", l.Connections)
		l.Connections = room
	}
	return l
}
