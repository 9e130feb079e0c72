// Package tracer notes when each proof passes each point in a real node, and what else the node was busy with.
//
// It only reads clocks and appends to lists, which it hands over once a second. It joins nothing: package hops does that, after the run.
package tracer

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/engine/validator"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/set"
)

// afterLoad lets the last items arrive.
const afterLoad set.Ticks = 8

// Until is when the tracing of a run ends. It begins at time 0.
func Until(plan *scenario.Plan) time.Duration {
	return min(plan.End()+plan.Tick().Of(afterLoad), plan.Tick().Of(record.TracedTicks))
}

// Config describes the node to trace.
type Config struct {
	Self genesis.Node
	Plan *scenario.Plan
	// Clock returns nil until the run's start is fixed.
	Clock  func() *record.Clock
	Report func(record.Trace)
}

type tracer struct {
	Config
	genesis *genesis.Genesis
	builder bool
	until   time.Duration

	mu       sync.Mutex
	trace    record.Trace
	lastRead map[genesis.Node]read // at most the roster
}

// read is a message that a link has decoded.
type read struct {
	whole, decoded time.Time
	held           time.Duration
}

// Attach has a node traced until ctx ends. It wraps the seams that are set, so it comes last.
func Attach(ctx context.Context, opts *node.Options, cfg Config) {
	t := newTracer(opts.Genesis, cfg)
	wrapMachine, wrapApp, stepped, dir := opts.Machine, opts.App, opts.Stepped, opts.Dir
	opts.Machine = func(m core.Machine, cfg core.Config) core.Machine { return t.watch(wrapMachine(m, cfg)) }
	opts.App = func(app chain.App) chain.App { return blocks{wrapApp(app), t} }
	opts.Deposits = func(d validator.Deposits) validator.Deposits { return deals{d, t} }
	opts.Stepped = func(event string, cpu, took time.Duration) {
		stepped(event, cpu, took)
		t.stepped(event, cpu, took)
	}
	opts.Synced = func(path string, took time.Duration) { t.synced(dir, path, took) }
	opts.Passed = t.passed
	t.watchCollector(collections{})
	go func() {
		for wait.For(ctx, time.Second) {
			t.flush()
		}
	}()
}

func newTracer(g *genesis.Genesis, cfg Config) *tracer {
	return &tracer{Config: cfg, genesis: g, builder: cfg.Plan.IsBuilder(cfg.Self), until: Until(cfg.Plan), lastRead: map[genesis.Node]read{}}
}

// on returns the clock while the run is being traced, and otherwise nil.
func (t *tracer) on() *record.Clock {
	if clock := t.Clock(); clock != nil {
		if now := clock.Elapsed(); now >= 0 && now < t.until {
			return clock
		}
	}
	return nil
}

func note[T any](t *tracer, list *[]T, value T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	*list = append(*list, value)
}

func (t *tracer) stamp(s record.Stamp) { note(t, &t.trace.Stamps, s) }

func (t *tracer) flush() {
	t.mu.Lock()
	trace := t.trace
	t.trace = record.Trace{}
	t.mu.Unlock()
	if trace.Node = t.Self; len(trace.Stamps)+len(trace.Tasks)+len(trace.Readings)+len(trace.Listings)+len(trace.Spans) > 0 {
		t.Report(trace)
	}
}

// passed follows only the proofs that go to builders. No item waits for the mesh while all is well.
func (t *tracer) passed(p p2p.Passage) {
	proof, isProof := p.Message.(*wire.Proof)
	clock := t.on()
	switch {
	case clock == nil:
	case !p.In && isProof && t.Plan.IsBuilder(p.Peer):
		mark := record.MarkOf(proof.Proof)
		t.stamp(record.Stamp{Point: record.Writing, Mark: mark, Peer: p.Peer, At: clock.Of(p.Began)})
		t.stamp(record.Stamp{Point: record.Written, Mark: mark, Peer: p.Peer, At: clock.Of(p.Ended)})
	case p.In && t.builder:
		t.mu.Lock()
		defer t.mu.Unlock()
		if earlier, ok := t.lastRead[p.Peer]; ok && isProof {
			t.trace.Readings = append(t.trace.Readings, record.Reading{
				Mark: record.MarkOf(proof.Proof), Peer: p.Peer, Held: record.At(earlier.held + p.Held),
				Earlier: clock.Of(earlier.whole), Decoded: clock.Of(earlier.decoded), Free: clock.Of(p.Began), Whole: clock.Of(p.Ended),
			})
		}
		t.lastRead[p.Peer] = read{p.Ended, time.Now(), p.Held}
	}
}

// length rounds, so that many short times add up truly.
func length(d time.Duration) record.Time { return record.At(d.Round(time.Millisecond)) }
