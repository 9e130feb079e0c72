// Readers measures a follower on real processes: streams that each watch one account, and a steady mix of reads, while the network
// carries its rated load. See journal/followers.md. It forges its proofs, and the network's prover is free, since a follower proves nothing.
//
// It prints a line of JSON for each round, and exits with 1 if an answer is wrong or a bound is missed. Linux only.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/set"
)

var (
	binary   = flag.String("binary", "bin/tidewater", "the build to measure")
	cores    = flag.Int("cores", 8, "the follower's own; the network and the clients share the rest")
	builders = flag.Int("builders", 4, "each keeps 6 MB a second on the disk, as the follower does")
	interval = flag.Duration("block-interval", time.Second, "")
	rate     = flag.Int("rate", 20_000, "items a second")
	streams  = flag.Int("streams", 10_000, "each on another sender, from the busiest down")
	events   = flag.String("events", "bodies,decided,batch", "that each stream asks for")
	reads    = flag.Int("reads", 5000, "a second: equal parts fates, items, accounts and evidence")
	history  = flag.Duration("history", 10*time.Minute, "load before the readers begin, over which reads are drawn")
	length   = flag.Duration("for", time.Minute, "how long the readers are measured")
	// It is off since the target is a follower's. Give it, with fewer streams and reads, to see what a builder spares its readers.
	atBuilder = flag.Bool("at-builder", false, "read from a builder instead")
	profile   = flag.String("profile", "", "a folder for the follower's profiles, of each round: CPU, allocations, and waits")
	against   = flag.String("against", "", "another build, which follows the same chain on cores of its own; the two are measured in turn")
	rounds    = flag.Int("rounds", 1, "how often each follower is measured")
)

// The bounds, at p99.
const streamBound, readBound = set.DefaultTick, 100 * time.Millisecond

type result struct {
	Binary        string             `json:"binary"`
	Cores         int                `json:"cores"`
	OtherCores    int                `json:"other_cores"`
	ItemsPerS     float64            `json:"items_per_s"`
	Streams       int                `json:"streams"`
	Lag           spread             `json:"lag_ms"` // of each item, from its builder's covering
	Missed        int                `json:"items_missed"`
	Gaps          int                `json:"gaps"`
	Reads         map[string]*spread `json:"reads_ms"` // from when each was due; one that failed counts as an hour
	ReadsPerS     float64            `json:"reads_per_s"`
	Late          spread             `json:"clients_late_ms"` // the part of that before each was sent
	FailedReads   map[string]int     `json:"failed_reads"`
	Behind        int                `json:"answers_not_yet_final"`
	Wrong         int                `json:"wrong_answers"`
	CoresUsed     float64            `json:"cores_used"`
	ResidentBytes float64            `json:"resident_bytes"`
	BuilderCores  float64            `json:"builder_cores_used"`
}

type spread struct {
	N   int     `json:"n"`
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

func spreadOf(times []time.Duration) spread {
	if slices.Sort(times); len(times) == 0 {
		return spread{}
	}
	at := func(percent int) float64 { return float64(times[(len(times)-1)*percent/100].Microseconds()) / 1000 }
	return spread{len(times), at(50), at(99), at(100)}
}

func (r *result) met() bool {
	return r.Wrong+r.Missed == 0 && r.ItemsPerS >= 0.99*float64(*rate) &&
		r.Lag.P99 <= float64(streamBound.Milliseconds()) && r.Reads["all"].P99 <= float64(readBound.Milliseconds())
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	met, err := run(ctx)
	if err != nil {
		log.Fatal(err)
	}
	if !met {
		os.Exit(1)
	}
}

func run(ctx context.Context) (met bool, _ error) {
	n, err := startNetwork(ctx)
	if n != nil {
		defer n.stop()
	}
	if err != nil {
		return false, err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l, err := newLoad(n)
	if err != nil {
		return false, err
	}
	running.Go(func() { l.send(ctx) })
	log.Printf("%d items a second for %v, and then the readers", *rate, *history)
	wait.For(ctx, *history)
	met = true
	for round := range *rounds {
		for _, s := range n.subjects {
			r, err := measure(ctx, l, s, round)
			if err != nil {
				return false, err
			}
			_ = json.NewEncoder(os.Stdout).Encode(r)
			met = met && r.met()
		}
	}
	return met, nil
}

func measure(ctx context.Context, l *load, s subject, round int) (*result, error) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w, err := watch(ctx, s.Node, &running)
	if err != nil {
		return nil, err
	}
	wait.For(ctx, 2*time.Second) // for the streams' first burst

	r := &result{Binary: s.binary, Cores: *cores, OtherCores: l.otherCores, Streams: *streams}
	if *profile != "" {
		for _, kind := range []string{"profile", "allocs", "block", "mutex"} {
			running.Go(func() { s.profile(ctx, kind, filepath.Join(*profile, fmt.Sprintf("%s-%d.%s", s.name, round+1, kind))) })
		}
	}
	before, builderBefore, first, began := usageOf(ctx, s.Node), usageOf(ctx, l.builder), l.sent(), time.Now()
	w.count(first)
	askAll(ctx, s.Node, l, r)
	after, builderAfter, last, took := usageOf(ctx, s.Node), usageOf(ctx, l.builder), l.sent(), time.Since(began).Seconds()
	r.CoresUsed, r.ResidentBytes, r.BuilderCores = (after.cpu-before.cpu)/took, after.resident, (builderAfter.cpu-builderBefore.cpu)/took
	r.ReadsPerS = float64(r.Reads["all"].N) / took
	wait.For(ctx, 5*time.Second) // for the last items
	r.ItemsPerS = float64(w.report(l, first, last, r)) / took
	return r, ctx.Err()
}
