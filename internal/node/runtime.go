package node

import (
	"cmp"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/parallel"
	"github.com/tidewater-chain/tidewater/proof"
)

// spareThreads run the loop, the links and the API while every core is proving in Go.
// The kernel gives a thread that wakes its turn at once, whereas Go would make a
// goroutine wait out the prover's 10 ms slices.
const spareThreads = parallel.SpareThreads

// Go lets a heap grow to twice what is live, which at rated load puts a relay
// over its 250 MB. These budgets leave room for code, stacks and fragmentation
// within that, within the 128 MB of a relay that carries one shard of many, and within a builder's 2 GB.
const (
	relayHeapBytes   = 175e6
	shardHeapBytes   = 55e6
	builderHeapBytes = 1300e6

	// leastGrowthBytes keeps a small heap from being collected at every tick:
	// proofs alone make 2 MB of garbage a second.
	leastGrowthBytes = 24e6
	// A heap that is over its budget still grows by as much as a collection has to scan, so that it isn't collected
	// all the time; but by a share of what is live that lies between these. So clients' proofs, which hold no
	// pointers, cost a relay little more than their size.
	leastGrowthShare, mostGrowthShare = 0.08, 0.33
	// Each proof that a relay logs is soon garbage. A gateway's heap has room for those of loggedFor, or it would be collected twenty times a second.
	loggedFor = 400 * time.Millisecond
)

// loggedBytes counts the proofs that the process has logged since the last collection.
var loggedBytes atomic.Int64

// TuneRuntime sets the Go runtime up for a process that runs this node and
// nothing else, and fills in o.Cores. It leaves the collector alone if the
// operator has set GOGC.
func (o *Options) TuneRuntime() {
	o.turn, o.stolen = drawTurn(o.Genesis, crowding()), watchTheft()
	budget := relayHeapBytes
	if o.Role == "builder" {
		budget = float64(builderHeap(o.Genesis))
	} else if shards := o.Genesis.ShardCount(); shards > 1 {
		budget = max(shardHeapBytes, relayHeapBytes/float64(shards))
	}
	if yieldsToBuilder(o.Genesis, o.Key.Relay("").MemberKey) {
		lowerPriority(yieldingNiceness)
	}
	if o.Cores = tune(o.Cores, fitMemory(budget, cmp.Or(o.Log, slog.Default()))); o.needsOneThread() {
		runtime.GOMAXPROCS(1)
	}
	if o.Role == "builder" && os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		holdMemory(budget, debug.SetMemoryLimit(-1))
	}
}

// needsOneThread reports whether the node's work in Go is a small part of a core, in short pieces. With a second thread
// to spare, Go wakes it to look for work whenever one goroutine hands another a message. See journal/what-a-wake-costs.md.
func (o *Options) needsOneThread() bool {
	_, standIn := o.Prover.(*proof.StandIn)
	provesAside := o.ProverSocket != "" || (standIn || o.Prover == nil) && o.Genesis.Prover != "free" // whose only work is in Go
	return o.Role == "relay" && o.Genesis.ShardCount() > 1 && o.Cores <= 2 && provesAside
}

// builderHeap is a builder's budget, of which half is for items.
func builderHeap(g *genesis.Genesis) int {
	return builderHeapBytes/2 + chain.ForRating(g, builderHeapBytes/2)
}

// raisedHeap is what a raise of the rating has added to that budget.
var raisedHeap atomic.Int64

func rateHeap(g *genesis.Genesis) {
	raisedHeap.Store(int64(builderHeap(g) - builderHeap(g.Founding())))
}

// TuneProver is TuneRuntime for a process that only proves, on so many cores or on all for 0.
func TuneProver(cores int) { tune(cores, fitMemory(builderHeapBytes, slog.Default())) }

func tune(cores int, budget float64) int {
	cores = cmp.Or(cores, runtime.GOMAXPROCS(0))
	runtime.GOMAXPROCS(cores + spareThreads)
	if os.Getenv("GOGC") == "" {
		if budget >= relayHeapBytes { // they would add 4 MB to a shard's relay, and save it little
			askForHugePages(int(budget))
		}
		paceCollector(budget, time.Now())
	}
	return cores
}

// paceCollector sets when the next collection starts, and runs again after it.
func paceCollector(budget float64, last time.Time) {
	heap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	runtimemetrics.Read(heap)
	proofs := float64(loggedBytes.Swap(0)) * float64(loggedFor) / float64(max(time.Since(last), loggedFor/4))
	debug.SetGCPercent(growthPercent(float64(heap[0].Value.Uint64()), float64(heap[1].Value.Uint64()), budget+float64(raisedHeap.Load()), proofs))
	runtime.AddCleanup(new(*byte), func(last time.Time) { paceCollector(budget, last) }, time.Now())
}

// holdMemory sets Go's limit, up to some most, and runs again after each collection. A large block's buffers come
// faster than a collection ends, and Go would keep the pages: a builder then took 640 MB beyond its heap's budget.
func holdMemory(budget float64, most int64) {
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(live)
	debug.SetMemoryLimit(min(most, softLimit(float64(live[0].Value.Uint64()), budget+float64(raisedHeap.Load()))))
	runtime.AddCleanup(new(*byte), func(most int64) { holdMemory(budget, most) }, most)
}

// softLimit is what a container of 2 GB would set, for the usual budget. It gives way to what is live, or a builder would do nothing but collect.
func softLimit(live, budget float64) int64 {
	const promisedBytes = 2e9
	return int64(max(runtimeShare*promisedBytes*budget/builderHeapBytes, live*(1+mostGrowthShare)))
}

// growthPercent is how far a heap may grow beyond what is live: as far as Go
// would let it, unless that is beyond the budget; and by some bytes at least.
func growthPercent(live, scanned, budget, least float64) int {
	live = max(live, 4e6) // Go counts any smaller heap as this
	growth := max(least, min(max(live, leastGrowthBytes), budget-live))
	return int(100 * max(growth/live, leastGrowthShare, min(scanned/live, mostGrowthShare)))
}
