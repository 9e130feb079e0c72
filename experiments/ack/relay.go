package main

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A design says when a relay answers.
type design struct {
	name      string
	logFirst  bool          // answer once the item's own proof is synced; or else, once an aggregate is
	foldEvery time.Duration // 0 for whenever an item waits
}

var designs = []design{
	{"log first", true, set.DefaultTick},
	{"fold each tick", false, set.DefaultTick},
	{"fold at once", false, 0},
}

const (
	bundleItems     = 16
	checkpointTicks = 4                // how often "log first" replaces item proofs
	pendingFor      = 10 * time.Second // 200,000 pending at 20,000 a second
	peerInputs      = 10               // eight peers, the last aggregate and the relay's own column
)

var errBusy = errors.New("too many items wait for the prover")

// waiting is proven items that are not in the column yet.
type waiting struct {
	part    proof.Part
	bodies  []byte
	seqs    []uint64
	answers []chan error // when folding comes first
}

// relay is the part of a relay that the question is about: it checks, logs and
// folds submissions into its own column, with the real store and prover. Its
// peers are there only as the cost of folding their proofs each tick.
type relay struct {
	sign proof.Signer
	design
	prover proof.System
	log    *store.Log
	cores  chan struct{} // a token for each core that is proving
	room   chan struct{} // a token for each item that is admitted and not yet folded
	work   chan struct{} // says that something waits

	mu             sync.Mutex
	seq            uint64
	unfolded       map[uint64]bool
	loose, bundles []waiting
	bundling       sync.WaitGroup

	column proof.Aggregate // the folding goroutine's own
	tick   set.Tick
}

// openRelay returns once everything in the log is under one proof again.
func openRelay(c config, n *fixture.Network, disk vfs.FS) (*relay, error) {
	prover, err := proof.NewStandIn(n.Genesis)
	if err != nil {
		return nil, err
	}
	log, recovered, err := store.OpenLog(disk, c.dir, n.ID, slog.Default())
	if err != nil {
		return nil, err
	}
	r := &relay{sign: n.Sign,
		design: c.design, tick: fixture.Tick, prover: prover, log: log, column: recovered.Column, unfolded: make(map[uint64]bool),
		cores: make(chan struct{}, c.cores), room: make(chan struct{}, c.backlog()), work: make(chan struct{}, 1),
	}
	for s := range r.column.Set.Segments() {
		r.tick = s.Name().Tick
	}
	for _, entry := range recovered.Items {
		r.hold(entry, nil)
	}
	r.bundling.Wait()
	for len(r.loose)+len(r.bundles) > 0 {
		r.foldColumn(fixture.Now)
	}
	return r, nil
}

func (r *relay) onCore(work func()) {
	r.cores <- struct{}{}
	defer func() { <-r.cores }()
	work()
}

// submit returns nil once the item is durable.
func (r *relay) submit(ctx context.Context, body item.Body, p proof.Proof) (err error) {
	select {
	case r.room <- struct{}{}:
	default:
		return errBusy
	}
	if r.onCore(func() { err = r.prover.VerifyItem(body.ID(), p) }); err != nil {
		return err
	}
	entry, answer := core.Log{Bodies: []item.Body{body}, Proof: p}, make(chan error, 1)
	if r.logFirst {
		r.logThenHold(entry, answer)
	} else {
		r.hold(entry, answer)
	}
	select {
	case err := <-answer:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *relay) logThenHold(entry core.Log, answer chan error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seq++
	entry.Seq, r.unfolded[r.seq] = r.seq, true
	r.log.Append(entry, func(err error) {
		answer <- err
		r.hold(entry, nil)
	})
}

// hold queues an item for the column, and starts a bundle when there are enough.
func (r *relay) hold(entry core.Log, answer chan error) {
	w := waiting{part: proof.Part{IDs: []item.ID{entry.Bodies[0].ID()}, Proof: entry.Proof}, bodies: entry.Bodies[0], seqs: []uint64{entry.Seq}}
	if answer != nil {
		w.answers = []chan error{answer}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.loose = append(r.loose, w); len(r.loose) < bundleItems {
		r.signal()
		return
	}
	bundle, parts := join(r.loose)
	r.loose = nil
	r.bundling.Go(func() {
		r.onCore(func() { bundle.part = fixture.Must(r.prover.Bundle(parts)) })
		r.mu.Lock()
		defer r.mu.Unlock()
		r.bundles = append(r.bundles, bundle)
		r.signal()
	})
}

func (r *relay) signal() {
	select {
	case r.work <- struct{}{}:
	default:
	}
}

func join(list []waiting) (all waiting, parts []proof.Part) {
	for _, w := range list {
		parts = append(parts, w.part)
		all.bodies = append(all.bodies, w.bodies...)
		all.seqs = append(all.seqs, w.seqs...)
		all.answers = append(all.answers, w.answers...)
	}
	return all, parts
}

// take removes as much as fits in a segment.
func (r *relay) take() (waiting, []proof.Part) {
	const maxBundles = 1024/bundleItems - 1
	r.mu.Lock()
	defer r.mu.Unlock()
	n := min(len(r.bundles), maxBundles)
	list := slices.Concat(r.bundles[:n], r.loose)
	r.bundles, r.loose = r.bundles[n:], nil
	return join(list)
}

// foldColumn folds what waits into the column, and drops what has been
// included by now. Each fold takes the next name: only "fold at once" runs
// ahead of the ticks, which a real relay would have to pay more to avoid.
func (r *relay) foldColumn(now item.Time) waiting {
	taken, parts := r.take()
	if len(parts) == 0 {
		return taken
	}
	r.tick++
	segment := fixture.Must(set.NewSegment(set.Name{Tick: r.tick}, 0, taken.bodies))
	live := slices.DeleteFunc(slices.Collect(r.column.Set.Segments()), func(s *set.Segment) bool { return s.Expiry() <= now })
	fold := proof.Fold{
		Own:    &proof.Own{Segment: segment, Parts: parts, Signature: r.sign(segment)},
		Output: fixture.Must(set.Of(append(live, segment)...)),
	}
	if r.column.Proof != nil {
		fold.Inputs = []proof.Input{r.column.Input()}
	}
	r.onCore(func() { r.column = proof.Aggregate{Set: fold.Output, Proof: fixture.Must(r.prover.Fold(fold))} })
	return taken
}

// foldUntil keeps the column, and its copy on disk, up to date.
func (r *relay) foldUntil(ctx context.Context, clock func() item.Time) {
	work, ticks := r.work, (<-chan time.Time)(nil)
	if r.foldEvery > 0 {
		work, ticks = nil, time.Tick(r.foldEvery)
	}
	for folds := 1; ; folds++ {
		select {
		case <-ctx.Done():
			return
		case <-work:
		case <-ticks:
		}
		folded := r.foldColumn(clock())
		through := r.release(folded.seqs)
		if len(folded.answers) == 0 && (!r.logFirst || folds%checkpointTicks != 0) {
			continue
		}
		saved := make(chan error)
		r.log.Checkpoint(core.Checkpoint{Column: r.column, Through: through}, clock().Sub(0), func(err error) { saved <- err })
		err := <-saved
		for _, answer := range folded.answers {
			answer <- err
		}
	}
}

// release gives folded items' room back, and returns the sequence number up to which all are folded.
func (r *relay) release(seqs []uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, seq := range seqs {
		<-r.room
		delete(r.unfolded, seq)
	}
	return slices.Min(slices.AppendSeq([]uint64{r.seq + 1}, maps.Keys(r.unfolded))) - 1
}

// meshUntil spends on the relay's cores what folding its peers' proofs costs.
func (r *relay) meshUntil(ctx context.Context, peer proof.Aggregate) {
	fold := proof.Fold{Inputs: slices.Repeat([]proof.Input{peer.Input()}, peerInputs)}
	for ticks := time.Tick(set.DefaultTick); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			r.onCore(func() { fixture.Must(r.prover.Fold(fold)) })
		}
	}
}
