// Package bench measures one real node at the whole network's load, on one machine.
//
// The subject is an ordinary relay or builder process in the roster of the rated
// network. This process plays its neighbours, over real links with wide-area
// round trips. What each neighbour holds at each tick comes from a timing model
// of the real overlay, so their sets are out of step and overlap as in the mesh.
// The other builders export, where builders like the subject would. They announce
// nothing else: exports and the mesh leave the subject no gap to fill.
//
// A run has no result unless, throughout, the subject covers all that it should. But see Config.Safety.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// catchUpLimit is for the largest pool on a slow machine. The time that
	// catching up did take is in the result.
	catchUpLimit = time.Minute
	// settleTime lets what catching up left behind pass through before measuring.
	settleTime = 6 * set.DefaultTick
	// sampleLead puts a sample just before the subject's tick, so that no fold is cut in two.
	sampleLead = 10 * time.Millisecond
	// readEvery, in ticks, is within the minute for which a node shows its longest step.
	readEvery = 100
	// mostShards leaves each shard enough relays for one to have eight different peers.
	mostShards = 64
)

// Config describes a run.
type Config struct {
	// Binary is the tidewater executable that the subject runs.
	Binary string
	// Builder makes the subject a builder, which also seals Pending items in one batch.
	Builder       bool
	Prover        string
	Rate          int // items a second
	Pending       int // items in the whole network, of which a relay holds its shard's
	Shards, FanIn int // as in genesis
	Cores         int // for the subject's prover; 0 for all
	For           time.Duration
	// Safety lets the subject fall behind and lose its links, so the figures may mean nothing. All that it sends must still be right.
	Safety bool
	// Progress gets a line for each stage of the run.
	Progress io.Writer
}

// Check reports a setting that no run could have.
func (c Config) Check() error {
	// Segments of 160 items from every origin would carry 1,280,000 a second,
	// and no item may live longer than 120 s, of which up to 6 are spent on the way.
	const mostRate, longestHeld = 500_000, int((item.MaxLifetime - 6*time.Second) / time.Second)
	switch {
	case c.Rate < 2 || c.Rate > mostRate:
		return fmt.Errorf("--rate: %d, want 2 to %d", c.Rate, mostRate)
	case c.Pending < 2*c.Rate || c.Pending > longestHeld*c.Rate:
		return fmt.Errorf("--pending: %d, want 2 to %d seconds of the rate: %d to %d", c.Pending, longestHeld, 2*c.Rate, longestHeld*c.Rate)
	case c.Shards < 1 || c.Shards > mostShards:
		return fmt.Errorf("--shards: %d, want 1 to %d", c.Shards, mostShards)
	case c.FanIn < genesis.Rings || c.FanIn > 2*genesis.Rings:
		return fmt.Errorf("--fan-in: %d, want %d to %d", c.FanIn, genesis.Rings, 2*genesis.Rings)
	case c.For < time.Second:
		return fmt.Errorf("--for: %v, want at least 1s", c.For)
	}
	return nil
}

// run is one benchmark in progress.
type run struct {
	Config
	*stage
	process *subject
	owner   *owner // of a builder
}

// Run starts a subject with an empty disk in a network that is already at full
// load, lets it catch up, and measures it.
func Run(ctx context.Context, cfg Config) (_ Result, err error) {
	dir, err := os.MkdirTemp("", "tidewater-bench-")
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	ports, err := launch.ReservePorts(2)
	if err != nil {
		return Result{}, err
	}
	defer ports.Release()
	address := func(i int) string { return fmt.Sprint("127.0.0.1:", ports.First+i) }

	r := &run{Config: cfg}
	if r.stage, err = newStage(cfg, address(0)); err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	r.world.advance(now())
	if r.process, err = startSubject(cfg, r.genesis, r.subject, dir, address(1)); err != nil {
		return Result{}, err
	}
	defer r.process.Kill()
	fmt.Fprintf(r.Progress, "%s of %d relays and %d builders, with shards %d and fan-in %d: %d links, %d items/s, the %s prover; API at %s\n",
		r.genesis.Describe(r.subject), relays, builders, r.Shards, r.FanIn, len(r.peers), r.Rate, r.Prover, r.process.api.URL())

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	result, err := r.perform(ctx, fail)
	select {
	case <-r.process.Done():
		return result, fmt.Errorf("the node ended by itself: %s", launch.LastWords(r.process.Process, r.process.log))
	default:
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return result, err
}

func (r *run) perform(ctx context.Context, fail func(error)) (Result, error) {
	r.play(ctx, fail)
	catchUp, err := r.catchUp(ctx, fail)
	if err != nil {
		return Result{}, err
	}
	fmt.Fprintf(r.Progress, "caught up in %.1f s; measuring for %v\n", catchUp.Seconds(), r.For)
	if !wait.For(ctx, settleTime) {
		return Result{}, ctx.Err()
	}
	result, err := r.measure(ctx)
	if err != nil {
		return Result{}, err
	}
	result.CatchUpS = round(catchUp.Seconds(), 1)
	if r.Builder {
		items, took, err := r.owner.seal(ctx, r.Pending)
		for limit := time.Now().Add(catchUpLimit); r.Safety && err != nil && time.Now().Before(limit) && wait.For(ctx, set.DefaultTick); {
			items, took, err = r.owner.seal(ctx, r.Pending/2) // one that is behind lacks the youngest, or lets the oldest expire
		}
		if err != nil {
			return Result{}, fmt.Errorf("seal: %w", err)
		}
		result.BatchItems, result.SealMs = items, round(milliseconds(took), 0)
	}
	rss, err := r.process.peakRSS()
	result.RSSMB = round(rss/1e6, 1)
	return result, err
}

// catchUp returns how long the subject took to be ready and to cover all it should.
func (r *run) catchUp(ctx context.Context, fail func(error)) (time.Duration, error) {
	started := time.Now()
	limited, cancel := context.WithTimeout(ctx, catchUpLimit)
	defer cancel()
	for r.process.api.Live(limited) != nil && wait.For(limited, sampleLead) {
	}
	if r.Builder {
		r.owner = &owner{stage: r.stage, api: r.process.api, covered: make(map[set.RowID]set.Bitmap)}
		r.tasks.Go(func() { fail(r.owner.follow(ctx)) })
	}
	for !r.process.AwaitReady(limited, r.process.api) || !r.complete() {
		if !wait.For(limited, set.DefaultTick/10) {
			return 0, fmt.Errorf("the node did not catch up in %v", catchUpLimit)
		}
	}
	return time.Since(started), nil
}

func (r *run) complete() bool {
	if r.Builder {
		return r.owner.complete()
	}
	return r.proofsComplete()
}

// measure samples the subject once a tick.
func (r *run) measure(ctx context.Context) (Result, error) {
	first := set.DefaultCadence.At(now()) + 2
	last := first + set.Tick(r.For/set.DefaultTick)
	var samples []sample
	for t := first; t <= last; t++ {
		if !wait.For(ctx, until(set.DefaultCadence.Start(t).Add(r.world.phases[r.subject]-sampleLead))) {
			return Result{}, ctx.Err()
		}
		s, err := r.sample(ctx, (t-first)%readEvery == 0 || t == last)
		if err != nil {
			return Result{}, err
		}
		if samples = append(samples, s); !r.Safety && !r.complete() {
			return Result{}, fmt.Errorf("%d ticks in, the node no longer covers all that reached its peers in time", len(samples))
		}
	}
	status, err := r.process.api.Status(ctx)
	result := summarize(samples)
	result.Role, result.Prover, result.ItemsPerS, result.Pending = status.Role, r.Prover, r.Rate, status.Items
	result.Shards, result.FanIn = r.Shards, r.FanIn
	return result, err
}
