package tracer

import (
	"context"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/world/engine/validator"
)

// long is the least time of a step, a task or a common sync that is worth a span.
const long = 5 * time.Millisecond

// appliesBlock is the step in which a builder drops a block's segments. It has a span however short it is.
var appliesBlock = core.Kind(core.Finalized{})

// span notes work that has just ended.
func (t *tracer) span(kind string, took, cpu time.Duration, height uint64) {
	if clock := t.on(); clock != nil {
		now := clock.Elapsed()
		note(t, &t.trace.Spans, record.Span{Kind: kind, From: record.At(now - took), Until: record.At(now), CPU: length(cpu), Height: height})
	}
}

func (t *tracer) stepped(event string, cpu, took time.Duration) {
	if took >= long || event == appliesBlock {
		t.span(record.LongStep+event, took, cpu, 0)
	}
}

// synced names a sync by its folder in the node's own. Those that a block brings are noted however short they are.
func (t *tracer) synced(dir, path string, took time.Duration) {
	const separator = string(filepath.Separator)
	within, ours := strings.CutPrefix(path, dir+separator)
	folder, _, nested := strings.Cut(within, separator)
	if !ours || !nested {
		folder = "."
	}
	if kind := record.Sync + folder; took >= long || kind == record.SyncPiece || kind == record.SyncNotice || kind == record.SyncWitnessed {
		t.span(kind, took, 0, 0)
	}
}

// collections is the time that the runtime has counted for its collector.
type collections struct{ workers, all time.Duration }

// watchCollector notes a span after each cycle. The runtime doesn't say when a cycle began, but its workers have a quarter of the threads while it lasts.
func (t *tracer) watchCollector(before collections) {
	const workersShare = 4
	counts := []metrics.Sample{
		{Name: "/cpu/classes/gc/mark/dedicated:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/assist:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/idle:cpu-seconds"},
	}
	metrics.Read(counts)
	count := func(i int) time.Duration { return time.Duration(counts[i].Value.Float64() * float64(time.Second)) }
	now := collections{count(0), count(0) + count(1) + count(2)}
	t.span(record.Collecting, (now.workers-before.workers)*workersShare/time.Duration(runtime.GOMAXPROCS(0)), now.all-before.all, 0)
	runtime.AddCleanup(new(*byte), t.watchCollector, now)
}

// blocks notes a block's way through a builder.
type blocks struct {
	chain.App
	*tracer
}

func (b blocks) Propose(ctx context.Context, lead time.Duration) (*chain.Block, error) {
	began := time.Now()
	block, err := b.App.Propose(ctx, lead)
	if err == nil {
		b.span(record.Proposing, time.Since(began), 0, block.Head.Height)
	}
	return block, err
}

func (b blocks) Vet(ctx context.Context, proposal chain.Proposal) error {
	began := time.Now()
	b.span(record.Gossip, max(0, began.Sub(time.UnixMilli(int64(proposal.Arrived)))), 0, proposal.Head.Height)
	defer func() { b.span(record.Vetting, time.Since(began), 0, proposal.Head.Height) }()
	return b.App.Vet(ctx, proposal)
}

func (b blocks) Finalize(n *chain.Notice) error {
	began := time.Now()
	defer func() { b.span(record.Finalizing, time.Since(began), 0, n.Height()) }()
	return b.App.Finalize(n)
}

type deals struct {
	validator.Deposits
	*tracer
}

func (d deals) Deal(ctx context.Context, height uint64, notice, file []byte) error {
	began := time.Now()
	defer func() { d.span(record.Dealing, time.Since(began), 0, height) }()
	return d.Deposits.Deal(ctx, height, notice, file)
}
